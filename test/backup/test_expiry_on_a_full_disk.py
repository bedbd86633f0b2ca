"""Expiry makes room on a full disk, though it takes a temporary file to check the backup that it keeps."""
import contextlib
import os
import signal
import subprocess

import pytest

from chaos.disks import Volume
from chaos.shell import shell
from harness import SPILLWAY, eventually, noise, run_spillway
from harness.marks import needs_root
from harness.processes import freeze_at_next_write, is_frozen


@needs_root
@pytest.mark.slow
def test_expiry_makes_room_beside_a_backup_with_much_redo(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0, storage_nodes=1)
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text)")
    cluster.sql(f"INSERT INTO entry SELECT id, {noise(1000)} FROM generate_series(1, 1000) id")
    with contextlib.closing(Volume(tmp_path / "disk", "600M")) as disk:
        cluster.run("backup", "--to", disk.root / "monday")
        (disk.root / "tuesday").mkdir()
        command = [SPILLWAY, "backup", "--dir", cluster.directory, "--to", disk.root / "tuesday"]
        with subprocess.Popen(command, start_new_session=True) as backup:
            try:
                with freeze_at_next_write(-backup.pid, disk.root / "tuesday"):
                    eventually(lambda: is_frozen(backup.pid))
                for turn in range(50):  # 100 MB of redo for one shard, which is more than a check sorts in memory.
                    cluster.sql(f"UPDATE entry SET memo = substr({noise(2000)}, {turn + 1}, 1000)")
            finally:
                os.killpg(backup.pid, signal.SIGCONT)
        assert backup.returncode == 0

        disk.fill()
        run_spillway("expire-backups", "--in", disk.root, "--keep", 1)
        assert not (disk.root / "monday").exists()


class VolumeWithFewInodes(Volume):
    def _format(self, size):
        shell("mkfs.ext4", "-q", "-m0", "-b4096", "-N64", "-Elazy_journal_init", self._image, size)


@needs_root
def test_expiry_makes_room_where_no_empty_file_fits(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0, storage_nodes=1)
    with contextlib.closing(VolumeWithFewInodes(tmp_path / "disk", "100M")) as disk:
        for day in "monday", "tuesday":
            cluster.run("backup", "--to", disk.data / day)
        with pytest.raises(OSError, match="No space"):
            for number in range(64):
                (disk.root / str(number)).touch()
        run_spillway("expire-backups", "--in", disk.data, "--keep", 1)
        assert not (disk.data / "monday").exists() and any(disk.data.glob("tuesday/outlived-*"))


def test_a_command_outlives_output_that_cannot_be_written(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0, storage_nodes=1)
    backup = tmp_path / "monday"
    cluster.run("backup", "--to", backup)
    (backup / "label").rename(backup / "unfinished")  # So the command says that it goes on.
    command = [SPILLWAY, "backup", "--dir", cluster.directory, "--to", backup]
    with open("/dev/full", "w") as full:
        assert [subprocess.run(command, stdout=full, stderr=full).returncode for _ in range(2)] == [0, 1]
