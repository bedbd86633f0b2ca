"""Damage to the first file of a timeline is not taken for the end of the archive (K6)."""
import pytest

from .tools import let_the_archive_catch_up, restore_and_ask


@pytest.mark.parametrize("spoil, complaint", [
    pytest.param(lambda file: b"\xa5" * len(file), "is damaged", id="overwritten"),
    pytest.param(lambda file: b"", "files are missing", id="emptied"),
    pytest.param(lambda file: file[:9], "files are missing", id="cut short")])
def test_a_restore_refuses_a_damaged_first_file_after_a_restart(start_cluster, tmp_path, spoil, complaint):
    cluster = start_cluster(storage_nodes=1, memory_nodes=0, standbys=0, archive=tmp_path / "archive")
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY)")
    cluster.run("backup", "--to", tmp_path / "backup")
    cluster.run("down")
    cluster.up()
    cluster.sql("INSERT INTO entry VALUES (1)")
    let_the_archive_catch_up(cluster, "database-0", ["storage-0"])
    cluster.run("down")
    newest = max(tmp_path.glob("archive/*/*/*.v4"))
    newest.write_bytes(spoil(newest.read_bytes()))
    done, rows = restore_and_ask("SELECT id FROM entry", "--from", tmp_path / "backup",
                                 "--from-archive", tmp_path / "archive", "--accept-archive-end")
    assert done.returncode == 1 and complaint in done.stderr, rows
