"""Generated tables with foreign keys, and partial and expression indexes, under generated writes and savepoints."""
from random import Random

import pytest

from .twins import Statement

RULES = ["NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"]
KEYS = ["a", "b", "(a + b)", "(a % 3)", "lower(s)", "(s || 'x')", "coalesce(a, 0)", "s"]


def number(random):
    return random.choice(["NULL", *map(str, range(8))])


def condition(random, depth=1):
    if depth and random.random() < 0.35:
        return f"({condition(random, depth - 1)} {random.choice(['AND', 'OR'])} {condition(random, depth - 1)})"
    value, other = random.randrange(5), random.randrange(5)
    key = random.choice(["a", "a", "b", "(a + b)", "(a % 3)", "coalesce(a, 0)"])
    return random.choice([
        f"{key} {random.choice(['=', '<>', '<', '<=', '>', '>='])} {value}", f"{value} < {key}", f"{key} = {value}",
        f"{key} IN ({value}, {other})", f"{key} NOT IN ({value}, {other})", f"{key} IS NULL", f"{key} IS NOT NULL",
        f"NOT ({key} = {value})", f"({key} = {value}) = false", f"({key} = ANY ('{{}}'::int[])) = false",
        "lower(s) = 'k'", "s::text <> 'K'", "s || 'x' LIKE 'k%'"])


def check(twins, text, ordered=False):
    return twins.check(Statement(text, ordered=ordered, errors_may_race=True))


@pytest.mark.parametrize("schema", range(10))
def test_partial_and_expression_indexes(twins, seed, schema, cluster):
    random = Random(f"{seed} {schema}")
    check(twins, "CREATE TABLE t (id int PRIMARY KEY, a int, b int, s varchar(3))")
    targets = [""]
    for step in range(600):
        row = f"({random.randrange(60)}, {number(random)}, {number(random)}, '{random.choice('kKmn')}')"
        if step % 60 == 0:
            key = ", ".join(random.sample(KEYS, random.randint(1, 2)))
            where = f" WHERE {condition(random)}" if random.random() < 0.8 else ""
            unique = "UNIQUE" if step < 120 and where else ""
            if not check(twins, f"CREATE {unique} INDEX ON t ({key}){where}").sqlstate and unique:
                targets.append(f"({key}){where}")
        elif step % 3 == 0:
            target = random.choice(targets)
            action = f"UPDATE SET b = {number(random)}" if target else "NOTHING"
            check(twins, random.choice([
                f"INSERT INTO t VALUES {row}", f"INSERT INTO t VALUES {row}",
                f"INSERT INTO t VALUES {row} ON CONFLICT {target} DO {action} RETURNING *",
                f"UPDATE t SET {random.choice('ab')} = {number(random)} WHERE id = {random.randrange(60)}",
                f"DELETE FROM t WHERE id % 7 = {random.randrange(7)} AND {condition(random)}"]))
        else:
            order = f"{random.choice(KEYS)} {random.choice(['ASC', 'DESC'])}, id"
            where = " AND ".join(condition(random) for _ in range(random.randint(1, 3)))
            check(twins, f"SELECT * FROM t WHERE {where} ORDER BY {order}", ordered=True)
    assert "agree with their indexes" in cluster.run("verify-rows").stdout


@pytest.mark.parametrize("schema", range(16))
def test_foreign_keys(twins, seed, schema):
    random = Random(f"{seed} {schema}")
    tables = ["t0", "t1", "t2"]
    for table in tables:
        check(twins, f"CREATE TABLE {table} (id int PRIMARY KEY, code int UNIQUE, r bigint DEFAULT 0, v int)")
        if random.random() < 0.5:
            check(twins, f"CREATE INDEX ON {table} (r {random.choice(['ASC', 'DESC'])}, v)")
        check(twins, f"INSERT INTO {table} SELECT n, n, n / 2, 0 FROM generate_series(0, 5) n")
    for table in tables:
        timing = random.choice(["", "DEFERRABLE", "INITIALLY DEFERRED"])
        check(twins, f"ALTER TABLE {table} ADD FOREIGN KEY (r) REFERENCES {random.choice(tables)} "
                     f"({random.choice(['id', 'code'])}) ON DELETE {random.choice(RULES)} ON UPDATE {random.choice(RULES)} {timing}")

    def write():
        table, key = random.choice(tables), random.randrange(8)
        return random.choice([
            *3 * [f"INSERT INTO {table} VALUES ({key}, {key}, {number(random)}) ON CONFLICT DO NOTHING"],
            f"INSERT INTO {table} VALUES ({key}) ON CONFLICT (id) DO UPDATE SET code = {number(random)}",
            f"UPDATE {table} SET {random.choice(['id', 'code', 'r', 'v'])} = {random.randrange(8)} WHERE id = {key}",
            f"DELETE FROM {table} WHERE id = {key}",
            f"DELETE FROM {table} WHERE r = {key}"])

    for _ in range(80):
        check(twins, f"BEGIN ISOLATION LEVEL {random.choice(['READ COMMITTED', 'REPEATABLE READ', 'SERIALIZABLE'])}")
        check(twins, "SAVEPOINT s")
        for _ in range(random.randrange(8)):
            other = random.choice(["SAVEPOINT s", "ROLLBACK TO s", "SET CONSTRAINTS ALL DEFERRED", "SET CONSTRAINTS ALL IMMEDIATE"])
            if check(twins, write() if random.random() < 0.75 else other).sqlstate:
                check(twins, "ROLLBACK TO s")
        check(twins, "COMMIT")
        for table in tables:
            check(twins, f"SELECT * FROM {table}")


@pytest.mark.parametrize("query", [
    "SELECT 1::amount", "SELECT a FROM s", "SELECT a FROM v", "SELECT a::int FROM s", "SELECT a + 1 FROM s",
    "VALUES (1::amount), (2::amount)",
    "SELECT a FROM s UNION SELECT a FROM v", "SELECT a FROM s UNION ALL SELECT 1", "SELECT a FROM s EXCEPT SELECT 2::amount",
    "SELECT coalesce(a, a) FROM s", "SELECT coalesce(a, 1) FROM s", "SELECT greatest(a, a) FROM s", "SELECT nullif(a, 2) FROM s",
    "SELECT CASE WHEN a > 1 THEN a ELSE a END FROM s", "SELECT CASE WHEN a > 1 THEN a END FROM s", "SELECT (SELECT a FROM s)",
    "SELECT a FROM s GROUP BY a", "SELECT max(a) FROM s", "WITH c AS (SELECT a FROM v) SELECT DISTINCT a FROM c ORDER BY a",
    "SELECT s.a FROM s FULL JOIN v ON s.a = v.a", "SELECT a FROM s JOIN v USING (a)", "SELECT a FROM (SELECT a, rank() OVER () FROM s) q"])
def test_create_table_as_keeps_a_domain_where_postgres_does(twins, query):
    twins.check("CREATE DOMAIN amount int CHECK (VALUE > 0); CREATE TABLE s (a amount); CREATE VIEW v AS SELECT a FROM s")
    twins.check(f"CREATE TABLE t AS {query}")
    twins.check("INSERT INTO t VALUES (0)")
