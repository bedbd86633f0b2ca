"""No condition of a reader meets a row that a view with security_barrier leaves out."""
import random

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


@pytest.mark.parametrize("key", ["current_setting('app.id')::int", "(SELECT min(k) FROM n)",
                                 "ANY (string_to_array(current_setting('app.id'), ',')::int[])"])
def test_so_does_one_for_a_key_that_is_computed(twins, key):
    search = f"SELECT memo FROM v WHERE id = {key}"
    run(twins, TABLES, f"CREATE VIEW v WITH (security_barrier) AS {VIEWS[2]}", "SET app.id = 1", search,
        "SELECT k, memo FROM n LEFT JOIN v ON id = k * 1", "SELECT k, (SELECT memo FROM v WHERE id = 3 / k) FROM n")
    assert b"s_pkey" in b"".join(line for [line] in outcome_of(twins.spillway, Statement(f"EXPLAIN {search}")).rows)


# For each column: its type, the value of the row that is shown, and values that make an operation fail, or that a reader would guess.
COLUMNS = {"small": ("int", "1", ["0", "2147483647", "-2147483648"]), "big": ("bigint", "1", ["0", "9223372036854775807"]),
           "amount": ("numeric", "1", ["1e400", "0"]), "memo": ("text", "'1'", ["'FR76'", "''", "'FR'"]),
           "day": ("date", "'2020-01-01'", ["'5000000-01-01'", "'infinity'"]), "doc": ("jsonb", "'1'", ["'{\"a\": 1}'", "'[]'"]),
           "list": ("int[]", "'{1}'", ["'{0, NULL}'", "'{}'"])}
TRAPS = ["1 / current_setting('app.zero')::int = 1", "(SELECT true FROM generate_series(1, 2))", "peek('x' || current_setting('app.zero'))",
         "memo LIKE 'FR\\'", "memo ILIKE 'fr\\'", "memo ~ ('(' || current_setting('app.zero'))", "day < now()", "day::timestamp IS NULL",
         "small + 1 > 0", "-small > 0", "big::int > 0", "amount::float8 > 0", "amount::int > 0", "memo::int > 0", "doc::int > 0",
         "1 / list[1] > 0", "small = 1 / current_setting('app.zero')::int", "small = ANY (('x' || current_setting('app.zero'))::int[])",
         "ROW(small, doc) < ROW(0, doc)", "memo::varchar(1)::int = small", "1 / k = small"]


def generated_condition(draws, depth):
    name, (_, _, values) = draws.choice(list(COLUMNS.items()))
    guess = f"{name} {draws.choice(['=', '<', '>=', '<>', 'IS DISTINCT FROM'])} {draws.choice(values)}"
    inner = generated_condition(draws, depth - 1) if depth else draws.choice(TRAPS)
    return draws.choice([f"{guess} AND {inner}", f"({guess} OR {inner})", f"CASE WHEN {guess} THEN {inner} END",
                         f"coalesce(nullif({guess}, true), {inner})", f"NOT ({guess} AND {inner})", f"({guess} AND {inner}) IS TRUE"])


@pytest.mark.parametrize("query", VIEWS[:2])
def test_generated_conditions_end_alike_whatever_is_hidden(twins, query):
    draws = random.Random(query)
    conditions = [generated_condition(draws, draws.randrange(3)) for _ in range(400)]
    probes = [f"SELECT id FROM (SELECT 0 * min(k) AS k FROM n) o, LATERAL (SELECT id FROM v WHERE {each}) x" for each in conditions]
    columns = ", ".join(f"{name} {kind}" for name, (kind, _, _) in COLUMNS.items())
    hidden = [f"({id}, 'b', {', '.join(draws.choice(values) for _, _, values in COLUMNS.values())})" for id in range(2, 40)]

    def outcomes():
        return [(outcome.sqlstate, outcome.rows) for probe in probes for outcome in [outcome_of(twins.spillway, Statement(probe))]]

    run(twins, TABLES, f"DROP TABLE s; CREATE TABLE s (id int PRIMARY KEY, owner text, {columns})",
        f"INSERT INTO s VALUES (1, 'a', {', '.join(shown for _, shown, _ in COLUMNS.values())})",
        f"CREATE VIEW v WITH (security_barrier) AS {query}", "SET app.zero = 0")
    without_hidden_rows = outcomes()
    assert sum(not sqlstate for sqlstate, _ in without_hidden_rows) > len(probes) / 2
    run(twins, f"INSERT INTO s VALUES {', '.join(hidden)}")
    assert [probe for probe, before, after in zip(probes, without_hidden_rows, outcomes(), strict=True) if before != after] == []


def test_the_option_is_set_reset_and_dumped(twins, spillway_dsn):
    run(twins, TABLES, f"CREATE VIEW v WITH (security_barrier = false) AS {VIEWS[0]}", OPTIONS,
        "ALTER VIEW v SET (security_barrier = on)", OPTIONS, "ALTER VIEW v RESET (security_barrier)", OPTIONS,
        "ALTER TABLE v SET (security_barrier)", OPTIONS, f"CREATE OR REPLACE VIEW v AS {VIEWS[0]}", OPTIONS,
        "ALTER VIEW v SET (security_barrier = true)", "ALTER VIEW v RENAME id TO number")
    assert twins.check("ALTER VIEW v SET (security_barrier = perhaps)").sqlstate == "22023"
    restore_own_dump(spillway_dsn)
    run(twins, OPTIONS, PROBES[2])
