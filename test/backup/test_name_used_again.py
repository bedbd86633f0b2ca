"""Something is left of an earlier backup of the same name. src/backup/file_faults_test.cc tries every file."""
import shutil

import pytest

from harness import run_spillway
from harness.machines import DATABASE, KEEPERS, SERVERS, add_rows, create_cluster

from .tools import restore_and_ask

COUNT = "SELECT count(*) FROM entry"


def test_expiry_keeps_the_base_of_a_backup_with_last_weeks_plan(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.run("backup", "--to", tmp_path / "tuesday")
    last_weeks = (tmp_path / "tuesday/plan").read_bytes()
    cluster.sql("CREATE TABLE entry AS SELECT 1 AS id")
    cluster.run("backup", "--to", tmp_path / "monday")
    run_spillway("expire-backups", "--in", tmp_path, "--keep", 1)
    cluster.run("backup", "--to", tmp_path / "tuesday", "--incremental")
    (tmp_path / "tuesday/plan").write_bytes(last_weeks)

    run_spillway("expire-backups", "--in", tmp_path, "--keep", 1)
    done, rows = restore_and_ask(COUNT, "--from", tmp_path / "tuesday")
    assert rows == [(1,)], done.stderr


def restore_in_place(machines, backup):
    machines.kill(DATABASE, *KEEPERS)
    for number in KEEPERS:
        shutil.rmtree(machines.disk(number), ignore_errors=True)
        machines.run_on(number, "storage", "--create", machines.addresses(KEEPERS), "--restore", backup)
    machines.start_cluster(())


@pytest.mark.parametrize("count", [2, 3])
def test_an_old_disk_does_not_bring_back_an_abandoned_history(machines, count):
    create_cluster(machines)
    *others, repaired = SERVERS[:count]
    place, old_part = f"spillway://{machines.addresses(SERVERS[:count])}", machines.directory / "old part"
    part = machines.disk(repaired) / "daily/monday"
    machines.operate("backup", "--to", f"{place}/yearly/first")
    machines.choose_cluster_id()
    restore_in_place(machines, f"{place}/yearly/first")
    add_rows(machines, 0, 1000)
    machines.operate("backup", "--to", f"{place}/daily/monday")
    part.rename(old_part)
    for number in others:
        shutil.rmtree(machines.disk(number) / "daily/monday")
    restore_in_place(machines, f"{place}/yearly/first")
    add_rows(machines, 0, 10)
    machines.operate("backup", "--to", f"{place}/daily/monday")
    shutil.rmtree(part)
    old_part.rename(part)

    def restore():
        return restore_and_ask(COUNT, "--from", f"{place}/daily/monday", "--secret-file", machines.key("backup"))

    if count == 2:  # Only the clocks say which is the later.
        refused, rows = restore()
        assert rows is None and "parts of different backups" in refused.stderr
        part.rename(old_part)
    done, rows = restore()
    assert rows == [(10,)], done.stderr
