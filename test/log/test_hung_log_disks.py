"""While the keepers' disks do not finish their writes, a read that misses still gets an answer or an error.

The keepers go on answering, so the lease stays valid, but nothing becomes durable. The pages that commits have changed cannot
be evicted. Once they fill the cache, a miss polls for a frame (Evictor::poll_for_frame), and used to give up only if the lease
had run out. The control has the keepers frozen instead."""
import contextlib
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from chaos.disks import Volume
from harness import Cluster
from harness.marks import needs_root

pytestmark = needs_root
KEEPERS, ROWS, WRITERS = ["storage-0", "storage-1", "storage-2"], 20_000, 40


@contextlib.contextmanager
def hung_disks(_, disk):
    subprocess.run(["fsfreeze", "--freeze", disk.data.parent], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk.data.parent], check=True)


@contextlib.contextmanager
def frozen_keepers(cluster, _):
    for name in KEEPERS:
        cluster.signal(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in KEEPERS:
            cluster.signal(name, signal.SIGCONT)


def attempt(connection, sql):
    with contextlib.suppress(psycopg.Error):
        connection.execute(sql)


@pytest.mark.parametrize("fault", [frozen_keepers, hung_disks])
def test_a_read_ends_although_nothing_becomes_durable(tmp_path, fault):
    with contextlib.closing(Volume(tmp_path / "disk", "1G")) as disk, Cluster(local_cache="2MiB", log_limit="64MiB", standbys=0) as cluster:
        cluster.run("down")
        for name in KEEPERS:
            shutil.move(cluster.directory / name, disk.data / name)
            (cluster.directory / name).symlink_to(disk.data / name)
        cluster.up()
        cluster.sql(f"CREATE TABLE wallet (id int PRIMARY KEY, balance int, pad text);"
                    f"INSERT INTO wallet SELECT g, 0, repeat('x', 1000) FROM generate_series(1, {ROWS}) g")
        reader, *writers = (cluster.connect() for _ in range(WRITERS + 1))
        with ThreadPoolExecutor(WRITERS + 1) as pool, fault(cluster, disk):
            for number, writer in enumerate(writers):  # Each changes five leaves.
                ids = ", ".join(str(number * 250 + leaf * 50 + 1) for leaf in range(5))
                pool.submit(attempt, writer, f"UPDATE wallet SET balance = 1 WHERE id IN ({ids})")
            time.sleep(2)
            read = pool.submit(attempt, reader, f"SELECT sum(balance) FROM wallet WHERE id > {ROWS - 3000}")
            assert wait([read], timeout=20).done, "no answer and no error for 20 s"
