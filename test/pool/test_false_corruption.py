"""Sound data is not reported as corrupt when a memory node hiccups and storage is slow.

A changed slice is widened while its memory node is late, so storage is asked too, for the slice's oldest
version. The memory node wins. The page is evicted at its newest version and missed again. Then the first
answer from storage arrives, and its rejection must not end the second fetch.

Under load this happens by itself. Here the stores are made very slow, only to fix the order of events.
"""
import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, eventually

STORES = ["storage-0", "storage-1", "storage-2"]


@contextlib.contextmanager
def stores_that_send_a_page_a_second(cluster):
    processes = []
    try:
        for name in STORES:
            node = cluster.node(name)
            votes = f'spillway_storage_node_voting{{node="{node["address"]}"}}'
            command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
            cluster.kill(name)
            eventually(lambda: not cluster.metrics("database-0")[votes])
            processes.append(subprocess.Popen([*command, "--slow-pages-per-second=3"], stderr=subprocess.DEVNULL))
            eventually(lambda: cluster.metrics("database-0")[votes])
        yield [process.pid for process in processes]
    finally:
        for process in processes:
            process.kill()
            process.wait()


@pytest.mark.parametrize("changes_the_slices", [False, True], ids=["control", "changed"])
def test_a_late_answer_from_storage_is_no_corruption(changes_the_slices):
    wallets = range(1000, 9000, 1000)  # In eight leaves, whose answers from storage will come a second apart.
    with Cluster(memory_nodes=1, local_cache="1MiB", standbys=0) as cluster, ThreadPoolExecutor(20) as threads:
        cluster.sql("CREATE TABLE wallet (id bigint PRIMARY KEY, balance bigint, note text)")
        cluster.sql("INSERT INTO wallet SELECT g, 0, repeat('x', 100) FROM generate_series(1, 60000) g")
        writer, *readers = (cluster.connect() for _ in range(1 + len(wallets)))
        memory_node = cluster.node("memory-0")["pid"]

        def read_all(offset):
            return [threads.submit(reader.execute, "SELECT id FROM wallet WHERE id = %s", [wallet + offset])
                    for reader, wallet in zip(readers, wallets)]

        def answers(reads):
            return [read.result().fetchone()[0] for read in reads]

        def fill_the_cache_with_other_leaves():
            for wallet in range(10_000, 60_000, 40):
                writer.execute("SELECT id FROM wallet WHERE id = %s", [wallet])

        def send(number, *pids):
            for pid in pids:
                os.kill(pid, number)

        with stores_that_send_a_page_a_second(cluster) as stores:
            writer.execute("UPDATE wallet SET balance = 1 WHERE id = 59999")
            fill_the_cache_with_other_leaves()
            time.sleep(3)
            answers(read_all(0))  # The leaves are now resident as slices.

            start = time.monotonic()
            send(signal.SIGSTOP, memory_node, *stores[:2])
            changed = list(wallets) if changes_the_slices else [0]
            update = threads.submit(writer.execute, "UPDATE wallet SET balance = 1 WHERE id = ANY(%s::bigint[])", [changed])
            time.sleep(0.1)
            widenings = read_all(1)
            time.sleep(0.1)
            send(signal.SIGCONT, memory_node, *stores[:2])
            update.result()
            answers(widenings)

            time.sleep(0.3)
            fill_the_cache_with_other_leaves()
            time.sleep(max(start + 1.5 - time.monotonic(), 0))
            send(signal.SIGSTOP, memory_node)
            second_misses = read_all(1)
            time.sleep(1.7)
            send(signal.SIGCONT, memory_node)
            assert answers(second_misses) == [wallet + 1 for wallet in wallets]
