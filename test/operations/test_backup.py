"""Backups are taken while clients write, and restored into clusters of their own."""
import contextlib
import shutil
import subprocess
import time

import pytest
from backup.tools import unpacked
from harness import SPILLWAY, Cluster, Writers, eventually, ids_in, run_spillway


@contextlib.contextmanager
def restored(backup, *flags):
    """A cluster made by `spillway restore`, and started by `spillway up`."""
    cluster = Cluster()
    run_spillway("restore", "--from", backup, "--dir", cluster.directory, *cluster.flags(), *flags)
    with cluster:
        yield cluster


@pytest.mark.parametrize("storage_nodes", [3, 6])
def test_a_backup_under_load_has_all_that_was_acknowledged_before_it(start_cluster, tmp_path, storage_nodes):
    cluster = start_cluster(storage_nodes=storage_nodes)
    with Writers(cluster) as writers:
        writers.make_progress(2000)
        before = set(writers.acknowledged)
        cluster.run("backup", "--to", tmp_path / "backup")
        writers.make_progress()
        assert writers.errors == []

    with restored(tmp_path / "backup") as copy:
        copy.sql("CREATE TABLE made_later (id bigint PRIMARY KEY)")
        assert before <= ids_in(copy) < writers.acknowledged
        copy.sql("INSERT INTO entry VALUES (-1, 'only in the copy')")
        assert "copies of" in copy.run("verify").stdout
    assert -1 not in ids_in(cluster)


def test_an_archive_restores_to_the_moment_before_a_mistake(start_cluster, tmp_path):
    cluster = start_cluster(archive=tmp_path / "archive")
    cluster.run("backup", "--to", tmp_path / "backup")
    with Writers(cluster) as writers:
        writers.make_progress(500)
    archived = lambda: b"".join(unpacked(file.read_bytes()) for file in tmp_path.glob("archive/*/*/*"))
    cluster.sql("INSERT INTO entry VALUES (-1, 'the last good row')")
    eventually(lambda: b"the last good row" in archived())
    [(moment,)] = cluster.sql("SELECT now()::text")
    time.sleep(0.01)
    cluster.sql("DELETE FROM entry")
    cluster.sql("INSERT INTO entry VALUES (-2, 'after the mistake')")
    eventually(lambda: b"after the mistake" in archived())
    cluster.run("down")

    with restored(tmp_path / "backup", "--from-archive", tmp_path / "archive", "--until", moment) as copy:
        assert ids_in(copy) == writers.acknowledged | {-1}
    with restored(tmp_path / "backup", "--from-archive", tmp_path / "archive", "--accept-archive-end") as copy:
        assert ids_in(copy) == {-2}


def restore_node(node, nodes, cluster_id, backup):
    """As on separate machines."""
    return run_spillway("storage", "--cluster", cluster_id, "--listen", node["address"], "--dir", node["data_dir"],
                        "--log-limit", "256MiB", "--create", ",".join(node["address"] for node in nodes),
                        "--restore", backup, check=False)


def test_storage_nodes_are_restored_one_by_one(start_cluster, tmp_path):
    original, copy, backup = start_cluster(), start_cluster(), tmp_path / "backup"
    original.sql("CREATE TABLE entry (id int); INSERT INTO entry VALUES (7)")
    original.run("backup", "--to", backup)
    nodes = copy.nodes("storage")
    copy.run("down")

    for node in nodes:
        assert "is not empty" in restore_node(node, nodes, copy.id(), backup).stderr
        shutil.rmtree(node["data_dir"])
        assert "needs a new id" in restore_node(node, nodes, original.id(), backup).stderr
        assert restore_node(node, nodes, copy.id(), backup).returncode == 0
    copy.up()
    assert ids_in(copy) == {7}


def test_nodes_that_were_restored_from_different_backups_get_no_primary(start_cluster, tmp_path):
    original, copy = start_cluster(), start_cluster()
    original.sql("CREATE TABLE entry (id int); INSERT INTO entry VALUES (7)")
    original.run("backup", "--to", tmp_path / "monday")
    original.sql("DELETE FROM entry")
    original.run("backup", "--to", tmp_path / "tuesday")
    nodes = copy.nodes("storage")
    copy.run("down")

    def restore(node, backup):
        shutil.rmtree(node["data_dir"])
        assert restore_node(node, nodes, copy.id(), tmp_path / backup).returncode == 0

    for node, backup in zip(nodes, ["monday", "monday", "tuesday"]):
        restore(node, backup)
    with subprocess.Popen([SPILLWAY, "up", "--dir", copy.directory]) as up:
        try:
            eventually(lambda: "restore all of them from the same backup" in copy.logs())
        finally:
            up.terminate()
    copy.run("down")

    restore(nodes[2], "monday")
    copy.up()
    assert ids_in(copy) == {7}


def test_a_damaged_backup_and_a_directory_in_use_are_refused(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE entry (id int)")
    backup, target = tmp_path / "backup", tmp_path / "target"
    cluster.run("backup", "--to", backup)
    assert "is not empty" in cluster.run("backup", "--to", backup, check=False).stderr
    assert "holds a cluster" in cluster.run("restore", "--from", backup, check=False).stderr
    assert ids_in(cluster) == set()

    with open(next(backup.glob("pages-*")), "r+b") as piece:
        piece.seek(100)
        piece.write(b"damage")
    cluster.run("down")
    refusal = run_spillway("restore", "--from", backup, "--dir", target, *cluster.flags(), check=False)
    assert refusal.returncode != 0 and "is damaged" in refusal.stderr
    assert list(target.iterdir()) == []


def test_a_link_to_the_latest_backup_is_no_base_and_does_not_count_as_a_backup(start_cluster, tmp_path):
    cluster = start_cluster()
    latest = tmp_path / "latest"
    for name, target, flags in [("1", "1", []), ("2", "./2/", ["--incremental"]), ("3", tmp_path / "3", [])]:
        cluster.run("backup", "--to", tmp_path / name, *flags)
        latest.unlink(missing_ok=True)
        latest.symlink_to(target)
        run_spillway("check-backup", "--from", latest)

    run_spillway("expire-backups", "--in", tmp_path, "--keep", "2")
    run_spillway("check-backup", "--from", tmp_path / "2")
    refusal = cluster.run("backup", "--to", tmp_path / "4", "--incremental", "--base", "latest", check=False)
    assert refusal.returncode != 0 and "is only a link" in refusal.stderr


def test_verify_finds_a_damaged_copy_which_is_then_repaired(start_cluster):
    cluster = start_cluster()
    with Writers(cluster) as writers:
        writers.make_progress(500)
    eventually(lambda: cluster.metrics("storage-1")["spillway_store_buffered_bytes"] == 0)
    with open(cluster.directory / "storage-1/pages/blocks", "r+b") as blocks:
        for block in range(0, blocks.seek(0, 2), 256 * 1024):
            blocks.seek(block + 10)
            blocks.write(b"damage")

    found = cluster.run("verify", check=False)
    assert found.returncode != 0 and cluster.node("storage-1")["address"] in found.stdout
    eventually(lambda: cluster.run("verify", check=False).returncode == 0)
