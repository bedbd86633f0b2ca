"""A portal takes its table's lock at Bind, so a rollback to a savepoint between that and its first Execute does not release it.
Otherwise others could alter the table, and the portal would read rows of the new layout by its old plan."""
import contextlib

import psycopg

from harness import Cluster
from harness.wire import Wire


def fetch_one(wire):
    return [row for row in wire.execute("p", 1).sync() if isinstance(row, tuple)]


def test_a_portal_does_not_read_by_an_outdated_plan():
    with Cluster() as cluster, contextlib.closing(cluster.connect(sslmode="disable")) as connection:
        cluster.sql("CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL)")
        cluster.sql("INSERT INTO account VALUES (1, 100), (2, 200)")
        wire = Wire(connection)
        wire.query("BEGIN")
        wire.parse("SELECT balance FROM account ORDER BY id FOR UPDATE").bind("p").sync()
        wire.query("SAVEPOINT s")
        assert fetch_one(wire) == [("100",)]
        wire.query("ROLLBACK TO s")

        with contextlib.suppress(psycopg.errors.LockNotAvailable):
            cluster.sql("SET lock_timeout = '2s'; ALTER TABLE account ALTER balance TYPE bigint")
        cluster.sql("UPDATE account SET balance = balance + 1 WHERE id = 2")
        assert fetch_one(wire) in ([("201",)], [])  # The second stands for an error.
