"""A storage node refuses a file system whose sectors are larger than its writes, and says why."""
import contextlib
import subprocess

import pytest

from harness.machines import KEEPERS, Machines
from harness.marks import needs_root

pytestmark = needs_root


def shell(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout.strip()


def test_a_disk_with_sectors_of_16_kib_is_refused_as_a_wrong_setting(tmp_path):
    image, disk = tmp_path / "image", tmp_path / "disk"
    disk.mkdir()
    shell("truncate", "--size=512M", image)
    shell("mkfs.xfs", "-q", "-bsize=16384", "-ssize=16384", image)
    with contextlib.ExitStack() as cleanup:
        try:
            device = shell("losetup", "--find", "--show", "--sector-size=16384", image)
            cleanup.callback(shell, "losetup", "--detach", device)
            shell("mount", device, disk)
        except subprocess.CalledProcessError as failure:
            pytest.skip(f"this kernel has no such disks: {failure.stderr}")
        cleanup.callback(shell, "timeout", "60", "sh", "-c", f"until umount '{disk}'; do sleep 0.05; done")
        machines = Machines(tmp_path, cleanup)
        machines.disk(1).symlink_to(disk)
        created = machines.run_on(1, "storage", "--create", machines.addresses(KEEPERS), check=False)
        assert created.returncode == 2, created.stderr
        assert "has sectors of 16384 bytes" in created.stderr
