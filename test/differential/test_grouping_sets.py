"""Generated reports with subtotals give PostgreSQL's rows."""
from dataclasses import replace
from random import Random

from .twins import Statement

KEYS = ["a", "b", "t", "id", "b % 2"]


def some_sets(random, depth=0):
    def unit():
        return random.choice([*KEYS, f"({', '.join(random.sample(KEYS, 2))})"])

    def some(part):
        return ", ".join(part() for _ in range(random.randint(1, 3)))

    choices = [unit(), "()", f"ROLLUP ({some(unit)})", f"CUBE ({some(unit)})"]
    return random.choice(choices if depth > 1 else [*choices, f"GROUPING SETS ({some(lambda: some_sets(random, depth + 1))})"])


def some_report(random):
    pick = random.choice
    first, second = random.sample(KEYS, 2)
    group_by = pick([f"ROLLUP ({first}, {second})", f"{first}, CUBE ({second})", f"{first}, {second}", f"ROLLUP (1, {second})",
                     f"GROUPING SETS ({first}, {second}, {some_sets(random)})", f"{some_sets(random, 1)}, {some_sets(random, 1)}"])
    aggregate = pick(["count(*)", "sum(id)", "min(id)", "count(DISTINCT t)", "max(t) FILTER (WHERE 6 / id > 0)", "stddev(id)",
                      "percentile_disc(0.5) WITHIN GROUP (ORDER BY id)", f"sum(count(*)) OVER (PARTITION BY GROUPING({first}))"])
    query = f"""SELECT {first} AS x, {pick([second, second, 't'])} AS y, GROUPING({first}, {second}) AS g, {aggregate} AS z FROM r
        WHERE {pick(['true', 'id > 9', 'id < 0', 'a = 1'])} GROUP BY {pick(['', 'DISTINCT'])} {group_by}
        HAVING {pick(['true', 'true', f'{first} IS NULL', f'GROUPING({second}) = 1', 'count(*) > 2'])}"""
    order = "ORDER BY 1, 2, 3, 4 LIMIT 5"
    return pick([Statement(query), Statement(f"{query} {order}", ordered=True),
                 Statement(f"SELECT * FROM ({query}) q WHERE {pick(['x IS NULL', 'y IS NOT NULL', 'g > 0'])} {pick(['', order])}")])


def test_generated_subtotals(twins, seed):
    random = Random(seed)
    twins.check("CREATE TABLE r (id int PRIMARY KEY, a int, b int, t text); CREATE INDEX ON r (a);"
                "INSERT INTO r SELECT k, nullif(k % 4, 3), k % 5, nullif('t' || k % 3, 't0') FROM generate_series(1, 24) k")
    for _ in range(1200):
        report = some_report(random)
        # PostgreSQL 15 does not sort by a column that equals a constant, although a subtotal makes it NULL.
        twins.check(replace(report, text_for_postgres=report.text.replace("WHERE a = 1", "WHERE a BETWEEN 1 AND 1")))
    for query in ["SELECT 1 FROM r GROUP BY ()", "SELECT min(id) FROM r WHERE false GROUP BY GROUPING SETS ((), ()) LIMIT 5",
                  "CREATE VIEW one AS SELECT 1 AS n FROM r GROUP BY (); TABLE one", "SELECT a FROM r WHERE GROUPING(a) = 0 GROUP BY a",
                  "SELECT (SELECT count(*) FROM (SELECT FROM r WHERE id < o.id GROUP BY CUBE (a, b)) q) FROM r o",
                  "SELECT GROUPING(a) FROM r"]:
        twins.check(query)


def test_subtotals_are_sorted_by_a_column_that_equals_a_constant(twins):
    twins.check("CREATE TABLE r (a int, b int); INSERT INTO r VALUES (1, 7), (2, 8)")
    ours, _ = twins.run(Statement("SELECT a, b FROM r WHERE a = 1 GROUP BY GROUPING SETS (a, b) ORDER BY a, b", ordered=True))
    assert ours.rows == [[b"1", None], [None, b"7"]]
