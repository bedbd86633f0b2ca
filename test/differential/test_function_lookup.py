"""The choice between a user's function and a built-in one."""
import pytest

from .twins import Statement, outcome_of

CALLS = ["lower('X')", "lower(holder)", "pg_catalog.lower(holder)", "abs(n)", "to_json(c)", "to_json(o)", "to_json(n)", "row_to_json(c)",
         "row_to_json(o)", "concat('a', 'b')", "concat(holder, holder)", "concat(n, n)", "concat(holder)", "format('%s', n)",
         "format(holder)", "quote_literal(n)", "quote_literal(holder)", "jsonb_build_array(n)", "jsonb_build_array(c)", "num_nulls(n)"]
OVERLOADS = ["lower(text)", "abs(int)", "to_json(card)", "row_to_json(card)", "concat(text, text)", "format(text, int)", "format(text)",
             "quote_literal(int)", "quote_literal(text)", "jsonb_build_array(int)", "num_nulls(bigint)"]


@pytest.mark.parametrize("path", ["public", "books, public", "books, pg_catalog, public", "pg_catalog, books, public"])
def test_the_search_path_and_the_types_choose(twins, path):
    twins.check("CREATE SCHEMA books; CREATE TABLE card (holder text, n int); CREATE TABLE other (a text, b int)")
    twins.check("INSERT INTO card VALUES ('Ann', -1); INSERT INTO other VALUES ('x', 1)")
    queries = [f"SELECT {call}::text AS answer FROM card c, other o" for call in CALLS]
    for i, query in enumerate(queries):
        twins.check(f"CREATE VIEW early_{i} AS {query}")
    for signature in OVERLOADS:
        assert not twins.check(f"CREATE FUNCTION books.{signature} RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$").sqlstate
    twins.check(f"SET search_path = {path}")
    twins.check("CREATE TABLE public.filled (a text DEFAULT lower('X'), b text DEFAULT concat('a', 'b'))")
    for i, query in enumerate(queries):
        for statement in (query, f"TABLE early_{i}", f"CREATE VIEW public.late_{i} AS {query}"):
            twins.check(statement)
    twins.check("RESET search_path")
    twins.check("INSERT INTO filled DEFAULT VALUES RETURNING *")
    for i in range(len(queries)):
        twins.check(f"TABLE late_{i}")


@pytest.mark.parametrize("body", ["answer := lower(t)", "answer := concat(t, t)", "EXECUTE 'SELECT lower($1)' INTO answer USING t"])
def test_a_caller_cannot_displace_a_builtin_in_the_function_of_another(twins, body):
    def ours(text):
        return outcome_of(twins.spillway, Statement(text))

    function = f"(t text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$DECLARE answer text; BEGIN {body}; RETURN answer; END$$"
    ours("BEGIN")
    try:
        assert not ours(f"""
            CREATE FUNCTION public.theirs{function};
            CREATE ROLE planter; CREATE SCHEMA planted AUTHORIZATION planter; GRANT USAGE ON SCHEMA public TO planter;
            SET ROLE planter; SET search_path = planted, pg_catalog;
            CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
            CREATE FUNCTION concat(text, text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
            CREATE FUNCTION own{function}""").sqlstate
        [[answer]] = ours("SELECT own('X')").rows
        assert answer == b"mine"
        refusal = ours("SELECT public.theirs('X')")
        assert refusal.sqlstate == "42501" and "permission denied for function" in refusal.message
    finally:
        ours("ROLLBACK")
