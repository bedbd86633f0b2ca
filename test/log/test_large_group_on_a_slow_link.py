"""One ordinary DELETE makes a group of 15 MiB, which travels as one message. Heartbeats queue behind it, a keeper does not count a message that
is still arriving as a sign of life, and the writer drops a link that has not answered for 2 s and sends the group again from its start (R11)."""
import time

import psycopg
import pytest

from harness.marks import known_bug, needs_root
from harness.rig import Rig, private_network

PRIMARY, STANDBY = 11, 12
DELETE = "DELETE FROM t WHERE id <= 15000"


def start(rig, databases, megabits):
    rig.add_keepers([1, 2, 3], "--log-limit", "256MiB")
    rig.add_database(PRIMARY, cache="256MiB")
    rig.sql_somewhere([PRIMARY], "CREATE TABLE t (id int PRIMARY KEY, memo text);"
                                 "INSERT INTO t SELECT id, repeat('x', 1000) FROM generate_series(1, 20000) id")
    if STANDBY in databases:
        rig.add_database(STANDBY, cache="256MiB")
    rig.wait_until_healthy(3 + len(databases))
    time.sleep(2)
    rig.limit_rate(databases, megabits)


@needs_root
@pytest.mark.parametrize("megabits", [10_000, 300], ids=["control", "300-mbit"])
@known_bug("log 5", case="300-mbit")
def test_a_delete_does_not_depose_the_primary(megabits):
    """The standby takes over, the commit is lost with 08007, and the same happens each time that it is tried again."""
    with private_network(), Rig() as rig:
        start(rig, [PRIMARY, STANDBY], megabits)
        rig.sql(PRIMARY, DELETE)
        assert rig.status()["epoch"] == 1


@needs_root
@known_bug("log 5", strict=False)
def test_a_delete_does_not_stop_the_log_for_good():
    """At 100 Mbit/s the group never arrives. Without a standby nothing commits and nothing is read ever again, and `status` blames the disks."""
    with private_network(), Rig() as rig:
        start(rig, [PRIMARY], 100)
        try:
            rig.sql(PRIMARY, DELETE)
        except psycopg.Error as failure:
            print(failure)
        rig.sql_somewhere([PRIMARY], "INSERT INTO t VALUES (0, 'later')", timeout_s=45)
