"""No cluster is left without its archive unless its operator has been told."""
import pytest

from harness import eventually

from .tools import restore_and_ask


def damage(file):
    with open(file, "r+b") as opened:
        opened.write(b"\xff" * 16)


@pytest.mark.parametrize("file", ["storage-0/settings", "storage-1/settings-copy", "storage-2/head", "storage-3/id"])
def test_verify_finds_and_mends_a_small_file(start_cluster, file):
    cluster = start_cluster(memory_nodes=0, standbys=0, storage_nodes=4)
    path = cluster.directory / file
    eventually(lambda: path.exists() and cluster.metrics("storage-0")["spillway_store_shards"] < 256)  # Then the fourth node holds some.
    cluster.run("configure")  # It returns when every keeper that answers has saved the settings.
    intact = path.read_bytes()
    for harm in damage, type(path).unlink:
        harm(path)
        found = cluster.run("verify", check=False)
        assert found.returncode == 1 and file in found.stdout + found.stderr
        assert path.read_bytes() == intact
        cluster.run("verify")


def test_the_archive_outlives_damage_to_the_settings_of_all_keepers(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.run("configure", "--archive", tmp_path / "archive")
    cluster.run("down")
    for file in cluster.directory.glob("storage-*/settings"):
        damage(file)
    cluster.up()
    assert str(tmp_path / "archive") in cluster.run("configure").stdout


def test_keepers_whose_settings_were_removed_do_not_go_on_without_an_archive(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.run("configure", "--archive", tmp_path / "archive")
    cluster.run("down")
    for file in cluster.directory.glob("storage-*/settings*"):
        file.unlink()
    cluster.run("up", check=False)
    eventually(lambda: "holds the log back" in cluster.run("status", check=False).stdout)
    found = cluster.run("verify", check=False)
    assert found.returncode == 1 and "settings and its copy" in found.stdout + found.stderr
    cluster.run("configure", "--archive", tmp_path / "archive", "--log-limit", "256MiB")
    eventually(lambda: cluster.status()["health"] == "healthy")


def test_a_restore_says_that_the_new_cluster_has_no_archive(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive")
    cluster.run("backup", "--to", tmp_path / "monday")
    done, _ = restore_and_ask("SELECT 1", "--from", tmp_path / "monday")
    assert "has no archive" in done.stdout
    done, rows = restore_and_ask("SELECT 1", "--from", tmp_path / "monday", "--archive", tmp_path / "another")
    assert rows == [(1,)] and "no archive" not in done.stdout
    assert list((tmp_path / "another").glob("*/*/*"))


def test_keepers_start_beside_a_failed_archive(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive")
    cluster.run("configure")
    cluster.run("down")
    (tmp_path / "archive").rename(tmp_path / "elsewhere")
    (tmp_path / "archive").touch()
    cluster.up()
    cluster.run("configure", "--archive", tmp_path / "elsewhere")
    eventually(lambda: cluster.status()["health"] == "healthy")
