"""Names that are used again at another address, and names whose node is gone for good (O1, O3, S1, S2)."""
import contextlib
import json
import shutil
import types
import urllib.request

import pytest

from harness import eventually
from harness.intruder import Etcd
from harness.machines import DATABASE, ETCD, KEEPERS, Machines, create_cluster

STANDBY, OTHER_STANDBY = 41, 42


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Machines(tmp_path, cleanup)


def shards_of(machines, number):
    with urllib.request.urlopen(f"http://{machines.address(DATABASE, 1)}/status", timeout=30) as answer:
        return sum(link["shards"] for link in json.load(answer)["store_links"] if link["address"] == machines.address(number))


def roster_of(machines, database=DATABASE):
    return json.loads((machines.disk(database) / "roster.json").read_text())["records"]


def wait_until_known(machines, name, number, database=DATABASE):
    eventually(lambda: roster_of(machines, database)[name]["address"] == machines.address(number), tolerate=(OSError, KeyError))


def insist(machines, *words):
    """A command is refused, and changes nothing, while a node that it has to see is late to answer."""
    eventually(lambda: machines.operate(*words, check=False).returncode == 0)


def start_store(machines, number, *flags):
    machines.start("storage", number, "--keepers", machines.addresses(KEEPERS), *flags)


def test_a_new_store_with_the_name_of_a_removed_one_is_shown_and_can_be_drained(machines):
    create_cluster(machines)
    for number in 4, 5:
        start_store(machines, number, "--name", "store-d")
        eventually(lambda: shards_of(machines, number) > 0)
        machines.wait_until_healthy_with(5)
        machines.operate("drain-storage", "store-d")
        assert shards_of(machines, number) == 0
        machines.wait_until_healthy_with(4)
        machines.kill(number)


@pytest.mark.parametrize("last_name", ["storage-127.0.2.3", "new"])
def test_a_dead_keeper_is_replaced_although_its_successor_has_taken_its_name(machines, last_name):
    taken = "storage-127.0.2.3"
    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    machines.kill(3)
    machines.start("storage", 4, "--name", taken)
    wait_until_known(machines, taken, 4)
    machines.kill(4)
    machines.start("storage", 4, "--name", last_name)
    wait_until_known(machines, last_name, 4)
    assert "Give the address" in machines.operate("replace-storage", taken, "--with", last_name, check=False).stderr
    insist(machines, "replace-storage", machines.address(3), "--with", last_name)
    if last_name != taken:
        insist(machines, "drain-storage", taken)
    machines.wait_until_healthy_with(4)


def test_the_former_name_of_a_keeper_is_struck_off_and_the_keeper_stays(machines):
    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    machines.kill(3)
    machines.start("storage", 3, "--name", "renamed")
    insist(machines, "drain-storage", "storage-127.0.2.3")
    machines.wait_until_healthy_with(4)


def test_a_dead_standby_is_forgotten_and_counts_again_if_it_comes_back(machines):
    name = f"database-127.0.2.{STANDBY}"
    create_cluster(machines)
    for number in STANDBY, OTHER_STANDBY:
        machines.start_database_node(number)
    machines.wait_until_healthy_with(6)
    for number in DATABASE, OTHER_STANDBY:
        wait_until_known(machines, name, STANDBY, number)
    eventually(lambda: "stop it first" in machines.operate("drain-memory", name, check=False).stderr)

    machines.kill(STANDBY)
    machines.operate("drain-memory", name)
    eventually(lambda: all(name not in roster_of(machines, number) for number in (DATABASE, OTHER_STANDBY)))
    machines.wait_until_healthy_with(5)

    machines.start_database_node(STANDBY)
    machines.wait_until_healthy_with(6)
    machines.operate("switchover", "--to", name)


def test_a_forgotten_standby_that_came_back_counts_for_a_node_that_was_off_meanwhile(machines):
    name = f"database-127.0.2.{STANDBY}"
    create_cluster(machines)
    for number in STANDBY, OTHER_STANDBY:
        machines.start_database_node(number)
    for number in DATABASE, OTHER_STANDBY:
        wait_until_known(machines, name, STANDBY, number)
    machines.kill(STANDBY)
    insist(machines, "drain-memory", name)
    eventually(lambda: all(name not in roster_of(machines, number) for number in (DATABASE, OTHER_STANDBY)))

    machines.kill(OTHER_STANDBY)
    machines.start_database_node(STANDBY)
    wait_until_known(machines, name, STANDBY)
    machines.kill(STANDBY)
    machines.start_database_node(OTHER_STANDBY)
    insist(machines, "switchover", "--to", f"database-127.0.2.{OTHER_STANDBY}")
    eventually(lambda: name in [node["name"] for node in machines.status()["nodes"]], tolerate=ValueError)


def test_a_forgotten_standby_whose_record_is_put_back_stays_forgotten_until_it_runs(machines):
    name = f"database-127.0.2.{STANDBY}"
    create_cluster(machines)
    etcd = Etcd(types.SimpleNamespace(etcd_url=lambda: f"http://{machines.address(ETCD)}", id=lambda: machines._cluster))
    machines.start_database_node(STANDBY)
    wait_until_known(machines, name, STANDBY)
    record = etcd.get(f"roster/nodes/{name}")
    machines.kill(STANDBY)
    insist(machines, "drain-memory", name)
    eventually(lambda: name not in roster_of(machines))

    etcd.put(f"roster/nodes/{name}", record)
    machines.kill(DATABASE)
    machines.start_database_node(DATABASE)
    machines.sql("SELECT 1")  # So it has looked at etcd, and saved what it saw.
    assert name not in roster_of(machines)
    machines.wait_until_healthy_with(4)
    etcd.wipe()
    machines.wait_until_healthy_with(4)
    assert not etcd.get(f"roster/nodes/{name}")

    machines.start_database_node(STANDBY)
    wait_until_known(machines, name, STANDBY)
    machines.kill(STANDBY)
    assert name in [node["name"] for node in eventually(machines.status, tolerate=ValueError)["nodes"]]


@pytest.mark.parametrize("keeps_log", [True, False])
def test_a_storage_node_that_died_before_it_had_a_part_is_removed(machines, keeps_log):
    create_cluster(machines)
    machines.start("storage", 4, *([] if keeps_log else ["--keepers", machines.address(9)]))  # Nobody is there.
    wait_until_known(machines, "storage-127.0.2.4", 4)
    machines.kill(4)
    insist(machines, "drain-storage", "storage-127.0.2.4")
    machines.wait_until_healthy_with(4)


def test_a_dead_store_is_drained_although_a_memory_node_has_its_address(machines):
    create_cluster(machines, (4,))
    eventually(lambda: shards_of(machines, 4) > 0)
    machines.wait_until_healthy_with(5)
    machines.kill(4)
    machines.start_memory_node(4)
    wait_until_known(machines, "memory-127.0.2.4", 4)
    insist(machines, "drain-storage", "storage-127.0.2.4")
    assert shards_of(machines, 4) == 0
    machines.wait_until_healthy_with(5)


@pytest.mark.parametrize("first, second", [("storage-127.0.2.4", "renamed"), ("renamed", "storage-127.0.2.4")])
def test_one_of_two_names_of_a_store_that_is_away_does_not_drain_it_and_says_so(machines, first, second):
    create_cluster(machines, (4,))
    eventually(lambda: shards_of(machines, 4) > 0)
    machines.wait_until_healthy_with(5)
    machines.kill(4)
    start_store(machines, 4, "--name", "renamed")
    wait_until_known(machines, "renamed", 4)
    machines.kill(4)
    refused = machines.operate("drain-storage", first, check=False)
    assert refused.returncode != 0 and f"also listed as {second}" in refused.stderr
    status = machines.status()
    assert not status["orders"] and {first, second} <= {node["name"] for node in status["nodes"]}


@pytest.mark.parametrize("still_runs", [False, True])
def test_a_keeper_is_listed_again_after_an_unused_newcomer_had_its_name(machines, still_runs):
    name = "storage-127.0.2.3"
    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    machines.kill(3)
    machines.start("storage", 4, "--name", name)
    wait_until_known(machines, name, 4)
    if not still_runs:
        machines.kill(4)
    insist(machines, "drain-storage", name)
    if still_runs:
        machines.kill(4)
    machines.start("storage", 3)
    machines.wait_until_healthy_with(4)


def test_neither_the_primary_nor_a_standby_is_handed_the_lead_under_a_former_name(machines):
    create_cluster(machines)
    machines.kill(DATABASE)
    machines.start("database", DATABASE, "--clients", machines.address(DATABASE, 2), "--name", "primary")
    machines.sql("SELECT 1")
    wait_until_known(machines, "primary", DATABASE)
    assert "no standby answers" in eventually(lambda: (said := machines.operate("switchover", check=False)).stdout or
                                              ("no primary" not in said.stderr and said.stderr))

    for name in "former", "present":
        machines.start("database", STANDBY, "--clients", machines.address(STANDBY, 2), "--name", name)
        wait_until_known(machines, name, STANDBY)
        if name == "former":
            machines.kill(STANDBY)
    eventually(lambda: "present answers at its address" in machines.operate("switchover", "--to", "former", check=False).stderr)
    assert eventually(lambda: machines.operate("switchover", check=False).stdout) == "present leads now.\n"


def test_the_name_of_a_former_newcomer_does_not_drain_the_store_that_has_its_address(machines):
    create_cluster(machines)
    machines.start("storage", 4, "--name", "newcomer")
    wait_until_known(machines, "newcomer", 4)
    machines.kill(4)
    shutil.rmtree(machines.disk(4))
    start_store(machines, 4)
    eventually(lambda: shards_of(machines, 4) > 0)
    wait_until_known(machines, "storage-127.0.2.4", 4)
    assert "no longer listed" in machines.operate("drain-storage", "newcomer").stdout
    machines.wait_until_healthy_with(5)
    assert shards_of(machines, 4) > 0


def test_a_keeper_that_create_has_spelled_otherwise_is_known_by_its_id_also_while_it_is_down(machines):
    name = "storage-127.0.2.3"
    for number in KEEPERS:  # The resolver reads 127.515 as 127.0.2.3.
        machines.run_on(number, "storage", "--create", machines.addresses(KEEPERS).replace("127.0.2.3", "127.515"))
    machines.start_cluster(())
    machines.wait_until_healthy_with(4)
    machines.kill(3)
    assert not [line for line in machines.status()["outstanding"] if "127.515" in line]
    assert machines.operate("drain-storage", name, check=False).returncode != 0
    machines.start("storage", 4)
    wait_until_known(machines, "storage-127.0.2.4", 4)
    for _ in "order", "repetition":
        insist(machines, "replace-storage", name, "--with", "storage-127.0.2.4")
    machines.wait_until_healthy_with(4)
