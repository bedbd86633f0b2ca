"""All keepers' directories are put back from a cold copy, and the primary was not stopped first. It must make way for a primary of
the copy. And each keeper hears of a checkpoint beyond its log, whose pages no peer has, and must not give up its log for those.
In the control the database nodes are stopped first."""
import shutil
import signal
import time

import pytest

from harness import eventually
from harness.operators_word import confirm
from harness.rig import Rig

KEEPERS, DATABASES = [1, 2, 3], [11, 12]


@pytest.mark.parametrize("stopped", [DATABASES, []], ids=["control", "left_running"])
def test_a_copy_that_was_put_back_is_not_ruined(stopped):
    with Rig() as rig:
        rig.add_keepers(KEEPERS, "--log-limit", "16MiB")
        for number in DATABASES:
            rig.add_database(number)
        rig.sql_somewhere(DATABASES, "CREATE TABLE t (id int PRIMARY KEY, v text)")
        rig.sql_somewhere(DATABASES, "INSERT INTO t VALUES (0, 'in the copy')")
        for number in KEEPERS:
            rig.kill(number, signal.SIGTERM)
        for number in KEEPERS:
            shutil.copytree(rig.data[number], rig.directory / f"copy-{number}")
            rig.start(number)
        rig.wait_until_healthy(5)
        for batch in range(1, 31):  # So that the checkpoint moves on.
            rig.sql_somewhere(DATABASES, f"INSERT INTO t SELECT {batch} * 1000 + g, repeat('y', 1000) FROM generate_series(0, 999) g")
        eventually(lambda: rig.run("switchover", check=False).returncode == 0)
        rig.wait_until_healthy(5)
        time.sleep(1)

        for number in stopped + KEEPERS:
            rig.kill(number)
        for number in KEEPERS:
            shutil.rmtree(rig.data[number])
            (rig.directory / f"copy-{number}").rename(rig.data[number])
            rig.start(number)
        time.sleep(5)
        for number in KEEPERS:
            rig.kill(number)
        for number in KEEPERS:
            rig.start(number, "--trust-disk")
            confirm(rig.data[number])
        for number in stopped:
            rig.start(number)
        assert rig.sql_somewhere(DATABASES, "SELECT v FROM t WHERE id = 0", timeout_s=25) == [("in the copy",)]
        for number in rig.processes.keys() - {99}:
            rig.kill(number)
        for number in KEEPERS + DATABASES:
            rig.start(number)
        assert rig.sql_somewhere(DATABASES, "SELECT v FROM t WHERE id = 0", timeout_s=25) == [("in the copy",)]
