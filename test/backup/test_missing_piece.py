"""A backup that has lost a file counts as one that can be restored, although its label names the file and a listing lacks it.

An incremental backup on top of it is reported complete, and cannot be restored. Expiry then counts that one towards
--keep, and removes the last backup that works. Both exit with 0. docs/backup.md: it keeps "the newest --keep backups that
can be restored". It also says that expiry "does not look inside the pieces", but here there is no piece to look inside.
"""
import pytest

from harness import run_spillway
from harness.marks import known_bug


@pytest.mark.parametrize("is_lost", [pytest.param(False, id="control"), pytest.param(True, id="lost")])
@known_bug("backup 8", case="lost")
def test_some_backup_can_still_be_restored(start_cluster, tmp_path, is_lost):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.sql("CREATE TABLE entry (id int); INSERT INTO entry VALUES (1)")
    cluster.run("backup", "--to", tmp_path / "sunday")
    cluster.run("backup", "--to", tmp_path / "monday")
    if is_lost:
        next(tmp_path.glob("monday/pages-*")).unlink()

    print(cluster.run("backup", "--to", tmp_path / "tuesday", "--incremental", check=False).stdout)
    print(run_spillway("expire-backups", "--in", tmp_path, "--keep", 2, check=False).stdout)
    checks = [run_spillway("check-backup", "--from", backup, check=False) for backup in tmp_path.iterdir()]
    assert any(check.returncode == 0 for check in checks), [check.stderr for check in checks]
