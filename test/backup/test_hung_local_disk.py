"""A backup server whose disk hangs is passed over. A directory on the machine itself is waited for, without a limit."""
import contextlib
import subprocess

import pytest

from chaos.disks import Volume
from harness import SPILLWAY, Cluster, eventually
from harness.marks import known_bug, needs_root
from storage.tools import command_of, start_by_hand

pytestmark = needs_root


@pytest.fixture
def disk(tmp_path):
    with contextlib.closing(Volume(tmp_path / "disk", "256M")) as volume:
        yield volume


@known_bug("hung local disk")
def test_a_backup_to_a_hung_disk_gives_up(disk):
    """A server gets 10 s for a write."""
    with Cluster(memory_nodes=0, standbys=0) as cluster, contextlib.ExitStack() as after_the_thaw, disk.hung():
        backup = after_the_thaw.enter_context(subprocess.Popen([SPILLWAY, "backup", "--dir", cluster.directory, "--to", disk.data / "backup"]))
        assert backup.wait(timeout=20) != 0


@known_bug("hung local disk")
def test_a_keeper_starts_while_the_disk_of_its_archive_hangs(disk):
    with Cluster(memory_nodes=0, standbys=0, archive=disk.data / "archive") as cluster:
        command = command_of(cluster, "storage-0")
        cluster.kill("storage-0")
        with disk.hung():
            start_by_hand(cluster, "storage-0", command)
            eventually(lambda: cluster.node("storage-0")["state"] == "up", timeout_s=20)
