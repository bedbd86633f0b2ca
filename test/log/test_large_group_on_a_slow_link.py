"""One ordinary DELETE makes a group of 15 MiB, which takes seconds to send on a slow link. Meanwhile the keepers must not take
the writer for dead, nor the writer the keepers (R11)."""
import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import noise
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
def test_a_delete_does_not_depose_the_primary(megabits):
    with private_network(), Rig() as rig:
        start(rig, [PRIMARY, STANDBY], megabits)
        rig.sql(PRIMARY, DELETE)
        assert rig.status()["epoch"] == 1


@needs_root
def test_a_delete_does_not_stop_the_log_for_good():
    with private_network(), Rig() as rig:
        start(rig, [PRIMARY], 100)
        try:
            rig.sql(PRIMARY, DELETE)
        except psycopg.Error as failure:
            print(failure)
        rig.sql_somewhere([PRIMARY], "INSERT INTO t VALUES (0, 'later')", timeout_s=45)


@needs_root
@pytest.mark.parametrize("megabits", [10, 1], ids=["10-mbit", "1-mbit"])
def test_nor_does_one_that_is_too_large_to_be_waited_for_depose_the_primary(megabits):
    with private_network(), Rig() as rig:
        start(rig, [PRIMARY, STANDBY], megabits)
        with contextlib.suppress(psycopg.OperationalError):  # It may end in doubt.
            rig.sql(PRIMARY, "DELETE FROM t WHERE id <= 2500")
        assert rig.status()["epoch"] == 1


@needs_root
@known_bug("link that narrows under load", strict=False)
def test_nor_do_commits_that_are_under_way_when_the_link_narrows():
    clients = 5
    with private_network(), Rig() as rig, ThreadPoolExecutor(clients) as pool:
        rig.add_keepers([2, 3, 4])
        rig.add_database(PRIMARY, cache="32MiB")
        rig.sql_somewhere([PRIMARY], "CREATE TABLE t (id int PRIMARY KEY, memo text); INSERT INTO t SELECT id, '' FROM generate_series(0, 9) id")
        rig.add_database(STANDBY)
        rig.wait_until_healthy(5)
        end = time.monotonic() + 15

        def write(id):
            draw = random.Random(id)
            while time.monotonic() < end:
                with contextlib.suppress(psycopg.Error):
                    rig.sql(PRIMARY, f"UPDATE t SET memo = {noise(draw.choice(range(7)) + draw.choice([3000, 9000, 20000]))} WHERE id = {id}")
                time.sleep(0.02)

        writers = pool.map(write, range(clients))
        time.sleep(2)
        rig.limit_rate([PRIMARY], 1)
        list(writers)
        assert "taking over" not in rig.log(STANDBY)
