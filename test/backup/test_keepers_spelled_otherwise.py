"""A keeper's directory in the archive is named by its `--listen`, which `--create` may have spelled otherwise."""
import datetime
import time

import pytest

from harness import eventually

from .tools import let_the_archive_catch_up, restore_and_ask


@pytest.mark.parametrize("host, is_the_same", [("localhost", True), ("127.0.0.9", False)])
def test_keepers_that_write_no_notes_yet_are_told_from_former_ones(start_cluster, tmp_path, host, is_the_same):
    """The archive is made to look as if only one of three had been upgraded."""
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=archive)
    cluster.run("backup", "--to", backup)
    cluster.sql("CREATE TABLE entry (id int); INSERT INTO entry VALUES (1), (2), (3)")
    let_the_archive_catch_up(cluster, "database-0", ["storage-0", "storage-1", "storage-2"])
    upgraded, *others = archive.glob("*/*")
    eventually(lambda: any(upgraded.glob("*.notes")))
    cluster.run("down")
    time.sleep(0.1)  # More than a restore may lack.
    until = datetime.datetime.now(datetime.UTC).isoformat()
    for directory in others:
        for notes in list(directory.glob("*.notes")):
            notes.unlink()
        directory.rename(directory.with_name(directory.name.replace("127.0.0.1", host)))

    done, rows = restore_and_ask("SELECT count(*) FROM entry", "--from", backup, "--from-archive", archive, "--until", until)
    assert rows == [(3,)] if is_the_same else "is not known to reach that time" in done.stderr, done.stderr
