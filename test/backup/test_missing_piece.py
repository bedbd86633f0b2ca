"""A backup that has lost a file is no base for an incremental one, and does not count towards --keep."""
import pytest

from harness import run_spillway


@pytest.mark.parametrize("is_lost", [pytest.param(False, id="control"), pytest.param(True, id="lost")])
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
