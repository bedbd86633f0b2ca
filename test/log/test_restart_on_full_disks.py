"""The storage nodes' disks fill up. The log goes on in its recycled segments, and the page stores buffer its redo, until commits
are refused with class 53. Then the operator restarts the storage nodes, one at a time. Reads must still go on.

A store keeps hot pages as images, so far more log fits its buffer than the buffer's size. It must fit in a replay too."""
import contextlib
import itertools
import signal
import time

import psycopg
import pytest

from chaos.disks import Volume
from harness.marks import needs_root
from harness.rig import Rig

PRIMARY, STANDBY, KEEPERS = 11, 12, (1, 2, 3)


def update_until_refused(connection):
    for turn in itertools.count():
        first = turn % 10 * 1000
        try:
            connection.execute(f"UPDATE hot SET n = n + 1, memo = repeat('{chr(97 + turn % 23)}', 100) WHERE id >= {first} AND id < {first + 1000}")
        except psycopg.Error as refusal:
            assert refusal.sqlstate.startswith("53")
            return turn


def files_of_log(disks):
    return [sum(file.name.startswith("0") for file in (disk.data / "log").iterdir()) for disk in disks]


@needs_root
@pytest.mark.parametrize("restarted", [(), KEEPERS], ids=["control", "restarted"])
def test_reads_go_on(tmp_path, restarted):
    with contextlib.ExitStack() as stack:
        disks = [stack.enter_context(contextlib.closing(Volume(tmp_path / str(number), "300M"))) for number in KEEPERS]
        rig = stack.enter_context(Rig())
        rig.data = {number: disk.data for number, disk in zip(KEEPERS, disks)}
        rig.add_keepers(KEEPERS, "--log-limit", "128MiB", "--buffer", "16MiB")
        rig.add_database(PRIMARY)
        rig.sql_somewhere([PRIMARY], "CREATE TABLE hot (id int PRIMARY KEY, n int, memo text);"
                                     "INSERT INTO hot SELECT id, 0, repeat('-', 100) FROM generate_series(0, 9999) id")
        rig.add_database(STANDBY)
        rig.wait_until_healthy(5)

        with rig.connect(PRIMARY) as connection:
            # One burst brings the log to its full size, which it then keeps, as spare segments.
            for number in KEEPERS:
                rig.processes[number].send_signal(signal.SIGUSR1)
            updates = update_until_refused(connection)
            for number in KEEPERS:
                rig.processes[number].send_signal(signal.SIGUSR2)
            time.sleep(8)
            files = files_of_log(disks)
            for disk in disks:
                disk.fill()
            updates += update_until_refused(connection)
            assert files_of_log(disks) == files  # Or the program that has filled the disk could take them too.

        for number in restarted:
            rig.kill(number, signal.SIGTERM)
            rig.start(number)
            time.sleep(3)
        print(rig.run("status").stdout)
        rig.run("switchover", check=False)
        assert rig.sql_somewhere([STANDBY, PRIMARY], "SELECT sum(n) FROM hot", timeout_s=40) == [(1000 * updates,)]
