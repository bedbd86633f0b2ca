"""R14: `status` does not say Healthy while a node is cut off, or the log is full."""
import signal
import time

import psycopg
import pytest

from harness import eventually
from harness.marks import needs_root
from harness.rig import Rig, private_network

PRIMARY, STANDBY, KEEPERS, STORES = 11, 12, (1, 2, 3), (4, 5, 6)


@needs_root
def test_not_while_the_primary_is_cut_off_from_every_page_store():
    """The keepers still hear those stores, but every read that misses the cache fails."""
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


def test_not_while_the_log_is_full(start_cluster):
    """Not even under a new primary, which has refused no commit yet."""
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
