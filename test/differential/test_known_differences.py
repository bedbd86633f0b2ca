"""Answers that differ from PostgreSQL's, each an entry of docs/known-issues.md."""
import psycopg
import pytest

from harness.marks import known_bug

from .twins import Twins


def case(bug, *statements):
    return pytest.param(statements, id=bug, marks=known_bug(bug))


@pytest.mark.parametrize("statements", [
    case("no security barrier", "CREATE VIEW v WITH (security_barrier) AS SELECT 1 AS a"),
    case("an unknown type that no row needs", "SELECT CASE WHEN false THEN 'absent'::regtype END"),
    case("the domain of an index's key", "CREATE DOMAIN d AS int CHECK (VALUE > 0); CREATE TABLE t (v d)",
         "CREATE FUNCTION tens(anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 10'",
         "CREATE INDEX ON t (tens(v))", "INSERT INTO t VALUES (5)"),
    case("domains of untouched columns", "CREATE DOMAIN d AS int NOT NULL",
         "CREATE FUNCTION absent() RETURNS d LANGUAGE sql AS 'SELECT 1::d WHERE false'", "CREATE TABLE c AS SELECT 1 i, absent()",
         "MERGE INTO c USING (SELECT 1) s ON true WHEN MATCHED THEN UPDATE SET i = 2"),
])
def test_the_answer_is_that_of_postgres(twins, statements):
    *setup, probe = statements
    for statement in setup:
        assert not twins.check(statement).sqlstate
    twins.check(probe)


@known_bug("a cascade to a temporary table")
def test_another_sessions_cascade_drops_a_temporary_column(twins, spillway_dsn, postgres_dsn):
    twins.check("CREATE TYPE state AS ENUM ('open'); CREATE TEMPORARY TABLE draft (s state)")
    with psycopg.connect(spillway_dsn) as spillway, psycopg.connect(postgres_dsn) as postgres:
        try:
            Twins(spillway, postgres).check("DROP TYPE state CASCADE")
            twins.check("TABLE draft")
        finally:
            twins.check("DROP TABLE draft")
