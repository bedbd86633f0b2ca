"""Expiry keeps the log of the backups in other directories too (K8)."""
import shutil

import pytest

from harness import eventually, noise, run_spillway
from harness.machines import create_cluster

from .tools import let_the_archive_catch_up, restore_and_ask


@pytest.fixture
def expire(start_cluster, tmp_path):
    """The monthly backup is older than the daily one by more than one file of the archive."""
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive", log_limit="64MiB")
    cluster.run("backup", "--to", tmp_path / "monthly/january")
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text)")
    cluster.sql(f"INSERT INTO entry SELECT id, {noise(3000)} FROM generate_series(1, 10000) id")
    cluster.run("backup", "--to", tmp_path / "daily/monday")
    let_the_archive_catch_up(cluster, "database-0", ["storage-0", "storage-1", "storage-2"])
    command = ["expire-backups", "--in", tmp_path / "daily", "--keep", 1, "--archive", tmp_path / "archive"]
    return lambda *flags: run_spillway(*command, *flags, check=False)


def has_first_log(tmp_path):
    return any(tmp_path.glob(f"archive/*/*/{0:016x}*"))


def test_the_log_is_kept_for_as_long_as_a_backup_elsewhere(expire, tmp_path):
    kept = expire()
    done, rows = restore_and_ask("SELECT count(*) FROM entry",
                                 "--from", tmp_path / "monthly/january", "--from-archive", tmp_path / "archive")
    assert rows == [(10000,)], done.stderr
    assert kept.returncode == 0 and "monthly/january" in kept.stdout
    shutil.rmtree(tmp_path / "monthly/january")
    assert expire().returncode == 0 and not has_first_log(tmp_path)


def test_no_log_is_removed_while_another_directory_or_its_record_cannot_be_read(expire, tmp_path):
    (tmp_path / "monthly").rename(tmp_path / "unmounted")
    refused = expire()
    assert refused.returncode == 1 and "monthly" in refused.stderr
    for record in tmp_path.glob("archive/*.backups-*"):
        record.write_text("/")
    assert expire().returncode == 1 and has_first_log(tmp_path)
    assert expire("--ignore-other-backups").returncode == 0 and not has_first_log(tmp_path)


def test_directories_on_backup_servers_are_recorded_too(machines):
    create_cluster(machines)
    archive = f"{machines.servers}/archive"
    for place in "monthly/january", "daily/monday":
        machines.operate("backup", "--to", f"{machines.servers}/{place}")
    command = ["expire-backups", "--in", f"{machines.servers}/daily", "--keep", 1, "--archive", archive]
    eventually(lambda: "monthly/january" in machines.operate(*command, check=False).stdout)
