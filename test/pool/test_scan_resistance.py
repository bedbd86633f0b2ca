"""An audit of a table that is larger than remote memory leaves the hot set on the memory nodes."""
from random import Random

from harness import eventually, load_cold_table

HOT_PAGES = 1500  # Half of remote memory.
ROWS_IN_A_PAGE = 16


def test_full_memory_nodes_keep_the_hot_set_through_scans(start_cluster):
    cluster = start_cluster(standbys=0, local_cache="8MiB", remote_memory="48MiB")
    load_cold_table(cluster, 5 * HOT_PAGES * ROWS_IN_A_PAGE, is_random=True)
    random = Random(1)

    def reads_of(statements):
        before = cluster.counters()
        with cluster.connect() as connection:
            for statement in statements:
                connection.execute(statement)
        after = cluster.counters()
        return {tier: after[f"{tier}_reads"] - before[f"{tier}_reads"] for tier in ("remote", "storage")}

    def share_of_hot_misses_from_storage():
        reads = reads_of([f"SELECT filler FROM cold WHERE id = {random.randrange(HOT_PAGES * ROWS_IN_A_PAGE)}" for _ in range(2000)])
        return reads["storage"] / sum(reads.values())

    eventually(lambda: share_of_hot_misses_from_storage() < 0.04)
    for helpers in (0, 2):
        scans = reads_of([f"SET max_parallel_workers_per_gather = {helpers}", *["SELECT sum(length(filler)) FROM cold"] * 3])
        assert scans["storage"] > 6 * HOT_PAGES
        assert share_of_hot_misses_from_storage() < 0.08
