"""What etcd and the rosters remember of the stores of an abandoned history removes nobody, and lets nobody in (H1, O3)."""
import shutil
import subprocess

import pytest

from harness import eventually
from harness.machines import DATABASE, KEEPERS, add_rows, create_cluster
from harness.operators_word import restart_on_trust

from operations.test_names import insist, machines, start_store  # noqa: F401
from operations.test_removed_stores import DELETABLE, assert_stays_out, join, wait_until_it_serves


def stop(machines, *numbers):
    for number in numbers:
        machines.processes[number].terminate()
        machines.processes[number].wait(60)


def start_all(machines, is_copy=False):
    """The store comes first, so that it finds no keeper to ask."""
    start_store(machines, 4, "--name", "old")
    if is_copy:
        restart_on_trust(machines, *KEEPERS)
    else:
        for number in KEEPERS:
            machines.start("storage", number)
    machines.start_database_node(DATABASE)
    assert machines.sql("SELECT count(*) FROM entry") == [(100,)]


def create_cluster_with_a_store(machines):
    create_cluster(machines)
    add_rows(machines, 0, 100)
    join(machines, 4, "old")


def take_copy_and_go_on(machines):
    stop(machines, DATABASE, 4, *KEEPERS)
    for number in *KEEPERS, 4:
        subprocess.run(["cp", "-a", "--sparse=always", machines.disk(number), machines.directory / f"copy-{number}"], check=True)
    start_all(machines)
    add_rows(machines, 100, 2000)  # So that the positions of this history are ahead.


def renew_store(machines):
    stop(machines, 4)
    shutil.rmtree(machines.disk(4))
    join(machines, 4, "new")


def put_copy_back(machines):
    stop(machines, DATABASE, 4, *KEEPERS)
    for number in *KEEPERS, 4:
        shutil.rmtree(machines.disk(number))
        (machines.directory / f"copy-{number}").rename(machines.disk(number))
    start_all(machines, is_copy=True)


def test_a_store_of_a_copy_starts_although_it_was_removed_later(machines):
    create_cluster_with_a_store(machines)
    take_copy_and_go_on(machines)
    machines.operate("drain-storage", "old")
    renew_store(machines)
    put_copy_back(machines)
    eventually(lambda: machines.processes[4].poll() is not None or machines.metrics(4), tolerate=OSError)
    assert machines.processes[4].poll() is None
    wait_until_it_serves(machines, 4, "old")


@pytest.mark.parametrize("is_drained_before_the_copy", [False, True])
def test_a_store_of_the_abandoned_history_is_no_successor(machines, is_drained_before_the_copy):
    create_cluster_with_a_store(machines)
    if is_drained_before_the_copy:
        assert DELETABLE in machines.operate("drain-storage", "old").stdout
    take_copy_and_go_on(machines)
    renew_store(machines)
    put_copy_back(machines)
    if is_drained_before_the_copy:
        stop(machines, 4)
        start_store(machines, 4, "--name", "old", "--etcd", machines.address(9))
        insist(machines, "drain-storage", "new")  # No order of this history knows that name, or its id.
    else:
        wait_until_it_serves(machines, 4, "old")
        assert DELETABLE in machines.operate("drain-storage", "old").stdout
    assert_stays_out(machines, 4)
    machines.wait_until_healthy_with(4)  # The other has left the list too.
    add_rows(machines, 100, 3000)  # Beyond the position at which the other was born.
    assert_stays_out(machines, 4)
    stop(machines, 4)
    shutil.rmtree(machines.disk(4))
    join(machines, 4, "newer")


def test_a_namesake_of_the_abandoned_history_does_not_keep_a_successor_out(machines):
    create_cluster_with_a_store(machines)
    machines.operate("drain-storage", "old")
    take_copy_and_go_on(machines)
    join(machines, 5, "new")
    stop(machines, 5)
    put_copy_back(machines)
    renew_store(machines)


def test_a_removed_directory_that_starts_before_the_keepers_stops_once_they_are_there(machines, capfd):
    create_cluster_with_a_store(machines)
    machines.operate("drain-storage", "old")
    stop(machines, 4)
    removed = machines.disk(4).rename(machines.directory / "removed")
    join(machines, 4, "new")
    stop(machines, 4)
    join(machines, 4, "new")
    stop(machines, DATABASE, 4, *KEEPERS)
    shutil.rmtree(machines.disk(4))
    removed.rename(machines.disk(4))
    start_store(machines, 4, "--name", "new")
    eventually(lambda: machines.metrics(4), tolerate=OSError)
    for number in KEEPERS:
        machines.start("storage", number)
    machines.start_database_node(DATABASE)
    assert machines.processes[4].wait(60) == 1
    assert "this directory was removed from the cluster" in capfd.readouterr().err
