"""What the result of a subquery or a view depends on, beside the rows that it reads."""
import pytest


@pytest.mark.parametrize("change", ["SET TIME ZONE 'Asia/Tokyo'", "SET app.tenant = 'b'", "SET ROLE pg_read_all_data"])
def test_a_remembered_result_follows_a_setting_that_changes_between_fetches(twins, change):
    twins.check("BEGIN; SET app.tenant = 'a'")
    twins.check("DECLARE c CURSOR FOR SELECT (SELECT concat(to_timestamp(n), current_setting('app.tenant'), user = session_user)) "
                "FROM unnest(ARRAY[1, 1, 1, 1]) n")
    for statement in ["FETCH 2 c", change, "FETCH 2 c", "ROLLBACK"]:
        assert twins.check(statement).sqlstate is None


@pytest.mark.parametrize("query", [
    "SELECT 'É' {}", "SELECT 'É' {} || 'È'", "SELECT w {} FROM unnest(ARRAY['É']) w", "VALUES ('É' {})",
    "SELECT max(w {}) FROM unnest(ARRAY['É']) w", "SELECT w {} FROM unnest(ARRAY['É']) w GROUP BY w",
    "SELECT first_value(w {}) OVER () FROM unnest(ARRAY['É']) w", "SELECT 'É' UNION SELECT 'É' {}",
    "WITH c AS MATERIALIZED (SELECT 'É' {}) TABLE c", "SELECT w FROM (SELECT 'É' {}) a(w) FULL JOIN (SELECT 1) b ON true",
    "SELECT w FROM unnest(ARRAY['É']) w ORDER BY w {}"])
def test_a_column_of_a_subquery_keeps_its_collation(twins, query):
    query = query.format('COLLATE "C"')
    uses = f"""lower(word), lower(word COLLATE "default"), (SELECT lower(word)), word ILIKE 'é', lower(({query})), lower('É')"""
    assert twins.check(f"SELECT {uses} FROM ({query}) s(word)").sqlstate is None


def test_a_whole_row_in_a_view_follows_the_columns_of_its_table(twins):
    queries = ["to_jsonb(t) FROM t", "t::text, t IS NOT NULL AS whole, row_to_json(t.*) FROM t", "ROW(t.*)::text FROM t", "(t).* FROM t",
               "*, to_jsonb(t) FROM t", "array_to_json(array_agg(t)), count(t.*) FROM t", "(SELECT (SELECT to_jsonb(t))) FROM t",
               "to_jsonb(r) FROM (SELECT t AS r FROM t) s", "n, to_jsonb(t) FROM generate_series(1, 2) n LEFT JOIN t ON a = n",
               "n, to_jsonb(t) FROM generate_series(1, 2) n FULL JOIN t ON a = n", "to_jsonb(t), count(*) FROM t GROUP BY a",
               "(t).b, (t.*).a FROM t", "to_jsonb(x), (x).p FROM t x(p)", "(t::t).* FROM t"]
    twins.check("CREATE TABLE t (a int PRIMARY KEY, b text); INSERT INTO t VALUES (1, 'x')")
    for number, query in enumerate(queries):
        twins.check(f"CREATE VIEW v{number} AS SELECT {query}")
    for change in ["ADD c int DEFAULT 3, ADD n int", "RENAME b TO d", "DROP c", "RENAME a TO b"]:
        twins.check(f"ALTER TABLE t {change}")
        for number in range(len(queries)):
            assert twins.check(f"TABLE v{number}").sqlstate is None
