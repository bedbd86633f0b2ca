"""A flipped bit in a memory node's copy of a leaf changes no answer, also of a descending scan, whose lower key lies before the leaf.

The test stands in for bad RAM by writing to /proc/PID/mem, so it needs the right to trace the node. One damaged
key in a leaf is enough; it damages ten for each merchant only so that some are sure to lie on a search path.
"""
import re

import pytest

from harness import Cluster, eventually
from harness.process_memory import private_regions

MERCHANTS, ROWS = 1000, 100


def flip_one_bit_in_the_keys_of_rows_70_to_79(pid):
    flipped = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for start, slots in private_regions(pid, 48 << 20, 256 << 20):
            for key in re.finditer(b"ref-07", slots):
                memory.seek(start + key.start() + 5)
                memory.write(b"3")  # 0x37 becomes 0x33.
                flipped += 1
    return flipped


@pytest.mark.parametrize("order", ["ASC", "DESC"])  # ASC is the control, and passes.
def test_a_damaged_copy_never_changes_an_answer(order):
    with Cluster(memory_nodes=1, remote_memory="64MiB", local_cache="1MiB", standbys=0) as cluster:
        cluster.sql("CREATE TABLE payment (merchant bigint, ref text, note text, PRIMARY KEY (merchant, ref))")
        cluster.sql(f"""INSERT INTO payment SELECT m, 'ref-' || right((1000 + r)::text, 3), repeat('x', 100 + m % 7)
                        FROM generate_series(1, {MERCHANTS}) m, generate_series(1, {ROWS}) r""")
        eventually(lambda: cluster.status()["health"] == "healthy")
        assert cluster.sql("SELECT count(note) FROM payment") == [(MERCHANTS * ROWS,)]
        try:
            assert flip_one_bit_in_the_keys_of_rows_70_to_79(cluster.node("memory-0")["pid"]) > MERCHANTS // 2
        except PermissionError:
            pytest.skip("may not write to the memory node's memory")

        with cluster.connect() as connection:
            query = f"SELECT ref FROM payment WHERE merchant = %s AND ref <= 'ref-060' ORDER BY ref {order}"
            # Far apart, so that each query meets its leaves for the first time.
            merchants = [*range(1, MERCHANTS, 4), *range(3, MERCHANTS, 4)]
            counts = {merchant: len(connection.execute(query, [merchant]).fetchall()) for merchant in merchants}
        assert {merchant: count for merchant, count in counts.items() if count != 60} == {}
