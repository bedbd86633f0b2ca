"""Pages are spread over more storage nodes than keep the log, and move while clients write."""
from harness import Writers, eventually, load_cold_table

ROWS = 150_000  # About five extents.


def shards(cluster):
    return {node["name"]: cluster.metrics(node["name"])["spillway_store_shards"] for node in cluster.nodes("storage")}


def test_nodes_are_added_and_drained_while_a_node_and_the_primary_die(start_cluster):
    cluster = start_cluster(memory_nodes=0, local_cache="4MiB")
    load_cold_table(cluster, ROWS)
    with Writers(cluster) as writers:
        assert "holds 192 of 256 shards" in cluster.run("add-storage", "--zone", "a").stdout
        cluster.run("add-storage", "--zone", "b")
        cluster.run("drain-storage", "storage-0")
        eventually(lambda: shards(cluster)["storage-0"] == 0)

        cluster.kill("storage-4")
        writers.make_progress()
        assert cluster.sql("SELECT count(*) FROM cold") == [(ROWS,)]
        assert writers.errors == []
        cluster.kill(cluster.primary()["name"])
        writers.make_progress()

        cluster.up()
        assert "has left the cluster" in cluster.run("drain-storage", "storage-3").stdout
        assert "add one before draining" in cluster.run("drain-storage", "storage-4", check=False).stderr

    cluster.run("down")
    cluster.up()
    assert shards(cluster) == {"storage-0": 0, "storage-1": 256, "storage-2": 256, "storage-4": 256}
    assert cluster.sql("SELECT count(*) FROM cold") == [(ROWS,)]
    cluster.run("verify")


def test_a_keeper_is_replaced_in_a_cluster_of_six(start_cluster):
    cluster = start_cluster(storage_nodes=6, memory_nodes=0, local_cache="4MiB")
    eventually(lambda: max(shards(cluster).values()) <= 129)
    load_cold_table(cluster, ROWS)
    with Writers(cluster) as writers:
        cluster.kill("storage-1")
        cluster.run("replace-storage", "storage-1")
        writers.make_progress()
        assert writers.errors == []
    eventually(lambda: sum(shards(cluster).values()) == 3 * 256)
    assert cluster.sql("SELECT count(*) FROM cold") == [(ROWS,)]


def test_a_keeper_is_replaced_when_only_three_stores_are_left(start_cluster):
    cluster = start_cluster(memory_nodes=0)
    cluster.sql("CREATE TABLE t (id int); INSERT INTO t VALUES (7)")
    cluster.run("add-storage")
    cluster.run("drain-storage", "storage-3")
    assert "has replaced storage-1" in cluster.run("replace-storage", "storage-1").stdout
    assert list(shards(cluster).values()) == 3 * [256]
    assert cluster.sql("SELECT id FROM t") == [(7,)]
