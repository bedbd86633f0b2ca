"""The three failures of a cache of dirty pages that bite at scale, on real processes."""
import signal
import threading
import time

import pytest

from harness import eventually

ROWS = 60_000  # About 1,700 pages, for a cache of 256.
ROWS_PER_UPDATE = 500


class Accounts:
    """A table in which every row changes in every round, so any old page shows in the sum."""

    def __init__(self, cluster):
        self.cluster, self.rounds = cluster, 0
        cluster.sql("CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL, profile text NOT NULL)")
        with cluster.connect() as connection, connection.cursor().copy("COPY account FROM STDIN") as copy:
            for row in range(ROWS):
                copy.write_row((row, 0, "a" * 400))

    def change_all(self, also=""):
        self.rounds += 1
        with self.cluster.connect() as connection:
            for first in range(0, ROWS, ROWS_PER_UPDATE):
                connection.execute(f"UPDATE account SET balance = balance + 1 {also} WHERE id >= %s AND id < %s",
                                   (first, first + ROWS_PER_UPDATE))

    def check(self):
        with self.cluster.connect() as connection:
            for row in range(0, ROWS, 97):  # Point reads fetch slices; the scan fetches whole pages.
                found = connection.execute("SELECT balance FROM account WHERE id = %s", (row,)).fetchone()
                assert found == (self.rounds,)
            totals = connection.execute("SELECT count(*), min(balance), max(balance) FROM account").fetchone()
        assert totals == (ROWS, self.rounds, self.rounds)

    def is_served_by_memory_nodes(self):
        before = self.cluster.counters()
        self.check()
        after = self.cluster.counters()
        remote, storage = (after[name] - before[name] for name in ("remote_reads", "storage_reads"))
        return remote > 0.95 * (remote + storage)


@pytest.fixture
def accounts(start_cluster):
    return Accounts(start_cluster(memory_nodes=3, local_cache="4MiB", log_limit="128MiB"))


def signal_all(cluster, role, number):
    for node in cluster.nodes(role):
        cluster.signal(node["name"], number)


def test_a_memory_node_dies_with_pages_newer_than_any_durable_image(accounts):
    cluster = accounts.cluster
    signal_all(cluster, "storage", signal.SIGUSR1)  # The flushers pause, so the changes stay redo.
    accounts.change_all()
    primary = cluster.primary()["name"]

    cluster.kill("memory-1")
    accounts.check()

    rebuilt = cluster.counters()["storage_reads"] + cluster.metrics(primary)["spillway_refilled_pages_total"]
    assert rebuilt > 200
    eventually(accounts.is_served_by_memory_nodes)


def test_a_memory_node_freezes_for_20_seconds_and_returns_with_old_copies(accounts):
    cluster = accounts.cluster
    primary = cluster.primary()["name"]
    cluster.signal("memory-1", signal.SIGSTOP)
    thaw_at = time.monotonic() + 20
    try:
        accounts.change_all()
        accounts.check()
        time.sleep(max(0, thaw_at - time.monotonic()))
        # This primary knows that the copies are old. Its successor has only their versions to go by.
        cluster.signal(primary, signal.SIGKILL)
    finally:
        cluster.signal("memory-1", signal.SIGCONT)

    accounts.check()
    assert cluster.counters()["remote_copies_rejected"] > 0
    eventually(accounts.is_served_by_memory_nodes)


def test_the_checkpoint_advances_through_an_eviction_storm_with_slow_memory_nodes(accounts):
    cluster = accounts.cluster
    done = threading.Event()

    def slow_down():
        while not done.is_set():
            for number, seconds in (signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.01):
                for name in "memory-0", "memory-1":
                    cluster.signal(name, number)
                time.sleep(seconds)

    slower = threading.Thread(target=slow_down)
    slower.start()
    try:
        # Each round logs 50 MB. So these cannot all commit unless the checkpoint frees log.
        for letter in "bcdefg":
            accounts.change_all(also=f", profile = repeat('{letter}', 400)")
    finally:
        done.set()
        slower.join()

    counters = cluster.counters()
    assert counters["evictions"] > 8000
    assert counters["log_bytes"] <= 128 << 20
    accounts.check()
