"""What names and literals are bound to. In each test, the case `control` leaves the trigger out."""
import psycopg
import pytest

from .twins import Statement, Twins, outcome_of


def cases(trigger, control):
    return pytest.mark.parametrize("variant", [trigger, control], ids=["trigger", "control"])


@cases("", "FROM generate_series(1, 1)")
def test_a_callers_replacement_does_not_get_the_definers_rights(twins, variant):
    def ours(text):
        return outcome_of(twins.spillway, Statement(text))

    try:
        assert not ours(f"""BEGIN; CREATE ROLE caller; CREATE SCHEMA own AUTHORIZATION caller; GRANT USAGE ON SCHEMA public TO caller;
            CREATE FUNCTION small(t text) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT lower(t) {variant}';
            SET ROLE caller; SET search_path = own, pg_catalog;
            CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS 'SELECT current_user::text'""").sqlstate
        outcome = ours("SELECT public.small('X')")
        assert outcome.rows == [[b"x"]] or "permission denied for function lower" in outcome.message, outcome
    finally:
        ours("ROLLBACK")


@cases("to_jsonb", "to_other")
def test_a_builtin_hides_a_polymorphic_function_with_its_parameters(twins, variant):
    twins.check(f"CREATE FUNCTION {variant}(anyelement) RETURNS jsonb LANGUAGE sql AS $$SELECT 'null'::jsonb$$")
    twins.check("SELECT to_jsonb(5)")


@cases("author", "CURRENT_USER")
def test_a_body_may_call_a_builtin_that_another_role_has_overloaded(twins, variant):
    twins.check(f"""BEGIN; CREATE ROLE author;
        CREATE FUNCTION concat(text, text) RETURNS text LANGUAGE sql AS 'SELECT $1 || $2';
        ALTER FUNCTION public.concat(text, text) OWNER TO {variant};
        CREATE FUNCTION twice(t text) RETURNS text LANGUAGE sql AS 'SELECT concat(t, t) FROM generate_series(1, 1)'""")
    try:
        twins.check("SELECT twice('a')")
    finally:
        twins.check("ROLLBACK")


@cases("ALTER TABLE ticket ALTER state SET DEFAULT 'open'", "CREATE TABLE other ()")
def test_a_prepared_label_is_read_anew_when_its_table_changes(twins, variant):
    twins.check("CREATE TYPE state AS ENUM ('open', 'done'); CREATE TABLE ticket (state state)")
    for statement in ["PREPARE add AS INSERT INTO ticket VALUES ('open')", "EXECUTE add",
                      "ALTER TYPE state RENAME VALUE 'open' TO 'legacy'", "ALTER TYPE state ADD VALUE 'open'", variant,
                      "EXECUTE add", "TABLE ticket"]:
        twins.check(statement)


@pytest.mark.parametrize("change", [
    "SELECT", "ALTER TABLE other ADD n int", "ALTER TABLE ticket ADD n int", "CREATE INDEX ON ticket (note)",
    "ALTER TABLE ticket ALTER state SET DEFAULT 'open'", "SET search_path = public, pg_catalog"])
def test_only_a_change_of_its_own_tables_makes_a_parsed_statement_read_a_label_anew(twins, change):
    twins.check("""CREATE TYPE state AS ENUM ('open', 'done'); CREATE TABLE other ();
        CREATE TABLE ticket (id serial PRIMARY KEY, gone int, state state DEFAULT 'open', note text DEFAULT 'open',
                             CHECK (state = 'open' OR note = 'open'));
        CREATE INDEX ON ticket (id) WHERE state = 'open'; ALTER TABLE ticket DROP gone""")
    for connection in twins.spillway, twins.postgres:
        connection.pgconn.prepare(b"add", b"INSERT INTO ticket (state) VALUES ('open')")
    for statement in "ALTER TYPE state RENAME VALUE 'open' TO 'legacy'", "ALTER TYPE state ADD VALUE 'open'", change:
        twins.check(statement)
    for connection in twins.spillway, twins.postgres:
        connection.pgconn.exec_prepared(b"add", [])
    assert twins.check("SELECT state FROM ticket").rows


@cases("cards()", "card")
def test_a_view_finds_the_overload_for_a_functions_row(twins, variant):
    twins.check("""CREATE TABLE card (n int); INSERT INTO card VALUES (1);
        CREATE FUNCTION cards() RETURNS SETOF card LANGUAGE sql AS 'TABLE card';
        CREATE FUNCTION to_json(card) RETURNS json LANGUAGE sql AS $$SELECT '{}'::json$$""")
    twins.check(f"CREATE VIEW shown AS SELECT to_json(c)::text FROM {variant} c")
    twins.check("TABLE shown")


@cases("q, p", "p, q")
def test_grouping_means_the_first_of_two_equal_keys(twins, variant):
    twins.check(f"SELECT n AS p, n AS q, grouping(n) FROM generate_series(1, 2) n GROUP BY ROLLUP ({variant})")


@pytest.mark.parametrize("end", ["DROP TABLE draft", "DISCARD TEMP"])
def test_another_session_cannot_drop_what_a_temporary_table_uses(twins, spillway_dsn, postgres_dsn, end):
    drops = ["DROP TYPE state", "DROP DOMAIN amount", "DROP SEQUENCE numbers", "DROP TABLE model", "DROP FUNCTION one"]
    twins.check("""CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN amount AS int; CREATE SEQUENCE numbers;
        CREATE TABLE model (id serial); CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE TEMPORARY TABLE draft (s state, a amount DEFAULT nextval('numbers') CHECK (a > one()), LIKE model INCLUDING ALL)""")
    with psycopg.connect(spillway_dsn) as spillway, psycopg.connect(postgres_dsn) as postgres:
        others = Twins(spillway, postgres)
        others.check("CREATE TEMPORARY TABLE own (id serial); DROP TABLE own")
        assert {others.check(drop).sqlstate for drop in drops} == {"2BP01"}
        assert outcome_of(spillway, Statement("ALTER TYPE state RENAME VALUE 'open' TO 'new'")).sqlstate == "0A000"
        twins.check(end)
        assert {others.check(drop).sqlstate for drop in drops} == {None}


@pytest.mark.parametrize("change", ["CREATE TABLE other ()", "ALTER TABLE ticket ADD n int", "ALTER FUNCTION in_a_query STABLE"])
def test_a_label_in_a_function_keeps_its_value_for_the_session_that_has_run_it(twins, spillway_dsn, postgres_dsn, change):
    twins.check("""CREATE TYPE state AS ENUM ('open'); CREATE TABLE ticket (state state); INSERT INTO ticket VALUES ('open');
        CREATE FUNCTION in_a_query() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN count(*) FROM ticket WHERE state = 'open'; END$$;
        CREATE FUNCTION alone(first bool) RETURNS text LANGUAGE plpgsql
            AS $$BEGIN IF first THEN RETURN 'open'::state; END IF; RETURN 'open'::state; END$$;
        CREATE FUNCTION in_sql() RETURNS text LANGUAGE sql AS $$SELECT 'open'::state::text$$""")
    calls = "SELECT in_a_query(), alone(true), in_sql()"
    with psycopg.connect(spillway_dsn) as spillway, psycopg.connect(postgres_dsn) as postgres:
        for statement in [calls, "ALTER TYPE state RENAME VALUE 'open' TO 'legacy'", "SELECT in_a_query(), alone(true)",
                          "ALTER TYPE state ADD VALUE 'open'", change, f"{calls}, alone(false)"]:
            assert not twins.check(statement).sqlstate
        Twins(spillway, postgres).check(calls)
        twins.check(calls)


@pytest.mark.parametrize("schema, setting", [("public", ""), ("own", "SET search_path = own")])
def test_an_index_does_not_change_a_function_whose_body_calls_an_overload(twins, schema, setting):
    twins.check(f"""CREATE SCHEMA own; CREATE TABLE person (name varchar); INSERT INTO person VALUES (' A');
        CREATE FUNCTION key_of(v varchar) RETURNS text LANGUAGE sql IMMUTABLE {setting} AS 'SELECT lower(v)';
        CREATE UNIQUE INDEX ON person (key_of(name));
        CREATE FUNCTION {schema}.lower(varchar) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(btrim($1))'""")
    twins.check("INSERT INTO person VALUES ('b') ON CONFLICT (key_of(name)) DO NOTHING")
    twins.check("SELECT key_of(name), name FROM person")
    for kind in "", "UNIQUE":
        assert outcome_of(twins.spillway, Statement(f"CREATE {kind} INDEX ON person (key_of(name))")).sqlstate == "0A000"
