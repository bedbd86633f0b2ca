"""Stores that were restored to another position than the keepers do not end up in the running cluster.

That holds even if the one keeper that confirms their first start was restored like them, and is then restored again.
"""
import shutil
import time

import pytest

from harness import eventually, noise
from harness.machines import DATABASE, KEEPERS, create_cluster

from .tools import wait_until_healthy

STORES = (4, 5, 6)


def restore(machines, number, backup):
    shutil.rmtree(machines.disk(number), ignore_errors=True)
    machines.run_on(number, "storage", "--create" if number in KEEPERS else "--keepers", machines.addresses(KEEPERS),
                    "--restore", f"{machines.servers}/daily/{backup}", "--stores", machines.addresses(STORES))


@pytest.mark.parametrize("backup_of_some", [pytest.param("monday", id="control"), "tuesday"])
def test_a_store_that_differs_does_not_serve(machines, backup_of_some):
    machines.config.write_text(machines.config.read_text().replace("archive =", "# archive ="))
    create_cluster(machines)
    machines.sql("CREATE TABLE account (id int PRIMARY KEY, balance int, filler text)")
    machines.sql(f"INSERT INTO account SELECT id, 100, {noise(3000)} FROM generate_series(1, 40000) id")
    time.sleep(3)
    machines.operate("backup", "--to", f"{machines.servers}/daily/monday")
    machines.sql("UPDATE account SET balance = 0 WHERE id % 100 = 0")  # The mistake.
    machines.operate("backup", "--to", f"{machines.servers}/daily/tuesday", "--incremental")
    machines.kill(DATABASE, *KEEPERS)
    for number in KEEPERS:
        shutil.rmtree(machines.disk(number))

    machines.choose_cluster_id()
    for number in KEEPERS + STORES:
        restore(machines, number, "monday" if number in KEEPERS[1:] else backup_of_some)
    machines.start("storage", KEEPERS[0])  # It is the first to answer.
    for number in STORES:
        machines.start("storage", number, "--keepers", machines.addresses(KEEPERS))
    time.sleep(2)
    for number in KEEPERS[1:]:
        machines.start("storage", number)
    machines.start("database", DATABASE, "--clients", machines.address(DATABASE, 2))
    time.sleep(3)

    machines.kill(KEEPERS[0])  # No primary has started, and its log has said why.
    restore(machines, KEEPERS[0], "monday")
    machines.start("storage", KEEPERS[0])
    if backup_of_some == "monday":
        wait_until_healthy(machines)
        assert machines.sql("SELECT balance, count(*) FROM account GROUP BY balance") == [(100, 40000)]
    else:
        eventually(lambda: all(machines.processes[number].poll() for number in STORES))
