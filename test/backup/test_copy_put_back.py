"""A copy of the storage nodes' directories is put back. The cluster's id and the history up to the copy stay the same, and
the positions after it are used again. Memory nodes, backups, the archive and a forgotten store have seen the first use."""
import shutil

import pytest

from harness import eventually, run_spillway
from harness.operators_word import up_on_trust

from .tools import is_archived, restore_and_ask, unpacked

BOOKS = "SELECT memo FROM entry"


def stop_all_but_memory(cluster):
    for node in cluster.nodes("primary") + cluster.nodes("storage"):
        cluster.kill(node["name"])


def copy_directories(cluster, source, target, but=None):
    stop_all_but_memory(cluster)
    for directory in source.glob("storage-*"):
        if directory.name != but:
            shutil.rmtree(target / directory.name, ignore_errors=True)
            shutil.copytree(directory, target / directory.name)


def correct_the_books(cluster, archive, memo):
    """The log has only the bytes that change, so the memos differ from the first to the last."""
    cluster.sql(f"UPDATE entry SET memo = '{memo}'")
    eventually(lambda: is_archived(archive, memo))


@pytest.fixture
def ledger(start_cluster, tmp_path):
    cluster = start_cluster(standbys=0, storage_nodes=4, log_limit="16MiB", archive=tmp_path / "archive")
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text)")
    cluster.sql("INSERT INTO entry VALUES (1, '000000.00')")
    cluster.run("backup", "--to", tmp_path / "daily" / "before")
    eventually(lambda: cluster.status()["health"] == "healthy" and is_archived(tmp_path / "archive", "000000.00"))
    copy_directories(cluster, cluster.directory, tmp_path / "copy")
    cluster.up()
    correct_the_books(cluster, tmp_path / "archive", "999999.99")
    return cluster


def test_nothing_of_what_followed_the_copy_comes_back(ledger, tmp_path):
    daily, archive = tmp_path / "daily", tmp_path / "archive"
    ledger.run("backup", "--to", daily / "abandoned", "--incremental")
    copy_directories(ledger, tmp_path / "copy", ledger.directory)
    up_on_trust(ledger)
    assert ledger.sql(BOOKS) == [("000000.00",)]
    correct_the_books(ledger, archive, "111111.11")
    ledger.kill(ledger.primary()["name"])
    ledger.up()
    assert ledger.sql(BOOKS) == [("111111.11",)]

    assert "history" in ledger.run("backup", "--to", daily / "refused", "--base", "abandoned", check=False).stderr
    ledger.run("backup", "--to", daily / "after", "--incremental")
    correct_the_books(ledger, archive, "222222.22")
    run_spillway("expire-backups", "--in", daily, "--keep", "1", "--archive", archive)
    assert restore_and_ask(BOOKS, "--from", daily / "after")[1] == [("111111.11",)]
    assert restore_and_ask(BOOKS, "--from", daily / "after", "--from-archive", archive)[1] == [("222222.22",)]
    assert restore_and_ask(BOOKS, "--from", daily / "abandoned", "--from-archive", archive, "--accept-archive-end")[1] == [("999999.99",)]


def test_a_restore_does_not_guess_which_continuation_is_wanted(ledger, tmp_path):
    archive = tmp_path / "archive"
    source = ("--from", tmp_path / "daily" / "before", "--from-archive", archive, "--accept-archive-end")
    assert restore_and_ask(BOOKS, *source)[1] == [("999999.99",)]
    copy_directories(ledger, tmp_path / "copy", ledger.directory)
    up_on_trust(ledger)
    correct_the_books(ledger, archive, "111111.11")

    refusal = restore_and_ask(BOOKS, *source)[0].stderr
    unwanted = next(file for file in archive.glob("*/*/*") if b"999999.99" in unpacked(file.read_bytes())).name.split("-")[3]
    assert "continued twice" in refusal and unwanted in refusal
    for file in archive.glob(f"*/*/*{unwanted}*"):
        file.unlink()
    assert restore_and_ask(BOOKS, *source)[1] == [("111111.11",)]


def test_a_store_that_was_not_put_back_stops(ledger, tmp_path):
    end = ledger.metrics("storage-0")["spillway_log_end_bytes"]
    eventually(lambda: (store := ledger.metrics("storage-3"))["spillway_store_applied_position"] >= end
               and store["spillway_store_checkpoint_lag_bytes"] == 0)
    copy_directories(ledger, tmp_path / "copy", ledger.directory, but="storage-3")
    up_on_trust(ledger)
    eventually(lambda: "of another history" in (ledger.directory / "logs" / "storage-3.log").read_text())
    eventually(lambda: ledger.node("storage-3")["pid"] is None)
    assert ledger.sql(BOOKS) == [("000000.00",)]

    shutil.rmtree(ledger.directory / "storage-3")
    ledger.up()
    eventually(lambda: ledger.status()["health"] == "healthy")
