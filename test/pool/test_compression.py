"""A table of over twice the size of remote memory fits into it, since full memory nodes compress its leaves."""
import pytest

from harness import eventually, load_cold_table

ROWS = 60_000  # Of a kilobyte each.
COUNT_RIGHT_ROWS = "SELECT count(*) FROM cold WHERE filler = CASE WHEN id % 50 = 0 THEN id::text ELSE '' END || repeat('x', 1000)"


@pytest.mark.slow
def test_compressed_leaves_take_changes_and_outlast_a_failover_a_restart_and_a_drain(start_cluster):
    cluster = start_cluster(local_cache="4MiB", remote_memory="24MiB", keep_memory=True)
    load_cold_table(cluster, ROWS)
    cluster.sql("UPDATE cold SET filler = id || filler WHERE id % 50 = 0")

    def is_read_without_storage():
        before = cluster.counters()["storage_reads"]
        assert cluster.sql(COUNT_RIGHT_ROWS) == [(ROWS,)]
        return cluster.counters()["storage_reads"] - before < 100  # Of 3,750 leaves.

    eventually(is_read_without_storage)
    assert cluster.metrics("memory-0")['spillway_memory_pages{form="compressed"}'] > 1000
    for victim in cluster.primary()["name"], "memory-0":
        cluster.kill(victim)
        cluster.up()
        eventually(lambda: cluster.status()["health"] == "healthy")
        eventually(is_read_without_storage)
    cluster.run("add-memory")
    cluster.run("drain-memory", "memory-1")
    eventually(is_read_without_storage)
