"""The primary's own disk holds only temporary files, so commits go on while it hangs.

Once a snapshot is 32 MiB of log old, its history goes to such a file. That can be given up, and then only the old snapshot fails."""
import contextlib
import re
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psycopg
import pytest

from chaos.disks import Volume
from harness import Cluster, eventually, noise
from harness.marks import needs_root

pytestmark = needs_root

LARGE_SORT = "SELECT md5(g::text) FROM generate_series(1, 100000) g ORDER BY 1"


@contextlib.contextmanager
def cluster_on_a_volume(tmp_path):
    with contextlib.closing(Volume(tmp_path / "disk", "1G")) as disk, Cluster() as cluster:
        cluster.run("down")
        for name in "database-0", "database-1":
            shutil.move(cluster.directory / name, disk.data / name)
            (cluster.directory / name).symlink_to(disk.data / name)
        cluster.up()
        yield cluster, disk


@pytest.mark.parametrize("has_report", [False, True], ids=["control", "beside_a_report"])
def test_commits_go_on_while_the_primarys_disk_hangs(tmp_path, has_report):
    with cluster_on_a_volume(tmp_path) as (cluster, disk):
        cluster.sql("CREATE TABLE payment (id int PRIMARY KEY, note text); CREATE TABLE other (id int)")
        report, till = cluster.connect(), cluster.connect()
        if has_report:
            report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM other")

        def pay(number):
            nonlocal till
            try:
                till.execute(f"INSERT INTO payment SELECT g, {noise(3500)} FROM generate_series({number * 4}, {number * 4 + 3}) g")
            except psycopg.OperationalError:  # A failover would be a remedy too.
                till = cluster.connect()
        with ThreadPoolExecutor(1) as pool, disk.hung():
            for number in range(8000):  # Over 110 MB of log, in short transactions
                assert wait([pool.submit(pay, number)], timeout=20).done, (
                    f"commit {number} has had no answer for 20 s. The cluster is {cluster.status()['health']}, in epoch {cluster.status()['epoch']}")


def waits_for_a_frozen_disk(pid):
    return any(re.search("percpu_rwsem|sb_start_write", path.read_text()) for path in Path(f"/proc/{pid}/task").glob("*/wchan"))


def test_a_sort_that_spills_to_a_hung_disk_heeds_its_timeout(tmp_path):
    """On a stalled machine the timeout may come before the first spill. That shows nothing, so the sort is sent again."""
    with cluster_on_a_volume(tmp_path) as (cluster, disk), cluster.connect() as report:
        primary = cluster.primary()["pid"]
        report.execute("SET work_mem = '1MB'; SET statement_timeout = '1s'")
        with ThreadPoolExecutor(1) as pool, disk.hung():
            for _ in range(30):
                sort = pool.submit(report.execute, LARGE_SORT)
                assert wait([sort], timeout=6).done
                if waits_for_a_frozen_disk(primary):
                    return
            pytest.fail("no sort has reached the disk")


@pytest.mark.parametrize("function, reason", [("pg_cancel_backend", "user request"), ("pg_terminate_backend", "administrator command")])
def test_a_statement_that_waits_for_a_hung_disk_can_be_ended_and_gives_up_its_locks(tmp_path, function, reason):
    with cluster_on_a_volume(tmp_path) as (cluster, disk), cluster.connect() as report:
        primary, session = cluster.primary()["pid"], report.info.backend_pid
        report.execute("CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1); SET work_mem = '1MB'")
        report.execute("BEGIN; DELETE FROM account")
        with ThreadPoolExecutor(2) as pool, disk.hung():
            sort = pool.submit(report.execute, LARGE_SORT)
            eventually(lambda: waits_for_a_frozen_disk(primary))
            cluster.sql(f"SELECT {function}({session})")
            assert reason in str(sort.exception(timeout=20))
            assert pool.submit(cluster.sql, "DELETE FROM account RETURNING id").result(timeout=20) == [(1,)]
        assert len(cluster.sql(LARGE_SORT)) == 100_000


def test_the_lead_goes_to_and_fro_while_the_disks_hang_and_a_statement_waits_for_them(tmp_path):
    with cluster_on_a_volume(tmp_path) as (cluster, disk), cluster.connect() as report:
        first = cluster.primary()
        report.execute("SET work_mem = '1MB'")
        with ThreadPoolExecutor(1) as pool, disk.hung():
            pool.submit(report.execute, LARGE_SORT)
            eventually(lambda: waits_for_a_frozen_disk(first["pid"]))
            cluster.run("switchover")
            eventually(lambda: cluster.run("switchover", "--to", first["name"], check=False).returncode == 0)
            assert cluster.primary()["name"] == first["name"]


def test_memory_nodes_join_while_the_roster_cannot_be_saved(tmp_path):
    """The first makes the primary write its roster. It must go on looking at etcd, or it never hears of the second."""
    with cluster_on_a_volume(tmp_path) as (cluster, disk), disk.hung():
        for _ in range(2):
            assert "has joined" in cluster.run("add-memory").stdout
