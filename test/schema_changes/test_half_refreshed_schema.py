"""While a REPEATABLE READ transaction hides a new index, its session needs a schema of its own. That was once a copy, which for a wide
table took large blocks. If the heap refused one, the session was left with the new schema under the old version number: its old plans
counted as current, and its new plans never did.

The session here is short of memory because of its prepared statements. How short it has to be depends on the allocator, so
each case tries several amounts."""
import contextlib

import pytest
from psycopg.pq import DiagnosticField


STATEMENTS = {b"begin": b"BEGIN ISOLATION LEVEL REPEATABLE READ", b"read": b"SELECT 1", b"mark": b"SAVEPOINT s",
              b"insert": b"INSERT INTO payment VALUES (2, 'r-2')", b"undo": b"ROLLBACK TO s", b"commit": b"COMMIT"}


def state_of(result):
    return result.error_field(DiagnosticField.SQLSTATE)


def run(connection, *names):
    return [state_of(connection.exec_prepared(name, [])) for name in names]


@contextlib.contextmanager
def transaction_older_than_an_index(cluster, spare_statements):
    """Its connection has room for so many more prepared statements."""
    cluster.sql("DROP TABLE IF EXISTS payment")
    cluster.sql(f"CREATE TABLE payment (id int PRIMARY KEY, reference text, {', '.join(f'c{i} int' for i in range(1000))})")
    with contextlib.closing(cluster.connect()) as session:
        connection = session.pgconn
        connection.exec_(b"SET statement_timeout = '10s'")
        for name, text in STATEMENTS.items():
            assert state_of(connection.prepare(name, text)) is None
        for count in range(9000):
            if state_of(connection.prepare(b"ballast_%d" % count, b"SELECT '%d%s'" % (count, b"x" * 20_000))):
                break
        for count in range(spare_statements):
            connection.exec_(b"DEALLOCATE ballast_%d" % count)
        run(connection, b"begin", b"read", b"mark")
        cluster.sql("CREATE UNIQUE INDEX ON payment (reference)")
        yield connection


@pytest.mark.parametrize("amounts", [pytest.param([500], id="control"), pytest.param(range(6), id="short_of_memory")])
def test_the_unique_index_has_every_row(cluster, amounts):
    """The client tries its INSERT again after 53200. That must not run by the old plan, which lacks the index."""
    for spare_statements in amounts:
        with transaction_older_than_an_index(cluster, spare_statements) as connection:
            states = run(connection, b"insert", b"undo", b"insert", b"commit")
        cluster.sql("INSERT INTO payment VALUES (3, 'r-2') ON CONFLICT DO NOTHING")
        by_table = cluster.sql("SELECT id FROM payment WHERE reference || '' = 'r-2'")
        by_index = cluster.sql("SELECT id FROM payment WHERE reference = 'r-2'")
        assert by_table == by_index, states


def test_the_transaction_can_be_rolled_back(cluster):
    """Also by a ROLLBACK that has yet to be planned."""
    for spare_statements in range(6):
        with transaction_older_than_an_index(cluster, spare_statements) as connection:
            run(connection, b"insert")
            assert state_of(connection.exec_(b"ROLLBACK")) is None
