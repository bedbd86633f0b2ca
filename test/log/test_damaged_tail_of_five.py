"""Two keepers of five have log that never committed, and one sector of it is damaged. The other three disks are whole, and hold every
commit, so this is within A1. A takeover chooses the longer log, which nobody can read, so its keeper must give it up. That is
so even if the second keeper is damaged there too, or is dead."""
import os
import signal
import time

import pytest

from harness import eventually
from harness.marks import needs_root
from harness.rig import Rig, private_network

AHEAD, BEHIND, PRIMARY, SUCCESSOR = [1, 2], [3, 4, 5], 11, 12


def resume(killed, damaged, restarted):
    with private_network(), Rig() as rig:
        rig.add_keepers(AHEAD + BEHIND, "--log-limit", "64MiB")
        rig.add_database(PRIMARY)
        rig.sql_somewhere([PRIMARY], "CREATE TABLE t (id int PRIMARY KEY, v text)")
        rig.wait_until_healthy(6)
        client = rig.connect(PRIMARY)
        client.execute("INSERT INTO t VALUES (1, 'committed')")
        rig.cut(*[(PRIMARY, number) for number in BEHIND])
        client.pgconn.send_query(b"INSERT INTO t VALUES (2, repeat('.', 700) || 'here' || repeat('.', 700))")
        segments = {number: rig.data[number] / "log" / "000000000000.log" for number in AHEAD}
        eventually(lambda: all(b"here" in segment.read_bytes() for segment in segments.values()))
        time.sleep(1.5)  # Both have saved where their logs end.
        rig.processes[PRIMARY].send_signal(signal.SIGSTOP)  # If it were killed, its kernel would send what is left.
        for number in killed:
            rig.kill(number)
        rig.cut(*[(PRIMARY, number) for number in AHEAD + BEHIND])

        for number in damaged:
            with open(segments[number], "r+b") as file:
                os.pwrite(file.fileno(), b"H", file.read().index(b"here"))
        for number in restarted:
            rig.start(number)
        time.sleep(0.5)
        rig.add_database(SUCCESSOR)
        assert rig.sql_somewhere([SUCCESSOR], "SELECT v FROM t WHERE id = 1", timeout_s=45) == [("committed",)]


@needs_root
@pytest.mark.parametrize("damaged", [[1], [1, 2]], ids=["control", "both"])
def test_the_cluster_resumes_after_a_power_cut(damaged):
    resume(AHEAD + BEHIND, damaged, AHEAD + BEHIND)


@needs_root
@pytest.mark.parametrize("damaged", [[], [1]], ids=["control", "damaged"])
def test_three_admitted_keepers_are_enough(damaged):
    for _ in range(4):  # It goes well if keeper 1 happens to vote last.
        resume(AHEAD, damaged, [1])
