"""A call finds the function that PostgreSQL finds, and a view keeps the names that its calls implied."""
import pytest

from .test_stored_rows_and_dumps import restore_own_dump

TABLE = "CREATE TABLE p (id int, a int, fee int); INSERT INTO p VALUES (1, 1, 9), (2, 5, 0)"


def run(twins, *statements):
    for statement in statements:
        assert not twins.check(statement).sqlstate


@pytest.mark.parametrize("schema", ["", "public."])
@pytest.mark.parametrize("signature, call", [("digest(text, text)", "digest('a', 'md5')"), ("uuid_generate_v4()", "uuid_generate_v4()"),
                                             ("md5(text)", "md5('a')"), ("gen_random_uuid()", "gen_random_uuid()")])
def test_a_function_of_an_extension_hides_none_of_a_user(twins, signature, call, schema):
    run(twins, f"CREATE FUNCTION public.{signature} RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$",
        f"SELECT {schema}{call}::text = 'mine'", f"CREATE TABLE t (x text DEFAULT {schema}{call}::text)",
        "INSERT INTO t DEFAULT VALUES RETURNING x = 'mine'")


@pytest.mark.parametrize("query", [
    "SELECT id, fee(a) FROM p ORDER BY fee LIMIT 1", "SELECT x.fee FROM (SELECT public.fee(a)::bigint FROM p) x",
    "SELECT lines.u FROM p, lines(id)", "SELECT fee.fee FROM public.fee(2)WHERE true", "SELECT lines.* FROM lines(fee(1)) WITH ORDINALITY",
    "SELECT l.u, (SELECT fee(u)) FROM p, LATERAL lines(id) l", "SELECT lines.u FROM p JOIN LATERAL lines(id) ON true"])
def test_a_dumped_view_keeps_its_meaning_when_its_functions_are_renamed(twins, spillway_dsn, query):
    run(twins, TABLE, "CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2'",
        "CREATE FUNCTION lines(int) RETURNS TABLE (u int) LANGUAGE sql AS 'SELECT $1'", f"CREATE VIEW v AS {query}",
        "ALTER FUNCTION fee RENAME TO old_fee", "ALTER FUNCTION lines RENAME TO old_lines")
    restore_own_dump(spillway_dsn)
    run(twins, "TABLE v")
