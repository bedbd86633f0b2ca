"""Joins and groupings that spill, run in batches or are shared among helpers give PostgreSQL's answers."""
import pytest

from .twins import Statement

TOTALS = "count(*), count(l.id), count(r.id), sum(l.id::numeric * r.k), sum(length(l.word)), sum(length(r.word))"


def create_table(twins, name, rows):
    twins.check(f"CREATE TABLE {name} (id int PRIMARY KEY, k bigint, n numeric, word text)")
    twins.check(f"""INSERT INTO {name} SELECT i, CASE WHEN i % 11 > 0 THEN i::bigint * 7919 % {rows // 2} * 3 WHEN i % 2 = 0
                    THEN 1::bigint << 40 | i END, round(i / 2, i % 3), nullif('w' || i % 977, 'w5') FROM generate_series(1, {rows}) i""")
    twins.check(f"ANALYZE {name}")


def check(twins, step, query):
    assert twins.check(Statement(query)).sqlstate is None
    plan = "\n".join(line for (line,) in twins.spillway.execute(f"EXPLAIN {'ANALYZE' * ('Workers' in step)} {query}"))
    twins.spillway.rollback()
    assert step in plan, query


def test_a_full_join_that_spills(twins):
    create_table(twins, "t", 60_000)
    twins.check("SET work_mem = '64kB'")
    for on in ["l.id = r.k", "l.k = r.k AND l.id < r.id", "l.n = r.n AND l.word <> r.word", "l.id = r.id / 20000",
               "l.word = r.word AND l.k = r.id"]:
        check(twins, "Hash Full Join", f"SELECT {TOTALS} FROM t l FULL JOIN t r ON {on}")
    check(twins, "Hash Full Join", "SELECT (SELECT count(*) FROM t l FULL JOIN t r ON l.id = r.k AND l.id % 3 = i) "
                                   "FROM generate_series(0, 2) i")


def test_helpers_that_share_hash_tables_and_subqueries(twins):
    create_table(twins, "t", 60_000)
    create_table(twins, "s", 900)
    twins.check("SET min_parallel_table_scan_size = '64kB'")
    for rest in ["JOIN s r ON r.word = l.word", "LEFT JOIN s r ON r.k = l.k AND r.id < l.id",
                 "LEFT JOIN s r ON r.word = l.word WHERE r.id IS NULL", "LEFT JOIN s r ON r.k = l.k LEFT JOIN s x ON x.n = r.n",
                 "LEFT JOIN t r ON r.n = l.k WHERE l.id NOT IN (SELECT id * 7 FROM s)",
                 "LEFT JOIN s r ON r.k = l.k WHERE NOT EXISTS (SELECT FROM s WHERE word = l.word) AND l.n > (SELECT avg(n) FROM t)"]:
        check(twins, "Workers Launched", f"SELECT {TOTALS} FROM t l {rest}")
        check(twins, "Workers Launched", f"SELECT r.word, sum(l.k) FROM t l {rest} GROUP BY 1")
    check(twins, "Workers Launched", "SELECT (SELECT count(r.id) FROM t l LEFT JOIN s r ON r.word = l.word AND r.id % 3 = i) "
                                     "FROM generate_series(0, 2) i")


def test_left_joins_that_hash_their_left_side_or_a_whole_right_side(twins):
    create_table(twins, "t", 60_000)
    create_table(twins, "s", 12_000)
    for memory in ["64MB", "64kB"]:
        twins.check(f"SET work_mem = '{memory}'")
        for on in ["l.k = r.k", "l.id = r.k AND l.n > 99 AND r.word <> 'w1'", "l.k = r.n WHERE r.id IS NULL"]:
            check(twins, "Hash Right Join", f"SELECT {TOTALS}, count(r) FROM s l LEFT JOIN t r ON {on}")
        for join in ["JOIN", "LEFT JOIN", "RIGHT JOIN"]:
            check(twins, "Hash Cond: ((", f"SELECT {TOTALS}, count(x.id) FROM t l "
                                          f"LEFT JOIN (s r {join} s x ON x.id = r.k) ON coalesce(r.id, 7) + x.id = l.k")


@pytest.mark.slow
def test_tables_too_large_to_hash(twins):
    create_table(twins, "t", 900_000)
    check(twins, "Hash Join", f"SELECT {TOTALS} FROM t l JOIN t r ON l.n = r.k AND l.word <> r.word")
    check(twins, "Hash Left Join", f"SELECT {TOTALS}, count(r) FROM t l LEFT JOIN t r ON l.id = r.k AND l.n > 9 "
                                   "WHERE r.word IS DISTINCT FROM 'w7'")
    check(twins, "Hash Left Join", "SELECT l.id, r.id FROM t l LEFT JOIN t r ON l.id = r.k ORDER BY 1, 2 OFFSET 500000 LIMIT 5")
    for step, test in [("Hash Semi Join", "EXISTS"), ("Hash Anti Join", "NOT EXISTS")]:
        check(twins, step, f"SELECT count(*), sum(id) FROM t l WHERE {test} (SELECT FROM t WHERE k = l.k AND id > l.id)")
    twins.check("SET work_mem = '4MB'")
    for step, test in [("Hash Semi Join", "EXISTS"), ("Hash Anti Join", "NOT EXISTS")]:  # Four keys, none of which fits.
        check(twins, step, f"SELECT count(*), sum(id) FROM t l WHERE {test} (SELECT FROM t WHERE id % 4 = l.id AND n > l.id * 200000.0)")
    twins.check("CREATE INDEX ON t (k)")
    check(twins, "Presorted Batches", "SELECT k, count(*), sum(id) FROM t GROUP BY 1 ORDER BY 2 DESC, 3 DESC, 1 LIMIT 9")
