"""A file that is missing or cannot be read is never a reason to destroy. src/backup/file_faults_test.cc tries every file."""
import datetime
import os
import subprocess

from harness import SPILLWAY, noise, run_spillway
from harness.machines import SERVERS, create_cluster

from .tools import restore_and_ask


def test_a_backup_that_lacks_one_label_is_not_overwritten(machines):
    create_cluster(machines)
    machines.operate("backup", "--to", f"{machines.servers}/daily/monday")
    (machines.disk(SERVERS[2]) / "daily/monday/label").unlink()

    def files():
        return {file: file.read_bytes() for server in SERVERS for file in machines.disk(server).glob("daily/monday/*")}

    before = files()
    again = machines.operate("backup", "--to", f"{machines.servers}/daily/monday", check=False)
    assert again.returncode == 1 and "left alone" in again.stderr
    assert files() == before


def test_expiry_keeps_the_archive_of_a_backup_without_its_plan(start_cluster, tmp_path):
    backups, archive = tmp_path / "backups", tmp_path / "archive"
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=archive, log_limit="64MiB")
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text)")
    cluster.run("backup", "--to", backups / "monday")
    cluster.sql("INSERT INTO entry VALUES (0, 'on Monday')")
    run_spillway("check-backup", "--from", backups / "monday", "--from-archive", archive)
    evening = datetime.datetime.now(datetime.UTC).isoformat()
    cluster.sql(f"INSERT INTO entry SELECT id, {noise(3000)} FROM generate_series(1, 10000) id")  # More than one file of the archive.
    cluster.run("backup", "--to", backups / "tuesday")
    (backups / "monday/plan").rename(backups / "monday/notes")

    run_spillway("expire-backups", "--in", backups, "--keep", 2, "--archive", archive)
    done, rows = restore_and_ask("SELECT memo FROM entry", "--from", backups / "monday", "--from-archive", archive, "--until", evening)
    assert rows == [("on Monday",)], done.stderr


def test_nothing_expires_beside_a_directory_that_cannot_be_read(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    for name, *flags in ["monday"], ["tuesday"], ["wednesday", "--base", "monday"]:
        cluster.run("backup", "--to", tmp_path / name, *flags)
    (tmp_path / "lost+found").mkdir(mode=0)
    (tmp_path / "notes").touch(mode=0)

    def expire():
        as_any_user = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
        return subprocess.run([*as_any_user, SPILLWAY, "expire-backups", "--in", tmp_path, "--keep", "1"], capture_output=True, text=True)

    (tmp_path / "wednesday").chmod(0)
    refused = expire()
    (tmp_path / "wednesday").chmod(0o700)
    run_spillway("check-backup", "--from", tmp_path / "wednesday")
    assert refused.returncode == 1 and "wednesday" in refused.stderr
    assert expire().returncode == 0 and not (tmp_path / "tuesday").exists()
