"""Nodes come and go while clients write."""
import json
import shutil

from harness import Writers, eventually, load_cold_table


def test_a_drained_memory_node_leaves_its_pages_with_a_new_one(start_cluster):
    cluster = start_cluster(memory_nodes=1, local_cache="4MiB")
    load_cold_table(cluster, 20_000)
    with Writers(cluster) as writers:
        assert "memory-1 has joined" in cluster.run("add-memory").stdout
        cluster.run("drain-memory", "memory-0")
        writers.make_progress()
        assert writers.errors == []
    cluster.up()
    (remaining,) = cluster.nodes("memory")
    assert remaining["name"] == "memory-1" and remaining["held_bytes"] > 15 * 2**20


def test_every_storage_node_is_replaced_in_turn(start_cluster):
    cluster = start_cluster()
    load_cold_table(cluster, 20_000)
    with Writers(cluster) as writers:
        for node in cluster.nodes("storage"):
            cluster.kill(node["name"])
            shutil.rmtree(node["data_dir"])
            cluster.run("replace-storage", node["name"])
            writers.make_progress()
        assert writers.errors == []
        cluster.kill(cluster.primary()["name"])  # The standby was started with the old addresses.
        writers.make_progress()
    cluster.run("down")
    cluster.up()
    assert [node["name"] for node in cluster.nodes("storage")] == ["storage-3", "storage-4", "storage-5"]
    assert cluster.sql("SELECT count(*) FROM cold") == [(20_000,)]


def test_a_replacement_is_on_every_database_nodes_disk_when_the_command_returns(start_cluster):
    """Or the loss of etcd just then would bring the old node back, for good."""
    cluster = start_cluster()
    cluster.kill("storage-0")
    cluster.run("replace-storage", "storage-0")
    cluster.kill("etcd-0")
    for name in "database-0", "database-1":
        assert json.loads((cluster.directory / name / "roster.json").read_text())["intents"] == {"storage-0": "remove"}


def test_a_wiped_storage_node_catches_up_by_itself(start_cluster):
    cluster = start_cluster()
    with Writers(cluster) as writers:
        cluster.kill("storage-0")
        shutil.rmtree(cluster.node("storage-0")["data_dir"])
        cluster.up()
        eventually(lambda: cluster.node("storage-0")["state"] == "up")
        cluster.kill("storage-1")
        writers.make_progress()
        assert writers.errors == []


def test_a_wrong_name_changes_nothing(cluster):
    for command, name in ("drain-memory", "storage-0"), ("replace-storage", "storage-9"):
        assert f"node named {name}" in cluster.run(command, name, check=False).stderr
    assert len(cluster.status()["nodes"]) == 8
