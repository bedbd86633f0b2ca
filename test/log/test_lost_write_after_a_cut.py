"""One keeper had a transaction that never committed, and cut it off when the next primary came. The write that put the true log in
its place is lost: one sector holds what it held before, with a checksum that is right. That must be mended as damage, whether or not
the old transaction ends where a group of the true log does. In the controls the same sector is zeroed."""
import os
import shutil
import signal
import time

import pytest

from harness import eventually
from harness.marks import needs_root
from harness.rig import Rig, private_network

SECTOR, MARKER_BYTES = 512, 8
PRIMARY, STANDBY = 11, 12


def lose_a_write(rig, longer_by, damage):
    rig.add_keepers([1, 2, 3], "--log-limit", "64MiB")
    rig.add_database(PRIMARY)
    rig.sql_somewhere([PRIMARY], "CREATE TABLE t (id int PRIMARY KEY, v text)")
    rig.add_database(STANDBY)
    rig.wait_until_healthy(5)
    client = rig.connect(PRIMARY)
    client.execute("INSERT INTO t VALUES (1, 'first')")

    rig.cut((PRIMARY, 2), (PRIMARY, 3), (STANDBY, 1), (1, 2), (1, 3))
    client.pgconn.send_query(b"INSERT INTO t VALUES (2, 'never committed%s')" % (b"!" * longer_by))
    segment = rig.data[1] / "log" / "000000000000.log"
    eventually(lambda: b"never committed" in segment.read_bytes())
    rig.processes[PRIMARY].send_signal(signal.SIGSTOP)
    rig.kill(1)
    before = segment.read_bytes()
    at = before.index(b"never committed") // SECTOR * SECTOR

    rig.sql_somewhere([STANDBY], "INSERT INTO t VALUES (3, 'truly committed')")
    rig.kill(PRIMARY)
    rig.cut()
    rig.start(1)
    rig.start(PRIMARY)
    rig.wait_until_healthy(5)
    rig.processes[1].send_signal(signal.SIGUSR1)  # So that its store will have to read that log again.
    time.sleep(1.5)  # Keeper 1 has cut its log, has the true one, and has saved where that ends.
    rig.kill(1)
    with open(segment, "r+b") as file:
        os.pwrite(file.fileno(), before[at:at + SECTOR] if damage == "old" else bytes(SECTOR), at)
    rig.start(1)
    rig.wait_until_healthy(5)


@needs_root
@pytest.mark.parametrize("damage", ["zeroed", "old"], ids=["control", "lost_write"])
def test_queries_show_what_was_committed(damage):
    with private_network(), Rig() as rig:
        lose_a_write(rig, MARKER_BYTES, damage)
        for _ in range(40):
            rig.run("switchover", check=False)  # So that the page is read from some store.
            assert rig.sql_somewhere([PRIMARY, STANDBY], "SELECT * FROM t ORDER BY id") == [(1, "first"), (3, "truly committed")]


@needs_root
@pytest.mark.parametrize("damage", ["zeroed", "old"], ids=["control", "lost_write"])
def test_the_commit_outlasts_the_bad_disk(damage):
    with private_network(), Rig() as rig:
        lose_a_write(rig, MARKER_BYTES, damage)
        for _ in range(40):
            rig.run("switchover", check=False)
            if rig.sql_somewhere([PRIMARY, STANDBY], "SELECT count(*) FROM t WHERE id = 2") == [(1,)]:
                break
        rig.sql_somewhere([PRIMARY, STANDBY], "UPDATE t SET v = 'other' WHERE id = 1")
        for _ in range(4):
            rig.run("switchover", check=False)
            rig.sql_somewhere([PRIMARY, STANDBY], "SELECT * FROM t")
        time.sleep(3)
        rig.kill(1)
        shutil.rmtree(rig.data[1])  # The operator replaces the bad disk.
        rig.start(1)
        time.sleep(1)
        rig.wait_until_healthy(5)
        rig.run("switchover", check=False)
        assert rig.sql_somewhere([PRIMARY, STANDBY], "SELECT * FROM t ORDER BY id") == [(1, "other"), (3, "truly committed")]


@needs_root
@pytest.mark.parametrize("damage", ["zeroed", "old"], ids=["control", "lost_write"])
def test_the_node_mends_itself(damage):
    with private_network(), Rig() as rig:
        lose_a_write(rig, 0, damage)
        rig.kill(1)
        rig.start(1)
        rig.wait_until_healthy(5)
        deadline = time.monotonic() + 25
        while (verified := rig.run("verify", check=False)).returncode != 0 and time.monotonic() < deadline:
            time.sleep(1)
        assert verified.returncode == 0, f"status: {rig.status()['health']}\n{verified.stdout}"
