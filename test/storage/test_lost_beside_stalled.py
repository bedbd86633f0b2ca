"""One store cannot write, and then another dies. The dead one must be replaced, although the log has filled meanwhile.

A store whose disk is full or hangs goes on reporting, so it is never "lost". When a second holder of one of its shards
dies, the checkpoint stands. In the control, both are dead."""
import itertools
import re
import signal

import psycopg
import pytest

from harness import eventually, load_cold_table, noise

from .tools import wait_for_health

PAUSE_FLUSHER = signal.SIGUSR1  # "As a stalled disk would", says docs/guide/operating.md.


def insert(cluster, id, size):
    return cluster.sql(f"INSERT INTO entry VALUES (%s, {noise(size)}) RETURNING id", (id,))


def fill_the_log(cluster, ids):
    """With changes to every extent. The last commits are small, as payments are, and leave no room."""
    for size in 100_000, 100:
        with pytest.raises(psycopg.errors.InsufficientResources):
            for _ in range(3000):
                insert(cluster, next(ids), size)
                cluster.sql("UPDATE cold SET filler = %s WHERE id IN (1, 30001, 60001, 90001, 120001, 149999)", (str(next(ids)),))


def shards_on(cluster, name):
    """As bits, or None until its manifest is up to date. They come just before the placement (manifest.cc)."""
    manifests = b"".join(path.read_bytes() for path in (cluster.directory / name).glob("pages/manifest-*"))
    edits = re.findall(rb"(?s)(.{32}).{4}\x02\0\0\0\xff{4}(.{8})", manifests)
    _, shards = max((int.from_bytes(version, "little"), int.from_bytes(bits, "little")) for bits, version in edits)
    return shards if shards.bit_count() == cluster.metrics(name)["spillway_store_shards"] else None


def two_holders_of_a_shard(cluster):
    """Neither keeps the log. Which two share shards depends on the order of the first moves, but each of the three has half."""
    held = {name: eventually(lambda: shards_on(cluster, name)) for name in ("storage-3", "storage-4", "storage-5")}
    return max((one, other) for one, other in itertools.combinations(held, 2) if held[one] & held[other])


@pytest.mark.parametrize("fault", [pytest.param(signal.SIGKILL, id="control"), pytest.param(PAUSE_FLUSHER, id="stalled")])
def test_a_lost_store_is_replaced_although_the_log_is_full(start_cluster, fault):
    cluster = start_cluster(storage_nodes=6, memory_nodes=0, log_limit="64MiB")
    eventually(lambda: max(cluster.metrics(f"storage-{n}")["spillway_store_shards"] for n in range(6)) <= 129)
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text)")
    load_cold_table(cluster, 150_000)
    wait_for_health(cluster)

    faulty, dead = two_holders_of_a_shard(cluster)
    cluster.signal(faulty, fault)
    cluster.kill(dead)
    ids = itertools.count()
    fill_the_log(cluster, ids)

    # The dead store is lost after 60 s.
    eventually(lambda: all(insert(cluster, next(ids), 100_000) for _ in range(20)), timeout_s=90, tolerate=psycopg.Error)
