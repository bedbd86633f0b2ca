"""A backup server whose disk hangs is passed over. Nor is a directory on the machine itself waited for without a limit."""
import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from chaos.disks import Volume
from harness import SPILLWAY, Cluster, eventually, run_spillway
from harness.marks import needs_root
from storage.tools import command_of, start_by_hand

from .tools import is_archived, let_the_archive_catch_up, restore_and_ask

pytestmark = needs_root
KEEPERS = ["storage-0", "storage-1", "storage-2"]


@pytest.fixture
def disk(tmp_path):
    with contextlib.closing(Volume(tmp_path / "disk", "256M")) as volume:
        yield volume


def state_of(thread):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return (thread / "stat").read_text().rpartition(")")[2].split()[0]


def test_a_backup_to_a_hung_disk_gives_up(disk):
    """A server gets 10 s for a write."""
    with Cluster(memory_nodes=0, standbys=0) as cluster, contextlib.ExitStack() as after_the_thaw, disk.hung():
        backup = after_the_thaw.enter_context(subprocess.Popen([SPILLWAY, "backup", "--dir", cluster.directory, "--to", disk.data / "backup"]))
        assert backup.wait(timeout=20) != 0


def test_a_keeper_starts_while_the_disk_of_its_archive_hangs(disk):
    with Cluster(memory_nodes=0, standbys=0, archive=disk.data / "archive") as cluster:
        command = command_of(cluster, "storage-0")
        cluster.kill("storage-0")
        with disk.hung():
            start_by_hand(cluster, "storage-0", command)
            eventually(lambda: cluster.node("storage-0")["state"] == "up", timeout_s=20)


def test_a_node_whose_start_waits_for_a_hung_disk_stops_when_it_is_told_to(disk):
    """The kernel keeps the thread that waits, so the process cannot be reaped. But all the others end."""
    with Cluster(memory_nodes=0, standbys=0) as cluster:
        command = [*command_of(cluster, "storage-0"), "--dir", disk.data / "new"]
        cluster.kill("storage-0")
        with contextlib.ExitStack() as after_the_thaw, disk.hung():
            node = after_the_thaw.enter_context(subprocess.Popen(command))
            after_the_thaw.callback(node.kill)
            eventually(lambda: is_waiting_for_a_disk(node.pid))
            node.terminate()
            eventually(lambda: state_of(Path(f"/proc/{node.pid}")) == "Z", timeout_s=60)


def is_waiting_for_a_disk(pid):
    return any(state_of(thread) == "D" for thread in Path(f"/proc/{pid}/task").iterdir())


def make_idle(cluster, archive):
    """A primary writes the time by itself. Its last tick may be held by a keeper, but not yet applied or known to be durable."""
    def has_archived_all(keeper):
        metrics = cluster.metrics(keeper)
        applied, end = int(metrics["spillway_store_applied_position"]), int(metrics["spillway_log_end_bytes"])
        tail = f"*/{cluster.node(keeper)['address']}/{applied:016x}.{end - applied}*.tail"
        return metrics["spillway_archive_lag_bytes"] == 0 and (applied == end or any(file.stat().st_size for file in archive.glob(tail)))

    let_the_archive_catch_up(cluster, "database-0", KEEPERS)
    cluster.kill("database-0")
    eventually(lambda: all(map(has_archived_all, KEEPERS)))


def test_an_idle_keeper_stops_while_the_disk_of_its_archive_hangs(disk):
    """A node has 15 s to stop."""
    with Cluster(memory_nodes=0, standbys=0, archive=disk.data / "archive") as cluster:
        command = command_of(cluster, "storage-0")
        cluster.kill("storage-0")
        with contextlib.ExitStack() as after_the_thaw:
            node = after_the_thaw.enter_context(subprocess.Popen(command))
            after_the_thaw.callback(node.kill)
            eventually(lambda: cluster.status()["health"] == "healthy")
            let_the_archive_catch_up(cluster, "database-0", ["storage-0"])
            with disk.hung():
                node.terminate()
                node.wait(timeout=15)


@pytest.mark.parametrize("is_busy", [pytest.param(False, id="idle"), pytest.param(True, id="busy")])
def test_a_keeper_stops_while_the_disk_of_its_archive_hangs(disk, is_busy):
    """A node has 15 s to stop."""
    with Cluster(memory_nodes=0, standbys=0, archive=disk.data / "archive") as cluster:
        command = command_of(cluster, "storage-0")
        cluster.kill("storage-0")
        with contextlib.ExitStack() as after_the_thaw:
            node = after_the_thaw.enter_context(subprocess.Popen(command))
            after_the_thaw.callback(node.kill)
            eventually(lambda: cluster.status()["health"] == "healthy")
            let_the_archive_catch_up(cluster, "database-0", ["storage-0"])
            if not is_busy:
                make_idle(cluster, disk.data / "archive")
            with disk.hung():
                if is_busy:
                    cluster.sql("CREATE TABLE entry (id int)")
                    eventually(lambda: cluster.metrics("storage-0")["spillway_archive_lag_bytes"] > 0)
                node.terminate()
                node.wait(timeout=15)


def test_an_idle_cluster_goes_down_and_up_meanwhile_and_its_archive_stays_whole(disk, tmp_path):
    backup, archive = tmp_path / "backup", disk.data / "archive"
    with Cluster(memory_nodes=0, standbys=0, archive=archive) as cluster:
        cluster.run("backup", "--to", backup)
        make_idle(cluster, archive)
        with disk.hung():
            cluster.run("down")
            cluster.up()
            cluster.sql("CREATE TABLE entry (id int); INSERT INTO entry VALUES (1)")
        let_the_archive_catch_up(cluster, "database-0", KEEPERS)
        run_spillway("check-backup", "--from", backup, "--from-archive", archive)


def test_a_busy_cluster_goes_down_and_up_meanwhile_and_its_archive_has_every_commit(disk, tmp_path):
    """The writes that the old keepers had begun land beside those of the new ones."""
    backup, archive = tmp_path / "backup", disk.data / "archive"
    with Cluster(memory_nodes=0, standbys=0, archive=archive) as cluster:
        cluster.run("backup", "--to", backup)
        with disk.hung():
            cluster.sql("CREATE TABLE entry (id int); INSERT INTO entry VALUES (1)")
            cluster.run("down")
            cluster.up()
            cluster.sql("INSERT INTO entry VALUES (2)")
        let_the_archive_catch_up(cluster, "database-0", KEEPERS)
        done, rows = restore_and_ask("SELECT id FROM entry ORDER BY id", "--from", backup, "--from-archive", archive)
        assert rows == [(1,), (2,)], done.stderr


def test_the_archive_is_moved_away_from_a_hung_disk(disk, tmp_path):
    with Cluster(memory_nodes=0, standbys=0, archive=disk.data / "archive") as cluster, disk.hung():
        cluster.sql("CREATE TABLE entry (memo text); INSERT INTO entry VALUES ('while it hung')")
        cluster.run("configure", "--archive", tmp_path / "elsewhere")
        eventually(lambda: is_archived(tmp_path / "elsewhere", "while it hung"))
        eventually(lambda: cluster.status()["health"] == "healthy")


def test_a_keeper_goes_on_archiving_when_its_child_is_killed(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive")

    def children():
        keeper, found = cluster.node("storage-0")["pid"], []
        for process in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if b"\nPPid:\t%d\n" % keeper in Path(f"/proc/{process}/status").read_bytes():
                    found.append(process)
        return found

    eventually(lambda: len(children()) == 1)
    os.kill(int(children()[0]), signal.SIGKILL)
    cluster.sql("CREATE TABLE entry (id int)")
    let_the_archive_catch_up(cluster, "database-0", ["storage-0"])
