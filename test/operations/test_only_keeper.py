"""Replacing the keeper of a cluster that has only one (O1)."""
import contextlib
import subprocess

import pytest

from harness import SPILLWAY, eventually
from harness.machines import DATABASE, Machines
from harness.marks import known_bug

ORDER = ("replace-storage", "storage-127.0.2.1", "--with", "storage-127.0.2.6")


def add_store(machines, number):
    machines.start("storage", number, "--keepers", machines.address(1))
    eventually(lambda: machines.metrics(number)["spillway_store_shards"] == 256, tolerate=OSError)


def start_spare(machines):
    machines.start("storage", 6)
    eventually(lambda: ORDER[-1] in machines.operate("status", check=False).stdout)


@pytest.fixture
def machines(tmp_path):
    """A keeper, and one more store."""
    with contextlib.ExitStack() as cleanup:
        machines = Machines(tmp_path, cleanup)
        machines.run_on(1, "storage", "--create", machines.address(1))
        machines.start("storage", 1)
        machines.start_database_node(DATABASE, "--keeper-count=1")
        machines.sql("CREATE TABLE entry (id int)")
        add_store(machines, 4)
        machines.wait_until_healthy_with(3)
        yield machines


def test_beside_one_more_store_it_is_refused_until_a_second_has_been_added(machines):
    start_spare(machines)
    eventually(lambda: "add one before replacing" in machines.operate(*ORDER, check=False).stderr)

    add_store(machines, 5)
    machines.operate(*ORDER)
    machines.sql("INSERT INTO entry VALUES (1)")


def test_an_order_that_waits_for_stores_says_so(machines):
    add_store(machines, 5)
    machines.wait_until_healthy_with(4)
    start_spare(machines)
    machines.kill(4, 5)
    with subprocess.Popen([SPILLWAY, *ORDER, "--config", machines.config]) as order:
        try:
            eventually(lambda: "each page needs 3 other storage nodes" in machines.operate("status", check=False).stdout)
        finally:
            order.kill()


@known_bug("the only keeper beside a dead store")
def test_beside_a_dead_store_an_order_ends_or_is_refused(machines):
    add_store(machines, 5)
    machines.wait_until_healthy_with(4)
    start_spare(machines)
    machines.kill(5)
    with subprocess.Popen([SPILLWAY, *ORDER, "--config", machines.config]) as order:
        try:
            eventually(lambda: order.poll() is not None or "each page needs 3 other" in machines.operate("status", check=False).stdout)
            assert order.poll() is not None
        finally:
            order.kill()
