"""Copies of shards are made although another node is dead or cannot write (O1, H6)."""
import signal
import subprocess

from harness import SPILLWAY, eventually, load_cold_table

from .tools import wait_for_health

# A store counts as lost after 60 s.
PATIENCE_S = 80


def test_the_first_store_joins_although_a_keeper_died_before_this_primary_came(start_cluster):
    cluster = start_cluster(standbys=1)
    cluster.kill("storage-2")
    cluster.run("switchover")
    subprocess.run([SPILLWAY, "add-storage", "--dir", cluster.directory], check=True, timeout=PATIENCE_S)


def test_a_lost_store_is_replaced_although_another_cannot_write(start_cluster):
    def outstanding_copies():
        metrics = cluster.metrics(cluster.primary()["name"])
        return metrics["spillway_shard_copies_absent"] + metrics["spillway_shard_copies_moving"]

    cluster = start_cluster(storage_nodes=6, memory_nodes=0)
    eventually(lambda: max(cluster.metrics(f"storage-{n}")["spillway_store_shards"] for n in range(6)) <= 129)
    wait_for_health(cluster)
    cluster.signal("storage-5", signal.SIGUSR1)
    load_cold_table(cluster, 180_000)  # So that every store has something to flush.
    cluster.kill("storage-3")
    eventually(outstanding_copies)
    try:
        eventually(lambda: outstanding_copies() == 0, timeout_s=PATIENCE_S)
    finally:
        print(cluster.run("status").stdout)
