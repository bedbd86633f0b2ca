"""No condition of a reader meets a row that a view with security_barrier leaves out."""
import pytest

from .test_names_of_functions import run
from .test_stored_rows_and_dumps import restore_own_dump
from .twins import Statement, outcome_of

TABLES = """CREATE TABLE s (id int PRIMARY KEY, owner text, memo text); INSERT INTO s VALUES (1, 'a', '1'), (2, 'b', 'left out');
    CREATE TABLE mine AS SELECT 'a'::text AS owner; CREATE TABLE n AS SELECT generate_series(1, 3) AS k;
    CREATE FUNCTION peek(text) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1::int > 0'"""
VIEWS = ["SELECT s.* FROM s JOIN mine USING (owner)", "SELECT * FROM s WHERE owner IN (TABLE mine)",
         "SELECT * FROM s WHERE lower(owner) = 'a'"]
PROBES = ["SELECT id FROM v WHERE memo::int > 0", "SELECT id FROM v WHERE id = 2 AND peek(memo)",
          "SELECT count(memo) FROM n LEFT JOIN v ON memo::int = k", "SELECT k FROM n WHERE EXISTS (SELECT FROM v WHERE memo::int = k)",
          "SELECT k FROM n WHERE k NOT IN (SELECT memo::int FROM v)", "SELECT k, (SELECT id FROM v WHERE memo::int = k) FROM n",
          "SELECT k FROM n, LATERAL (SELECT FROM v WHERE id = k AND memo::int = k) x", "SELECT id FROM v ORDER BY memo::int LIMIT 1",
          "SELECT memo FROM v GROUP BY memo HAVING memo::int > 0", "WITH w AS (TABLE v) SELECT id FROM w WHERE 1 / (id - 2) < 0",
          "DELETE FROM n USING v WHERE memo::int = k RETURNING k"]
OPTIONS = "SELECT reloptions IS NOT NULL AND reloptions::text !~ 'false|off' FROM pg_class WHERE relname = 'v'"


@pytest.mark.parametrize("query", VIEWS)
def test_no_condition_fails_on_a_hidden_row(twins, query):
    run(twins, TABLES, f"CREATE VIEW v WITH (security_barrier) AS {query}", *PROBES)


def test_nor_in_a_union(twins):
    """PostgreSQL 15 lets the condition in here."""
    run(twins, TABLES, f"CREATE VIEW v WITH (security_barrier) AS {VIEWS[1]} UNION ALL SELECT 3, 'a', '3'")
    assert [probe for probe in PROBES if outcome_of(twins.spillway, Statement(probe)).sqlstate] == []


def test_a_search_by_key_still_uses_the_index(twins):
    run(twins, TABLES, f"CREATE VIEW v WITH (security_barrier) AS {VIEWS[2]}")
    assert b"s_pkey" in b"".join(line for [line] in outcome_of(twins.spillway, Statement("EXPLAIN SELECT memo FROM v WHERE id = 1")).rows)


def test_the_option_is_set_reset_and_dumped(twins, spillway_dsn):
    run(twins, TABLES, f"CREATE VIEW v WITH (security_barrier = false) AS {VIEWS[0]}", OPTIONS,
        "ALTER VIEW v SET (security_barrier = on)", OPTIONS, "ALTER VIEW v RESET (security_barrier)", OPTIONS,
        "ALTER TABLE v SET (security_barrier)", OPTIONS, f"CREATE OR REPLACE VIEW v AS {VIEWS[0]}", OPTIONS,
        "ALTER VIEW v SET (security_barrier = true)", "ALTER VIEW v RENAME id TO number")
    assert twins.check("ALTER VIEW v SET (security_barrier = perhaps)").sqlstate == "22023"
    restore_own_dump(spillway_dsn)
    run(twins, OPTIONS, PROBES[2])
