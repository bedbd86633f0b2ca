"""If the primary's own disk hangs while any snapshot is open, every commit stops, and no standby takes over.

That disk holds only temporary files. But once a snapshot is 32 MiB of log old, SpilledHistory writes the log to one of them
while it holds `saving_`, and from 80 MiB on each commit waits for that mutex (SpilledHistory::keep_up). The wait has no deadline,
and pg_terminate_backend does not end it. The lease is still renewed, so there is no failover, and `status` says Healthy. The history
could be given up, as it is when the disk is full: then only the old snapshot fails, with 72000."""
import contextlib
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from chaos.disks import Volume
from harness import Cluster
from harness.marks import known_bug, needs_root

pytestmark = needs_root


@contextlib.contextmanager
def frozen(disk):
    subprocess.run(["fsfreeze", "--freeze", disk.root], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk.root], check=True)


@pytest.mark.parametrize("has_report", [False, True], ids=["control", "beside_a_report"])
@known_bug("promises 2", case="beside_a_report")
def test_commits_go_on_while_the_primarys_disk_hangs(tmp_path, has_report):
    with contextlib.closing(Volume(tmp_path / "disk", "1G")) as disk, Cluster() as cluster:
        cluster.run("down")
        for name in "database-0", "database-1":
            shutil.move(cluster.directory / name, disk.data / name)
            (cluster.directory / name).symlink_to(disk.data / name)
        cluster.up()
        cluster.sql("CREATE TABLE payment (id int PRIMARY KEY, note text); CREATE TABLE other (id int)")
        report, till = cluster.connect(), cluster.connect()
        if has_report:
            report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM other")

        def pay(number):
            nonlocal till
            try:
                till.execute(f"INSERT INTO payment SELECT g, repeat('x', 3500) FROM generate_series({number * 4}, {number * 4 + 3}) g")
            except psycopg.OperationalError:  # A failover would be a remedy too.
                till = cluster.connect()
        with ThreadPoolExecutor(1) as pool, frozen(disk):
            for number in range(8000):  # Over 110 MB of log, in short transactions
                assert wait([pool.submit(pay, number)], timeout=20).done, (
                    f"commit {number} has had no answer for 20 s. The cluster is {cluster.status()['health']}, in epoch {cluster.status()['epoch']}")
