"""Answers that differ from PostgreSQL's, each an entry of docs/known-issues.md."""
import psycopg
import pytest

from harness.marks import known_bug

from .twins import Twins


def case(bug, *statements):
    return pytest.param(statements, id=bug, marks=known_bug(bug))


@pytest.mark.parametrize("statements", [
    case("overloads of aggregates",
         "CREATE FUNCTION count(int) RETURNS bigint LANGUAGE sql AS 'SELECT 7::bigint'",
         "SELECT count(1)"),
    case("old fields in a view",
         "CREATE TABLE t (a int); INSERT INTO t VALUES (1)",
         "CREATE FUNCTION one() RETURNS t LANGUAGE sql AS 'SELECT * FROM t'",
         "CREATE VIEW v AS SELECT to_jsonb(o) FROM one() o",
         "ALTER TABLE t ADD b int DEFAULT 2",
         "TABLE v"),
    case("domains in a record",
         "CREATE DOMAIN amount AS int CHECK (VALUE > 0); CREATE TABLE t (v amount); INSERT INTO t VALUES (1)",
         "DO 'DECLARE r record; BEGIN SELECT * INTO r FROM t; r.v := -1; END'"),
    case("emptied default privileges",
         "CREATE ROLE ann; CREATE SCHEMA hers AUTHORIZATION ann; SET ROLE ann",
         "ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM ann; CREATE TABLE hers.t (a int)",
         "SELECT has_table_privilege('hers.t', 'SELECT')"),
    case("types without USAGE",
         "CREATE ROLE bob; CREATE SCHEMA closed; CREATE TYPE closed.state AS ENUM ('open'); SET ROLE bob",
         "PREPARE probe(closed.state) AS SELECT $1::text"),
    case("no security barrier", "CREATE VIEW v WITH (security_barrier) AS SELECT 1 AS a"),
    case("zones under posix", "SET timezone = 'posix/Europe/Paris'"),
])
def test_the_answer_is_that_of_postgres(twins, statements):
    *setup, probe = statements
    for statement in setup:
        assert not twins.check(statement).sqlstate
    twins.check(probe)


@known_bug("what a temporary table uses")
def test_another_session_cannot_drop_the_type_of_a_temporary_column(twins, spillway_dsn, postgres_dsn):
    twins.check("CREATE TYPE state AS ENUM ('open'); CREATE TEMPORARY TABLE draft (s state)")
    with psycopg.connect(spillway_dsn) as spillway, psycopg.connect(postgres_dsn) as postgres:
        try:
            Twins(spillway, postgres).check("DROP TYPE state")
        finally:
            twins.check("DROP TABLE draft")
