"""Replacing the keeper of a cluster that has only one (O1)."""
import contextlib

from harness import eventually
from harness.machines import DATABASE, Machines


def test_beside_one_more_store_it_is_refused_until_a_second_has_been_added(tmp_path):
    def add_store(number):
        machines.start("storage", number, "--keepers", machines.address(1))
        eventually(lambda: machines.metrics(number)["spillway_store_shards"] == 256, tolerate=OSError)

    with contextlib.ExitStack() as cleanup:
        machines = Machines(tmp_path, cleanup)
        machines.run_on(1, "storage", "--create", machines.address(1))
        machines.start("storage", 1)
        machines.start_database_node(DATABASE)
        machines.sql("CREATE TABLE entry (id int)")
        add_store(4)
        machines.wait_until_healthy_with(3)
        machines.start("storage", 6)
        eventually(lambda: len(machines.status()["nodes"]) == 4)
        order = ("replace-storage", "storage-127.0.2.1", "--with", "storage-127.0.2.6")
        eventually(lambda: "add one before replacing" in machines.operate(*order, check=False).stderr)

        add_store(5)
        machines.operate(*order)
        machines.sql("INSERT INTO entry VALUES (1)")
