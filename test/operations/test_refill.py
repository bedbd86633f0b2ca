"""Pages go straight to the memory nodes, and leave them when they are freed. Real processes, with each role's own key."""
import random
import signal

import pytest

from harness import Background, eventually, load_cold_table
from harness.marks import known_bug

ROWS = 40_000  # Of a kilobyte each.
PAGE_BYTES = 16384


class RandomUpdates(Background):
    def __init__(self, cluster):
        super().__init__(self._update, count=4)
        self._cluster = cluster

    def _update(self):
        with self._cluster.connect() as connection:
            while not self.stopping.is_set():
                connection.execute("UPDATE cold SET filler = repeat(%s, 1000) WHERE id = %s",
                                   (random.choice("abc"), random.randrange(ROWS)))


def total(cluster, role, metric):
    return sum(cluster.metrics(node["name"])[f"spillway_{metric}"] for node in cluster.nodes(role))


def wait_until_healthy(cluster):
    eventually(lambda: cluster.status()["health"] == "healthy")


def load_and_settle(cluster):
    """A COPY stages its rows in pages of their own, which are freed a moment after it has committed. Until then the nodes
    hold up to twice the table, and nobody would refill that half. What they hold says nothing while they lag behind."""
    load_cold_table(cluster, ROWS, is_random=True)
    table_bytes = ROWS * 1024 + 30 * PAGE_BYTES
    eventually(lambda: cluster.counters()["data_bytes"] < table_bytes)
    wait_until_healthy(cluster)
    eventually(lambda: total(cluster, "memory", "memory_held_bytes") < table_bytes)


def restart_memory_nodes(cluster):
    for node in cluster.nodes("memory"):
        cluster.kill(node["name"])
    cluster.up()


def test_adding_and_draining_return_under_load_when_the_data_exceeds_the_remote_memory(start_cluster):
    cluster = start_cluster(memory_nodes=2, local_cache="4MiB", remote_memory="16MiB")
    load_cold_table(cluster, ROWS, is_random=True)
    with RandomUpdates(cluster):
        wait_until_healthy(cluster)
        assert "memory-2 has joined" in cluster.run("add-memory").stdout
        assert total(cluster, "memory", "memory_pages_transferred_total") > 0
        cluster.run("drain-memory", "memory-0")
        wait_until_healthy(cluster)
        restart_memory_nodes(cluster)
        wait_until_healthy(cluster)
    assert cluster.sql("SELECT count(*) FROM cold") == [(ROWS,)]


def test_the_cluster_is_healthy_only_once_the_stores_have_refilled_the_memory_nodes(start_cluster):
    cluster = start_cluster(memory_nodes=2, local_cache="16MiB")
    load_and_settle(cluster)
    pages = ROWS * 1000 // PAGE_BYTES
    stores = [node["name"] for node in cluster.nodes("storage")]

    for node in cluster.nodes("memory"):
        cluster.kill(node["name"])
    cluster.kill(cluster.primary()["name"])
    cluster.up()
    wait_until_healthy(cluster)

    assert total(cluster, "memory", "memory_held_bytes") >= pages * PAGE_BYTES
    sent = [cluster.metrics(name)["spillway_store_pages_transferred_total"] for name in stores]
    assert min(sent) > 0 and sum(sent) > 0.9 * pages
    assert cluster.metrics(cluster.primary()["name"])["spillway_page_client_reads_total"] < 0.1 * pages


def test_status_counts_the_pages_that_a_stalled_refill_has_left(start_cluster):
    cluster = start_cluster(memory_nodes=2, local_cache="4MiB")
    load_and_settle(cluster)
    lost = cluster.node("memory-0")["held_bytes"] // PAGE_BYTES
    stores = [node["name"] for node in cluster.nodes("storage")]
    try:
        for name in stores:
            cluster.signal(name, signal.SIGSTOP)
        cluster.signal("memory-0", signal.SIGKILL)
        eventually(lambda: 0.9 * lost < cluster.counters()["pages_to_refill"] <= lost)
        assert cluster.counters()["refill_seconds_left"] > 0
        assert "pages have yet to reach their memory nodes, which will take about" in cluster.run("status", check=False).stdout
    finally:
        for name in stores:
            cluster.signal(name, signal.SIGCONT)
    cluster.up()
    wait_until_healthy(cluster)


@pytest.mark.parametrize("statement", ["DROP TABLE cold", "TRUNCATE cold", "DROP INDEX by_filler"])
def test_freed_pages_leave_the_memory_nodes_and_not_even_a_new_primary_refills_them(start_cluster, statement):
    cluster = start_cluster(memory_nodes=1, local_cache="4MiB")
    rows = ROWS // 2
    load_cold_table(cluster, rows)
    kept_bytes = 0
    if "INDEX" in statement:
        kept_bytes = 1.1 * rows * 1024
        cluster.sql("CREATE INDEX by_filler ON cold (filler)")
    before = eventually(lambda: (node := cluster.node("memory-0"))["held_bytes"] > 0.9 * kept_bytes + rows * 1000 and node)

    cluster.sql(statement)

    allowed_bytes = kept_bytes + 30 * PAGE_BYTES
    eventually(lambda: cluster.node("memory-0")["held_bytes"] < allowed_bytes)
    eventually(lambda: cluster.node("memory-0")["resident_bytes"] < before["resident_bytes"] - 0.8 * rows * 1000)
    cluster.kill(cluster.primary()["name"])
    restart_memory_nodes(cluster)
    wait_until_healthy(cluster)
    assert total(cluster, "storage", "store_pages_transferred_total") * PAGE_BYTES < allowed_bytes
    assert cluster.metrics(cluster.primary()["name"])["spillway_remote_copies_lost_total"] < 30


@pytest.mark.slow
@pytest.mark.timing
@pytest.mark.parametrize("remote_memory", ["256MiB", "36MiB"], ids=["roomy", "full"])
def test_a_memory_node_that_is_told_to_stop_under_load_does_not_linger(start_cluster, remote_memory):
    cluster = start_cluster(memory_nodes=3, local_cache="4MiB", remote_memory=remote_memory)
    load_and_settle(cluster)
    draws = random.Random(1)

    def read_some_rows():
        first = draws.randrange(ROWS)
        cluster.sql("SELECT max(filler) FROM cold WHERE id BETWEEN %s AND %s + 50", (first, first))

    for _ in range(200):
        read_some_rows()
    cluster.signal("memory-0", signal.SIGTERM)
    eventually(lambda: read_some_rows() or cluster.node("memory-0")["pid"] is None, timeout_s=15)
