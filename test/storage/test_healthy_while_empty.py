"""`status` says Healthy just after a store has started on an empty disk, so replacing disks one at a time can lose the database.

The operator does as the documents say: he stops one node, starts it on an empty disk, and waits for Healthy before the next.
A store works out what it lacks only every 250 ms. Its first figures are from before it has looked at the log, and say that nothing
is missing. By then it has told systemd or `up` that it is ready. So a script that asks at once is told Healthy while the copy has
hardly begun, and goes on to wipe the second and the third holder of the same pages."""
import time

import psycopg
import pytest

from harness import eventually, load_cold_table
from harness.marks import known_bug

from .tools import wait_for_checkpoint, wait_for_health

KEEPERS = ["storage-0", "storage-1", "storage-2"]
STORES = ["storage-3", "storage-4", "storage-5"]
ROWS = 250_000


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(storage_nodes=6, memory_nodes=0, local_cache="4MiB", log_limit="64MiB")
    eventually(lambda: all(cluster.metrics(name)["spillway_store_shards"] for name in STORES))
    wait_for_health(cluster)
    for name in KEEPERS:  # They keep only the log, so that each of the others holds every page.
        cluster.run("drain-storage", name)
    load_cold_table(cluster, ROWS)
    wait_for_checkpoint(cluster, STORES)
    wait_for_health(cluster)
    return cluster


def replace_disk(cluster, name):
    cluster.kill(name)
    (cluster.directory / name).rename(cluster.directory / f"{name}.old")  # Deleting it would take a moment.
    cluster.up()


@known_bug("store 1", strict=False)
def test_healthy_means_that_a_wiped_store_has_its_pages_again(cluster):
    held = cluster.metrics("storage-5")["spillway_store_pages"] * 15_000  # The bytes in a full page, and a little less.
    replace_disk(cluster, "storage-5")
    wait_for_health(cluster)
    assert cluster.metrics("storage-5")["spillway_store_copied_bytes_total"] >= held


@pytest.mark.parametrize("delay_s", [pytest.param(1, id="control"), pytest.param(0, id="at-once")])
@known_bug("store 1", case="at-once", strict=False)
def test_all_disks_can_be_replaced_one_at_a_time(cluster, delay_s):
    """It loses pages only if the second Healthy comes within 250 ms of the first start, so a busy machine may pass it."""
    for name in STORES:
        time.sleep(delay_s)
        wait_for_health(cluster)
        replace_disk(cluster, name)
    assert eventually(lambda: cluster.sql("SELECT count(*) FROM cold"), timeout_s=20, tolerate=psycopg.Error) == [(ROWS,)]
