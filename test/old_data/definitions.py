"""What the fixtures of 0.4.0 hold: definitions that later versions store in another way, or no longer accept.

Each is in the schema `old`, on a table of its own, so that a test can change one without meeting the others."""
import psycopg
import pytest

from harness import Cluster

STATEMENTS = """
    GRANT pg_read_all_data TO clerk, till
    CREATE SCHEMA old
    SET search_path = old
    CREATE TYPE state AS ENUM ('open', 'closed')
    CREATE FUNCTION answer() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 42'
    CREATE VIEW names_a_type AS SELECT 'state'::regtype::oid AS id
    CREATE VIEW names_a_function AS SELECT 'answer'::regproc::oid AS id
    CREATE VIEW names_a_schema AS SELECT 'old'::regnamespace::oid AS id
    CREATE TABLE viewed (a int, b int)
    INSERT INTO viewed VALUES (1, 2)
    CREATE VIEW whole_rows AS SELECT viewed::text AS line, to_jsonb(viewed) AS fields FROM viewed
    CREATE TABLE built (a int, b int)
    CREATE FUNCTION second_of_built(built) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b'
    CREATE VIEW builds_a_row AS SELECT second_of_built(ROW(x, y)) AS b FROM (VALUES (1, 2)) pair(x, y)
    CREATE TABLE indexed (a int, b int)
    CREATE FUNCTION second_of_indexed(indexed) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b'
    CREATE UNIQUE INDEX by_row ON indexed (second_of_indexed(indexed))
    INSERT INTO indexed VALUES (1, 2), (3, 4)
    CREATE TABLE stale (a int, b int)
    INSERT INTO stale VALUES (1, NULL), (2, 2)
    CREATE UNIQUE INDEX lacks_row_one ON stale (a) WHERE stale IS NOT NULL
    ALTER TABLE stale DROP b
    CREATE TABLE checked_type (a int, b int)
    CREATE FUNCTION second_of_checked(checked_type) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b'
    CREATE TABLE checked (x int, y int, CONSTRAINT by_row_type CHECK (second_of_checked(coalesce(ROW(x, y), NULL::checked_type)) = 2))
    INSERT INTO checked VALUES (1, 2)
    CREATE TABLE generated_type (a int, b int)
    CREATE FUNCTION second_of_generated(generated_type) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b'
    CREATE TABLE generated (x int, y int, g int GENERATED ALWAYS AS (second_of_generated((ARRAY[ROW(x, y)]::generated_type[])[1])) STORED)
    INSERT INTO generated VALUES (1, 2)
    CREATE TABLE default_type (a int, b int)
    CREATE FUNCTION second_of_default(default_type) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b'
    CREATE TABLE defaulted (x int DEFAULT second_of_default('(1,2)'::default_type))
    CREATE DOMAIN positive AS int CHECK (VALUE > 0)
    CREATE TABLE domain_arrays AS SELECT ARRAY[1::positive] AS a
    CREATE DOMAIN seven AS int DEFAULT 7
    CREATE TABLE null_default (id int, n seven DEFAULT NULL)
"""


def write_definitions(cluster: Cluster) -> None:
    """Only 0.4.0 takes them all."""
    with cluster.connect() as connection:
        for statement in STATEMENTS.strip().splitlines():
            connection.execute(statement)


def check_definitions(cluster: Cluster) -> None:
    with cluster.connect(options="-c search_path=old") as owner:
        def rows(query: str) -> list[tuple[object, ...]]:
            return owner.execute(query).fetchall()

        assert rows("SELECT t.id::regtype::text, f.id::regproc::text, s.id::regnamespace::text "
                    "FROM names_a_type t, names_a_function f, names_a_schema s") == [("state", "answer", "old")]
        assert rows("SELECT * FROM whole_rows, builds_a_row, domain_arrays") == [("(1,2)", {"a": 1, "b": 2}, 2, [1])]
        assert rows("SELECT a FROM indexed WHERE second_of_indexed(indexed) = 4") == [(3,)]
        assert rows("SELECT a FROM stale WHERE stale IS NOT NULL AND a = 1") == [(1,)]
        for statement, refusal in (("INSERT INTO stale VALUES (1)", psycopg.errors.UniqueViolation),
                                   ("INSERT INTO indexed VALUES (5, 2)", psycopg.errors.UniqueViolation),
                                   ("INSERT INTO checked VALUES (2, 7)", psycopg.errors.CheckViolation)):
            with pytest.raises(refusal):
                owner.execute(statement)
        with owner.transaction(force_rollback=True):
            owner.execute("INSERT INTO generated VALUES (3, 4)")
            assert rows("SELECT g FROM generated ORDER BY x") == [(2,), (4,)]
            assert rows("INSERT INTO defaulted DEFAULT VALUES RETURNING x") == [(2,)]
            assert rows("INSERT INTO null_default (id) VALUES (1) RETURNING n") == [(None,)]
