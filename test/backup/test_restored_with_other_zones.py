"""The storage nodes of one restore are given different --zones.

Each node works out the first placement by itself, so they disagree about who holds which shard, at one position and version.
Those that differ from the keepers must stop.
"""
import shutil

import pytest

from harness import eventually
from harness.machines import DATABASE, KEEPERS, add_rows, create_cluster

from .tools import status_of

STORES = (4, 5, 6)


@pytest.mark.parametrize("forgotten_on", [pytest.param((), id="control"), pytest.param(STORES, id="forgotten_on_the_stores")])
def test_a_restored_cluster_that_is_healthy_has_all_its_copies(machines, forgotten_on):
    backup = f"{machines.servers}/daily/monday"
    machines.config.write_text(machines.config.read_text().replace("archive =", "# archive ="))
    create_cluster(machines)
    add_rows(machines, 0, 40_000)
    machines.operate("backup", "--to", backup)
    machines.kill(DATABASE, *KEEPERS)
    for number in KEEPERS:
        shutil.rmtree(machines.disk(number))

    machines.choose_cluster_id()
    for number in KEEPERS + STORES:
        zones = [] if number in forgotten_on else ["--zones", "a,a,b,b,c,c"]
        if machines.run_on(number, "storage", "--create" if number in KEEPERS else "--keepers", machines.addresses(KEEPERS),
                           "--restore", backup, "--stores", machines.addresses(STORES), *zones, check=False).returncode:
            return
    for number, zone in zip(KEEPERS + STORES, "aabbcc"):
        machines.start("storage", number, "--zone", zone, *(["--keepers", machines.addresses(KEEPERS)] if number in STORES else []))
    machines.start("database", DATABASE, "--clients", machines.address(DATABASE, 2))

    if forgotten_on:
        eventually(lambda: all(machines.processes[number].poll() for number in forgotten_on))
        assert status_of(machines)["health"] != "healthy"
    else:
        eventually(lambda: machines.operate("verify", check=False).returncode == 0)
