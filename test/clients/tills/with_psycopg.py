"""The argument names the way in which it pays."""
import contextlib
import sys

import psycopg

INSERT = "INSERT INTO leg VALUES (%s, %s) RETURNING number"
connection = psycopg.connect(autocommit=True, prepare_threshold=0)
connection.prepared_max = 1  # So it sends DEALLOCATE by itself.


def nested_blocks(payment):
    with connection.transaction():
        connection.execute(INSERT, [payment, 1])
        with connection.transaction():
            connection.execute("INSERT INTO leg VALUES (%s, 2)", [payment])
        with contextlib.suppress(psycopg.errors.UniqueViolation), connection.transaction():
            connection.execute(INSERT, [payment, 1])
        connection.execute(INSERT, [payment, 3])


def pipeline(payment):
    with connection.pipeline():
        assert connection.execute(INSERT, [payment, 1]).fetchall() == [(1,)]
        connection.execute(INSERT, [payment, 2])
        assert connection.execute(INSERT, [payment, 3]).fetchall() == [(3,)]


def block_in_pipeline(payment):
    with connection.pipeline(), connection.transaction():
        connection.cursor().executemany(INSERT, [[payment, 1], [payment, 2]])
        assert connection.execute(INSERT, [payment, 3]).fetchall() == [(3,)]


print("ready", flush=True)
for line in sys.stdin:
    try:
        globals()[sys.argv[1]](int(line))
        print("committed 1 2 3", flush=True)
    except psycopg.Error as error:
        print("failed", error.sqlstate, flush=True)
