"""Storage nodes as real processes under kill -9, while clients commit."""
import contextlib
import itertools
import random
import shutil
import signal
from pathlib import Path

import psycopg
import pytest

from harness import Background, eventually, noise

STORAGE = ["storage-0", "storage-1", "storage-2"]


class Clients(Background):
    """Each inserts pairs of rows, a pair in one statement, and remembers which were acknowledged."""

    def __init__(self, cluster):
        super().__init__(self._insert_continually, count=4)
        self._cluster = cluster
        self._numbers = itertools.count()
        self.acknowledged = set()
        self.errors = []

    def __enter__(self):
        self._cluster.sql("CREATE TABLE pairs (number bigint, half int, filler text, PRIMARY KEY (half, number))")
        return super().__enter__()

    def __exit__(self, failure, *_):
        super().__exit__()
        if failure is None:
            halves = [{number for number, in self._cluster.sql("SELECT number FROM pairs WHERE half = %s", [half])}
                      for half in (0, 1)]
            assert halves[0] == halves[1]
            assert self.acknowledged <= halves[0]

    def _insert_continually(self):
        while not self.stopping.is_set():
            try:
                with psycopg.connect(self._cluster.dsn, autocommit=True) as connection:
                    while not self.stopping.is_set():
                        number = next(self._numbers)
                        connection.execute(f"INSERT INTO pairs VALUES (%s, 0, {noise(2000)}), (%s, 1, '')", [number] * 2)
                        self.acknowledged.add(number)
            except psycopg.Error as failure:
                self.errors.append(failure)
                self.stopping.wait(0.1)

    def commit(self, count):
        wanted = len(self.acknowledged) + count
        eventually(lambda: len(self.acknowledged) >= wanted, timeout_s=180)


@pytest.fixture
def cluster(start_cluster):
    # With no memory node and hardly any cache, what is read in the end comes from the storage nodes.
    return start_cluster(memory_nodes=0, standbys=0, local_cache="8MiB", log_limit="64MiB")


def bring_back(cluster):
    cluster.up()
    eventually(lambda: all(node["state"] == "up" for node in cluster.nodes("storage")))


def directory_of(cluster, name):
    return Path(cluster.node(name)["data_dir"])


def copy_while_it_runs(directory, target):
    """The worst kind of old copy: each file is from another moment, and some are missing."""
    with contextlib.suppress(shutil.Error):
        shutil.copytree(directory, target)


def test_clients_do_not_notice_one_node_being_killed_wiped_or_rolled_back(cluster, tmp_path):
    with Clients(cluster) as clients:
        clients.commit(100)
        copy_while_it_runs(directory_of(cluster, STORAGE[2]), tmp_path / "old")
        for name, disk in zip(STORAGE, ["kept", "wiped", "rolled back"]):
            bring_back(cluster)
            directory = directory_of(cluster, name)
            cluster.kill(name)
            if disk != "kept":
                shutil.rmtree(directory)
            if disk == "rolled back":
                shutil.copytree(tmp_path / "old", directory)
            clients.commit(random.randrange(200, 600))
        bring_back(cluster)
        cluster.kill(STORAGE[0])
        clients.commit(100)
        assert clients.errors == []


def test_nothing_is_lost_when_every_process_is_killed_at_once(cluster):
    with Clients(cluster) as clients:
        for _ in range(3):
            clients.commit(random.randrange(100, 500))
            names = STORAGE + [cluster.primary()["name"]]
            for name in names:
                cluster.signal(name, signal.SIGKILL)
            eventually(lambda: all(cluster.node(name)["pid"] is None for name in names))
            bring_back(cluster)
        clients.commit(100)


def test_a_node_that_was_dead_for_longer_than_the_log_is_seeded_again(cluster):
    with Clients(cluster) as clients:
        bring_back(cluster)
        cluster.kill(STORAGE[0])
        cluster.sql("CREATE TABLE ballast (number int PRIMARY KEY, filler text)")
        with cluster.connect() as connection:
            for number in range(100):
                connection.execute("INSERT INTO ballast VALUES (%s, repeat('b', 1000000))", [number])
        log = directory_of(cluster, STORAGE[1]) / "log"
        # A segment may be renamed between the listing and its stat.
        size = eventually(lambda: sum(file.stat().st_size for file in log.glob("*.*")), tolerate=FileNotFoundError)
        assert size <= 64 << 20

        bring_back(cluster)
        cluster.kill(STORAGE[1])
        clients.commit(100)
        assert cluster.sql("SELECT sum(length(filler)) FROM ballast") == [(100_000_000,)]
        assert clients.errors == []
