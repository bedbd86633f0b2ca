"""57P01 means that nothing was committed, so a commit that has happened must be acknowledged before it."""
import select
import time

import pytest

ROWS = 400_000


def first_result(connection):
    """psycopg would hide it behind the end of the connection."""
    while connection.pgconn.is_busy():
        assert select.select([connection.pgconn.socket], [], [], 120)[0]
        connection.pgconn.consume_input()
    return connection.pgconn.get_result()


@pytest.mark.parametrize("commit", ["COMMIT", "COMMIT AND CHAIN"])
def test_a_session_that_is_ended_amid_its_commit_is_told_of_that(cluster, commit):
    """The rows of a large transaction can be seen while its COMMIT still waits for the fold."""
    with cluster.connect() as administrator, cluster.connect() as batch:
        administrator.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (0, '')")
        batch.execute(f"BEGIN; INSERT INTO t SELECT n, repeat('x', 100) FROM generate_series(1, {ROWS}) n")
        deadline = time.monotonic() + 120
        batch.pgconn.send_query(commit.encode())
        while not administrator.execute("SELECT 1 FROM t WHERE id = 1").fetchall():
            assert time.monotonic() < deadline
        administrator.execute("SELECT pg_terminate_backend(%s)", [batch.info.backend_pid])
        answer = first_result(batch)
        batch.close()
        assert answer.command_status == b"COMMIT", answer.error_message
