"""`status` names a store that cannot write a byte.

Once the log has been freed beyond its checkpoint, its disk has none of the newer commits, and could not get them from the log."""
import contextlib
import shutil
import time

from chaos.disks import Volume
from harness import Cluster, eventually, load_cold_table
from harness.marks import needs_root

from .tools import command_of, start_by_hand, wait_for_health

pytestmark = needs_root


def test_status_names_a_store_whose_disk_is_full(tmp_path):
    with contextlib.closing(Volume(tmp_path / "disk", "128M")) as disk, \
            Cluster(storage_nodes=4, memory_nodes=0, log_limit="64MiB") as cluster:
        command, directory = command_of(cluster, "storage-3"), cluster.directory / "storage-3"
        cluster.kill("storage-3")
        shutil.move(directory, disk.data / "store")
        directory.symlink_to(disk.data / "store")
        start_by_hand(cluster, "storage-3", command)
        eventually(lambda: cluster.metrics("storage-3")["spillway_store_shards"] == 192, tolerate=OSError)
        wait_for_health(cluster)

        disk.fill()
        load_cold_table(cluster, 150_000, is_random=True)
        time.sleep(15)  # For the primary to stop saying that it slows commits.
        store, keeper = cluster.metrics("storage-3"), cluster.metrics("storage-0")
        assert store["spillway_store_flush_failures_total"] > 0
        assert store["spillway_store_checkpoint_lag_bytes"] > keeper["spillway_log_bytes"]
        assert cluster.status()["health"] == "degraded", cluster.run("status").stdout
