"""A new archive does not claim to know of all the backups that an earlier version took (K8)."""
import pytest

from harness import eventually
from harness.marks import needs_root

from .unpacked import old_cluster


@needs_root
@pytest.mark.slow
@pytest.mark.parametrize("old", ["f4e54188-stopped"], indirect=True)
def test_the_starting_marks_lie_after_the_log_of_the_earlier_version(old):
    archive = old / "archive"
    old_log = max(int(file.name[:16], 16) for file in archive.glob("*/*/*.v2"))

    def marks():
        return [int(mark.name.split("-")[3], 16) for mark in archive.glob(f"*.backups-{0:016x}-*")]

    with old_cluster(old) as cluster, cluster:
        cluster.run("down")
        archive.rename(old / "former-archive")
        archive.mkdir()
        cluster.up()
        eventually(lambda: len(marks()) >= 3)
        first_log = min(int(file.name[:16], 16) for file in eventually(lambda: list(archive.glob("*/*/*.v2"))))
        assert min(marks()) > max(old_log, first_log)
