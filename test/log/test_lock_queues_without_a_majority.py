"""Whoever queues for a lock hears of an outage in time, though the holder is idle and never meets it (W5)."""
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from harness import eventually

# What the holder has run, and what waits for that.
CONFLICTS = {
    "UPDATE account SET balance = 1 WHERE id = 1": "UPDATE account SET balance = 2 WHERE id = 1",
    "SELECT FROM account WHERE id = 2 FOR SHARE": "DELETE FROM account WHERE id = 2",
    "INSERT INTO account VALUES (3, 0)": "BEGIN; INSERT INTO account VALUES (3, 0)",
    "LOCK TABLE rate": "SELECT * FROM rate",
    "SELECT * FROM note": "DROP TABLE note",
    "SELECT pg_advisory_lock(1)": "SELECT pg_advisory_lock(1)",
}


def test_each_kind_of_wait_behind_an_idle_transaction_gets_class_53(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0), (2, 0);"
                "CREATE TABLE rate (id int); CREATE TABLE note (id int)")

    def refusal_of(statement):
        with closing(cluster.connect()) as waiter:
            waiter.execute("SET statement_timeout = '30s'")  # Only so that the test ends.
            with pytest.raises(psycopg.Error) as refusal:
                waiter.execute(statement)
            return refusal.value

    with closing(cluster.connect()) as holder, ThreadPoolExecutor(len(CONFLICTS)) as pool:
        holder.execute("BEGIN;" + ";".join(CONFLICTS))
        refusals = pool.map(refusal_of, CONFLICTS.values())
        eventually(lambda: cluster.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'") == [(len(CONFLICTS),)])
        cluster.kill("storage-0")
        cluster.kill("storage-1")
        began = time.monotonic()
        for refusal in refusals:
            assert refusal.sqlstate.startswith("53") and "storage" in str(refusal), refusal
        waited_s = time.monotonic() - began
    print(f"the last was refused after {waited_s:.1f} s")
    assert waited_s < 10  # Twice the promise, for a busy machine.
