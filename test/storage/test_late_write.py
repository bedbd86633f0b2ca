"""A direct write in io_uring outlives its process, and must not land on what the next process has confirmed."""
import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, eventually
from harness.marks import needs_root

from .slow_disk import MARK, SlowDisk

KEEPERS = ["storage-0", "storage-1", "storage-2"]
ROWS = 20


def insert_marked_rows(cluster):
    with contextlib.suppress(psycopg.OperationalError):
        cluster.sql(f"INSERT INTO t SELECT -i, '{MARK.decode()}' || md5(i::text) FROM generate_series(1, 200) i")


@needs_root
@pytest.mark.slow
@pytest.mark.skipif(not Path("/dev/fuse").exists(), reason="the slow disk is served through FUSE")
def test_commits_survive_the_slow_writes_of_killed_keepers(tmp_path):
    cluster = Cluster(standbys=0, log_limit="64MiB")
    cluster.directory.rmdir()
    cluster.directory = tmp_path / "root" / "cluster"
    with SlowDisk(tmp_path) as disk, cluster, ThreadPoolExecutor() as background:
        cluster.sql("CREATE TABLE t (id int PRIMARY KEY, memo text)")
        disk.arm()
        unanswered = background.submit(insert_marked_rows, cluster)
        eventually(lambda: disk.slow_writes() >= len(KEEPERS))
        for name in [*KEEPERS, "database-0"]:
            cluster.signal(name, signal.SIGKILL)
        unanswered.result()
        disk.disarm()

        def is_serving():
            return cluster.run("up", "--timeout=10", check=False).returncode == 0 and cluster.nodes("primary")

        if not is_serving():
            disk.finish()
            eventually(is_serving)
        for number in range(1, ROWS + 1):
            cluster.sql(f"INSERT INTO t VALUES ({number}, 'acknowledged')")
        cluster.run("down")
        disk.finish()

        cluster.up()
        assert cluster.sql("SELECT count(*) FROM t WHERE id > 0") == [(ROWS,)]
