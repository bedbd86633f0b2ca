"""A new archive does not claim to know of all the backups that an earlier version took (K8)."""
import pytest

from harness import eventually, noise
from harness.cluster import run_spillway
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
        first_log = min(int(file.name[:16], 16) for file in eventually(lambda: list(archive.glob("*/*/*.v4"))))
        assert min(marks()) > max(old_log, first_log)


@needs_root
@pytest.mark.slow
@pytest.mark.parametrize("old", ["f4e54188-stopped"], indirect=True)
def test_a_keeper_that_has_copied_the_old_log_lets_none_of_it_expire(old):
    archive, daily = old / "new-archive", old / "daily"
    with old_cluster(old) as cluster, cluster:
        eventually(lambda: cluster.status()["health"] == "healthy")
        cluster.kill("storage-1")
        (cluster.directory / "storage-1" / "unrecorded-backups").unlink()  # As on a new disk that got all of the log.
        cluster.up()
        eventually(lambda: cluster.status()["health"] == "healthy")
        cluster.run("configure", "--archive", archive)
        eventually(lambda: len(list(archive.glob(f"*.backups-{0:016x}-*"))) >= 3)
        cluster.sql("CREATE TABLE filler (id int PRIMARY KEY, memo text)")
        for first in range(0, 14_000, 1000):
            cluster.sql(f"INSERT INTO filler SELECT id, {noise(3000)} FROM generate_series({first}, {first + 999}) id")
        cluster.run("backup", "--to", daily / "new")
        log = set(archive.glob("*/*/*.v4"))

        expiry = ("expire-backups", "--in", daily, "--keep", "1", "--archive", archive)
        assert "--forget unrecorded" in run_spillway(*expiry, check=False).stderr
        assert log <= set(archive.glob("*/*/*.v4"))
        run_spillway(*expiry, "--forget", "unrecorded")
        assert not log <= set(archive.glob("*/*/*.v4"))
        run_spillway(*expiry)
