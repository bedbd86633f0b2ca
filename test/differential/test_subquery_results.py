"""What the result of a subquery or a view depends on, beside the rows that it reads."""
import pytest

from harness.marks import known_bug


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


@known_bug("whole row in a view")
def test_a_whole_row_in_a_view_gains_the_columns_that_its_table_does(twins):
    twins.check("CREATE TABLE t AS SELECT 1 AS a; CREATE VIEW v AS SELECT to_jsonb(t) FROM t; ALTER TABLE t ADD b int")
    twins.check("TABLE v")
