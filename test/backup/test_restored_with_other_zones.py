"""The storage nodes of one restore are given different --zones (or --stores), and nothing notices.

Each node works out the first placement by itself, and all give it the same version. Only the positions are compared. So
the nodes disagree for good about who holds which shard: some shards have one copy or none, no node repairs that, and
`status` says Healthy. Either some step must refuse, or the cluster must come to have three copies of every page.
"""
import shutil
import time

import pytest

from harness.machines import DATABASE, KEEPERS, add_rows, create_cluster
from harness.marks import known_bug

from .tools import status_of

STORES = (4, 5, 6)


@pytest.mark.parametrize("forgotten_on", [pytest.param((), id="control"), pytest.param(STORES, id="forgotten_on_the_stores")])
@known_bug("backup 14", case="forgotten_on_the_stores", strict=False)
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

    for _ in range(10):
        time.sleep(3)
        verify = machines.operate("verify", check=False)
        if verify.returncode == 0:
            return
    assert status_of(machines)["health"] != "healthy", verify.stdout
