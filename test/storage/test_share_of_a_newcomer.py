"""`add-storage` ends when the newcomer has its share of the pages (O1, U5)."""
import re

from harness import eventually


def test_the_first_store_beside_five_keepers_has_its_share(start_cluster):
    """Each shard first drops its surplus copies, so for a while none is on its way to the newcomer."""
    cluster = start_cluster(storage_nodes=5, standbys=0, memory_nodes=0)
    cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id")
    eventually(lambda: cluster.status()["health"] == "healthy")
    shards = int(re.search(r"has joined, and holds (\d+) of 256 shards", cluster.run("add-storage").stdout)[1])
    assert shards >= 3 * 256 // 6 - 1
