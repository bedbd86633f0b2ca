"""Disks can be replaced one at a time by a script that waits for Healthy, however soon it asks.

These depend on timing. src/storage/store/health_test.cc shows the same at every millisecond of a simulation."""
import time

import psycopg
import pytest

from harness import eventually, load_cold_table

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


def test_healthy_means_that_a_wiped_store_has_its_pages_again(cluster):
    held = cluster.metrics("storage-5")["spillway_store_pages"] * 15_000  # The bytes in a full page, and a little less.
    replace_disk(cluster, "storage-5")
    wait_for_health(cluster)
    assert cluster.metrics("storage-5")["spillway_store_copied_bytes_total"] >= held


@pytest.mark.parametrize("delay_s", [pytest.param(1, id="control"), pytest.param(0, id="at-once")])
def test_all_disks_can_be_replaced_one_at_a_time(cluster, delay_s):
    for name in STORES:
        time.sleep(delay_s)
        wait_for_health(cluster)
        replace_disk(cluster, name)
    assert eventually(lambda: cluster.sql("SELECT count(*) FROM cold"), timeout_s=20, tolerate=psycopg.Error) == [(ROWS,)]
