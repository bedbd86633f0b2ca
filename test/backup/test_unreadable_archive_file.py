"""A file of the archive that cannot be read, or a stray one, fails no restore that other keepers' copies cover.

A link that points to itself stands in for a bad sector.
"""
import pytest

from harness import eventually

from .tools import restore_and_ask, unpacked


def overwrite(file):
    file.write_bytes(bytes(file.stat().st_size))


def make_unreadable(file):
    file.unlink()
    file.symlink_to(file)


def leave_a_note(file):
    (file.parent.parent / "SHA256SUMS").write_text("made when the three copies were gathered\n")


@pytest.mark.parametrize("harm", [pytest.param(overwrite, id="control"), make_unreadable, leave_a_note])
def test_two_intact_copies_of_the_archive_are_enough(start_cluster, tmp_path, harm):
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=archive)
    cluster.run("backup", "--to", backup)
    cluster.sql("CREATE TABLE entry (memo text); INSERT INTO entry VALUES ('paid in full')")
    files = lambda: sorted(file for file in archive.glob("*/*/*") if b"paid in full" in unpacked(file.read_bytes()))
    eventually(lambda: len(files()) == 3)
    cluster.run("down")

    harm(files()[0])
    done, rows = restore_and_ask("SELECT * FROM entry", "--from", backup, "--from-archive", archive, "--accept-archive-end")
    assert rows == [("paid in full",)], done.stderr
