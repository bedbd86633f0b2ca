"""A query that fails before it runs is a query too. The answers are those of PostgreSQL 15."""
import contextlib

import psycopg
import pytest


def may_write_after(connection, statement, parameters=None):
    connection.execute("BEGIN READ ONLY; SAVEPOINT a")
    with contextlib.suppress(psycopg.DatabaseError):
        connection.execute(statement, parameters)
    connection.execute("ROLLBACK TO a; RELEASE a")
    try:
        connection.execute("SET TRANSACTION READ WRITE")
    except psycopg.errors.ActiveSqlTransaction:
        return False
    finally:
        connection.execute("ROLLBACK")
    return True


@pytest.mark.parametrize("query, parameters", [
    ("SELECT 1", None), ("SELECT 1 / 0", None), ("SELECT * FROM missing", None), ("EXPLAIN SELECT missing", None),
    ("INSERT INTO note VALUES (1)", None), ("SELECT * FROM note WHERE id = 'x'", None), ("DROP TABLE note", None),
    ("SELECT %s::int", ["x"]), ("SELECT %s::int FROM missing", ["1"])])
def test_read_write_is_refused_after_a_query_in_a_savepoint(connect, query, parameters):
    connection = connect()
    connection.execute("CREATE TABLE IF NOT EXISTS note (id int); SELECT * FROM note WHERE id = '1'")
    for _ in range(2):  # Its plan may be cached the second time.
        assert not may_write_after(connection, query, parameters)


@pytest.mark.parametrize("statement", ["SELEC 1", "SET work_mem = 'x'", "SHOW missing", "FETCH missing", "RELEASE missing"])
def test_but_not_after_any_failure(connect, statement):
    assert may_write_after(connect(), statement)
