"""What database nodes remember of the keepers shuts out a liar, and follows true replacements (docs/security.md)."""
import contextlib
import json
import shutil

import pytest

from harness import eventually
from harness.machines import DATABASE, ETCD, KEEPERS, Machines, create_cluster
from operations.test_names import insist, wait_until_known

from .test_lone_keeper import edit_control, encoded

STANDBY = 41


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Machines(tmp_path, cleanup)


def remembered_by(machines, database):
    return set(json.loads((machines.disk(database) / "roster.json").read_text())["keeper_memory"]["members"])


def await_memory(machines, database, keepers):
    eventually(lambda: remembered_by(machines, database) == set(map(machines.address, keepers)), tolerate=OSError)


def start_successor(machines, number):
    machines.start("storage", number)
    wait_until_known(machines, f"storage-127.0.2.{number}", number)


def replace(machines, leaving, joining):
    start_successor(machines, joining)
    insist(machines, "replace-storage", f"storage-127.0.2.{leaving}", "--with", f"storage-127.0.2.{joining}")
    machines.kill(leaving)


def test_a_node_that_has_missed_two_replacements_leads_with_the_help_of_etcd(machines):
    create_cluster(machines)
    machines.start_database_node(STANDBY)
    await_memory(machines, STANDBY, KEEPERS)
    machines.kill(STANDBY)
    replace(machines, 3, 4)
    replace(machines, 2, 5)
    machines.start_database_node(STANDBY)
    await_memory(machines, STANDBY, (1, 4, 5))
    insist(machines, "switchover", "--to", f"database-127.0.2.{STANDBY}")


def test_without_etcd_it_leads_once_the_operator_names_the_keepers(machines, tmp_path, capfd):
    create_cluster(machines)
    await_memory(machines, DATABASE, KEEPERS)
    shutil.copy(machines.disk(DATABASE) / "roster.json", tmp_path)
    replace(machines, 3, 4)
    replace(machines, 2, 5)
    machines.kill(DATABASE, ETCD)
    shutil.copy(tmp_path / "roster.json", machines.disk(DATABASE))

    machines.start_database_node(DATABASE)
    eventually(lambda: "name them all in --storage-nodes" in capfd.readouterr().err)
    machines.kill(DATABASE)
    machines.start("database", DATABASE, "--clients", machines.address(DATABASE, 2), "--storage-nodes", machines.addresses((1, 4, 5)))
    assert machines.sql("SELECT count(*) FROM entry") == [(0,)]
    await_memory(machines, DATABASE, (1, 4, 5))


def test_a_standby_follows_a_replacement_that_etcd_has_not_told_it_of(machines, tmp_path):
    create_cluster(machines)
    machines.start_database_node(STANDBY)
    await_memory(machines, STANDBY, KEEPERS)
    machines.kill(STANDBY)
    replace(machines, 3, 4)
    machines.kill(ETCD)
    machines.start_database_node(STANDBY)
    await_memory(machines, STANDBY, (1, 2, 3, 4))
    eventually(lambda: machines.metrics(DATABASE)[f'spillway_storage_node_voting{{node="{machines.address(4)}"}}'])
    machines.kill(2, DATABASE)
    await_memory(machines, STANDBY, (1, 2, 4))  # Only a primary takes an address out.


def test_two_honest_keepers_elect_a_primary_beside_one_that_claims_to_be_alone(machines):
    create_cluster(machines)
    await_memory(machines, DATABASE, KEEPERS)
    machines.wait_until_healthy_with(4)
    machines.kill(DATABASE, 1)
    truth = b"\3" + b"".join(encoded(machines.address(number)) for number in KEEPERS)

    def claim_to_be_alone(state):
        at = state.index(truth)
        return state[:at - 8] + (1000).to_bytes(8, "little") + b"\1" + encoded(machines.address(1)) + state[at + len(truth):]
    edit_control(machines.disk(1), claim_to_be_alone)
    machines.start("storage", 1)
    eventually(lambda: machines._listens(1))
    machines.start_database_node(DATABASE)
    machines.sql("INSERT INTO entry VALUES (1, '')")
    assert sum(name.startswith("spillway_storage_node_voting") for name in machines.metrics(DATABASE)) == 3
