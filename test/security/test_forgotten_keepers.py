"""What a database node believes about the keepers when it remembers none, or is told to forget them
(docs/guide/security.md)."""
import contextlib
import shutil

import pytest

from backup.test_users_come_back import restore
from harness import eventually
from harness.machines import DATABASE, ETCD, KEEPERS, Machines, create_cluster
from harness.marks import known_bug
from harness.operators_word import confirm, wait_until_status_says

from .test_known_keepers import await_memory, wait_for_words


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Machines(tmp_path, cleanup)


def test_adoption_believes_a_lone_keeper_only_if_the_operator_has_said_that_there_is_one(machines):
    create_cluster(machines)
    machines.operate("backup", "--to", f"{machines.servers}/daily/monday")
    machines.kill(DATABASE, *KEEPERS)
    machines.choose_cluster_id()
    restore(machines)
    await_memory(machines, DATABASE, KEEPERS)
    machines.kill(DATABASE, *KEEPERS)
    shutil.rmtree(machines.disk(1))
    machines.run_on(1, "storage", "--create", machines.address(1), "--restore", f"{machines.servers}/daily/monday")
    machines.start("storage", 1)

    machines.start_database_node(DATABASE, "--adopt-users")
    confirm(machines.disk(DATABASE), "adopt-users")
    wait_until_status_says(machines, "expects 3 keepers")
    machines.kill(DATABASE)
    machines.start_database_node(DATABASE)
    wait_until_status_says(machines, "cannot prove it")
    machines.kill(DATABASE)

    machines.start_database_node(DATABASE, "--adopt-users", "--keeper-count", "1")
    confirm(machines.disk(DATABASE), "adopt-users")
    assert machines.sql("SELECT count(*) FROM entry") == [(0,)]


@known_bug("a storage node that registers twice", case="unnamed")
@pytest.mark.parametrize("keepers", ["named", "unnamed"])
def test_a_storage_node_that_wipes_etcd_and_registers_twice_is_not_taken_for_most_keepers(machines, capfd, keepers):
    """It runs several processes with its key, and a log of its own making. The honest keepers are kept out of etcd."""
    create_cluster(machines)
    machines.kill(DATABASE, ETCD, *KEEPERS)
    shutil.rmtree(machines.disk(DATABASE))
    shutil.rmtree(machines.directory / "etcd")
    machines.start_etcd()
    forged = 4, 5, 6
    for number in forged:
        machines.run_on(number, "storage", "--create", machines.addresses(forged))
        machines.start("storage", number)
    eventually(lambda: len(machines.status()["nodes"]) == len(forged), tolerate=ValueError)

    capfd.readouterr()
    machines.start_database_node(DATABASE, *(["--storage-nodes", machines.addresses(KEEPERS)] if keepers == "named" else []))
    assert "took over the log" not in wait_for_words(capfd, "took over the log", "give --storage-nodes")
