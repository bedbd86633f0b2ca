"""`status` says Healthy although it must not (R14 in docs/promises.md: "while a node is ... cut off, [or] the log is full")."""
import signal
import time

import psycopg
import pytest

from harness import eventually
from harness.marks import known_bug, needs_root
from harness.rig import Rig, private_network

PRIMARY, STANDBY, KEEPERS, STORES = 11, 12, (1, 2, 3), (4, 5, 6)


@needs_root
@known_bug("log 11")
def test_not_while_the_primary_is_cut_off_from_every_page_store():
    """All that the primary knows of a store's health is what the keepers tell it. Here every read that misses the cache fails, for as long
    as the cut lasts. Nothing is logged, the standby (which reaches everything) stays a standby, and the verdict is Healthy."""
    with private_network(), Rig() as rig:
        rig.add_keepers(KEEPERS, "--log-limit", "256MiB")
        for number in STORES:
            rig.add_storage(number, "--keepers", ",".join(map(rig.address, KEEPERS)))
        rig.add_database(PRIMARY)
        rig.sql_somewhere([PRIMARY], "CREATE TABLE t (id int PRIMARY KEY, memo text);"
                                     "INSERT INTO t SELECT id, repeat('x', 1000) FROM generate_series(1, 30000) id")
        rig.add_database(STANDBY)
        rig.wait_until_healthy(8)
        for number in KEEPERS:
            eventually(lambda: rig.run("drain-storage", f"storage-127.0.1.{number}", check=False).returncode == 0)
        rig.wait_until_healthy(8)
        assert rig.sql(PRIMARY, "SELECT sum(length(memo)) FROM t") == [(30_000_000,)]

        rig.cut(*((PRIMARY, store) for store in STORES))
        for _ in range(4):
            try:
                rig.sql_somewhere([PRIMARY, STANDBY], "SELECT sum(length(memo)) FROM t", timeout_s=1)
                return  # A failover would be a remedy too.
            except AssertionError as failure:
                print(failure)
        print(rig.run("status").stdout)
        assert rig.status()["health"] != "healthy"


@known_bug("log 11")
def test_not_while_the_log_is_full(start_cluster):
    """The primary knows that the log is full only from having refused a commit. A new one has not, so it says Healthy until a client
    has been turned away. The same happens when a keeper restarts, since that moves the limit."""
    cluster = start_cluster(memory_nodes=0, log_limit="16MiB")
    cluster.sql("CREATE TABLE t (memo text)")
    for number in range(3):
        cluster.signal(f"storage-{number}", signal.SIGUSR1)
    with cluster.connect() as connection:
        for rows in 100, 1:
            with pytest.raises(psycopg.errors.InsufficientResources):
                for _ in range(1000):
                    connection.execute(f"INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, {rows})")
    assert cluster.status()["health"] == "degraded"
    cluster.run("switchover")
    time.sleep(10)
    verdict = cluster.status()["health"]
    with pytest.raises(psycopg.errors.InsufficientResources):
        cluster.sql("INSERT INTO t VALUES (repeat('x', 1000))")
    assert verdict != "healthy"
