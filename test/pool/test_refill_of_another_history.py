"""A refill must not bring pages of another history from the other zone's pool (D13, I2, H12).

A copy of the disks is put back. Both histories change the same rows at the same positions of the log: the abandoned one sets
their balances to 66, and the present one to 111."""
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import eventually, is_running
from harness.operators_word import up_on_trust

pytestmark = pytest.mark.slow
ROUNDS, ROWS = 6, 60_000
BALANCES = "SELECT balance, count(*) FROM wallet GROUP BY 1 ORDER BY 1"
EXPECTED = [(100, ROWS - 100 * ROUNDS), (111, 100 * ROUNDS)]


def is_healthy(cluster):
    return cluster.status()["health"] == "healthy"


def kill_all(cluster, roles=None):
    pids = [node["pid"] for node in cluster.status()["nodes"] if node["pid"] and (roles is None or node["role"] in roles)]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: not any(map(is_running, pids)))


def take_copy(cluster, copy, pattern):
    for disk in cluster.directory.glob(pattern):
        shutil.copytree(disk, copy / disk.name)


def put_back(cluster, copy):
    for disk in copy.iterdir():
        shutil.rmtree(cluster.directory / disk.name)
        shutil.move(disk, cluster.directory / disk.name)


def position(connection):
    return int(connection.execute("SELECT pg_wal_lsn_diff(pg_current_wal_insert_lsn(), '0/0')").fetchone()[0])


def pad_until(connection, target):
    """Writes rows of no meaning until the log ends at that position. A tick of the clock may spoil it."""
    def insert(size):
        before = position(connection)
        time.sleep(0.003)
        connection.execute(f"INSERT INTO pad VALUES (1, repeat('x', {size}))")
        return position(connection) - before - size

    overheads = []
    for _ in range(100):
        connection.execute("DELETE FROM pad")
        left = target - position(connection)
        if left < 1700:
            insert(left - max(overheads, key=overheads.count))
            time.sleep(0.003)
            return
        overheads.append(insert(400))


def set_balances(cluster, start, balance):
    with cluster.connect() as connection:
        for number in range(ROUNDS):
            pad_until(connection, start + 20_000 * (number + 1))
            connection.execute(f"UPDATE wallet SET balance = {balance} WHERE id = ANY (%s)", [list(range(number * 100, ROWS, ROWS // 100))])


def load(cluster):
    cluster.sql("CREATE TABLE pad (id int PRIMARY KEY, memo text); CREATE TABLE wallet (id int PRIMARY KEY, balance bigint, memo text);"
                f"INSERT INTO wallet SELECT i, 100, repeat('x', 1000) FROM generate_series(0, {ROWS - 1}) i")
    eventually(lambda: is_healthy(cluster))
    with cluster.connect() as connection:
        return position(connection)


def test_a_standby_that_has_kept_running_gives_no_page_of_the_abandoned_history(start_cluster, tmp_path):
    """Only the keepers' directories are put back. Storage is slow, so that the refill lasts a few seconds, as a real one would."""
    cluster = start_cluster(zones=3, memory_nodes=2, local_cache="2MiB", slow_storage="true", slow_storage_rate=600)
    start = load(cluster)
    kill_all(cluster, ["primary", "storage"])
    take_copy(cluster, tmp_path, "storage-*")
    cluster.up()
    eventually(lambda: is_healthy(cluster))
    set_balances(cluster, start, 66)
    eventually(lambda: is_healthy(cluster))
    time.sleep(1)

    primary, standby = cluster.primary(), cluster.nodes("standby")[0]
    log = cluster.directory / "logs" / f"{primary['name']}.log"
    terms = log.read_text().count("leading in epoch")
    kill_all(cluster, ["primary", "storage"])
    put_back(cluster, tmp_path)
    os.kill(standby["pid"], signal.SIGSTOP)  # It only decides who wins the election.
    with ThreadPoolExecutor(1) as thread:
        starting = thread.submit(up_on_trust, cluster)
        try:
            eventually(lambda: log.read_text().count("leading in epoch") > terms)
        finally:
            os.kill(standby["pid"], signal.SIGCONT)
        starting.result()
    eventually(lambda: is_healthy(cluster))

    set_balances(cluster, start, 111)
    time.sleep(1)
    cluster.sql("SELECT count(memo) FROM wallet")  # It takes the changed leaves out of the local cache.
    assert cluster.sql(BALANCES) == EXPECTED


def test_nor_does_a_memory_node_that_returns_late_with_kept_pages(start_cluster, tmp_path):
    """All disks are put back. A memory node of the standby's zone stays down, and returns while one of the primary's is refilled."""
    cluster = start_cluster(zones=3, memory_nodes=2, keep_memory="true", local_cache="2MiB")
    commands = {node["name"]: Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1] for node in cluster.nodes("memory")}

    def reboot(name):
        subprocess.run([*commands[name], "--free-memory"], check=True)

    start = load(cluster)
    kill_all(cluster)
    take_copy(cluster, tmp_path, "*-[0-9]")

    cluster.up()
    for _ in range(4):  # The history that will be given up has had a few primaries.
        eventually(lambda: is_healthy(cluster))
        cluster.run("switchover")
    set_balances(cluster, start, 66)
    eventually(lambda: is_healthy(cluster))
    time.sleep(1)
    kill_all(cluster)

    put_back(cluster, tmp_path)
    for name in "memory-0", "memory-1", "memory-3":
        reboot(name)
    cluster.up()
    cluster.kill("memory-2")
    eventually(lambda: cluster.metrics(cluster.nodes("standby")[0]["name"])["spillway_standby_warm"], tolerate=(KeyError, IndexError))
    if cluster.primary()["zone"] != "zone-a":
        cluster.run("switchover")
    assert cluster.sql("SELECT balance, count(*) FROM wallet GROUP BY 1") == [(100, ROWS)]
    set_balances(cluster, start, 111)
    assert cluster.sql(BALANCES) == EXPECTED
    eventually(lambda: cluster.metrics("database-1")["spillway_standby_warm"])
    time.sleep(2)

    cluster.up()
    cluster.kill("memory-0")
    reboot("memory-0")
    cluster.up()
    eventually(lambda: is_healthy(cluster))
    assert cluster.sql(BALANCES) == EXPECTED
