"""The restore of docs/guide/backup.md, on database machines that keep their directories, and the roster in them (K7)."""
import shutil

from harness import eventually
from harness.machines import DATABASE, KEEPERS, add_rows, create_cluster

STANDBY, MEMORY, STORES, OTHER_KEEPERS = 41, 30, (4, 5), (11, 12, 13)


def back_up(machines):
    add_rows(machines, 0, 100)
    machines.operate("backup", "--to", f"{machines.servers}/daily/monday")


def choose_cluster_id(machines, database):
    former = machines.disk(database)
    machines.choose_cluster_id()
    former.rename(machines.disk(database))


def restore(machines, database, keepers, stores=()):
    source = ["--restore", f"{machines.servers}/daily/monday"] + (["--stores", machines.addresses(stores)] if stores else [])
    for number in keepers + stores:
        shutil.rmtree(machines.disk(number), ignore_errors=True)
        machines.run_on(number, "storage", "--create" if number in keepers else "--keepers", machines.addresses(keepers), *source)
    for number in keepers + stores:
        machines.start("storage", number, *([] if number in keepers else ["--keepers", machines.addresses(keepers)]))
    machines.start_database_node(database)


def drain_two_nodes_and_stop(machines):
    machines.start_memory_node(MEMORY)
    machines.wait_until_healthy_with(7)
    machines.operate("drain-memory", f"memory-127.0.2.{MEMORY}")
    machines.operate("drain-storage", "storage-127.0.2.5")
    machines.kill(DATABASE, MEMORY, *STORES, *KEEPERS)


def test_a_restore_onto_other_storage_machines_becomes_healthy(machines):
    create_cluster(machines)
    back_up(machines)
    machines.kill(DATABASE, *KEEPERS)
    choose_cluster_id(machines, DATABASE)
    restore(machines, DATABASE, OTHER_KEEPERS)
    assert machines.sql("SELECT count(*) FROM entry") == [(100,)]
    machines.wait_until_healthy_with(4)


def test_nodes_that_were_removed_before_a_restore_are_used_and_shown(machines):
    """Under a new id, and then in a second attempt under the same."""
    create_cluster(machines, STORES)
    back_up(machines)
    drain_two_nodes_and_stop(machines)
    choose_cluster_id(machines, DATABASE)
    restore(machines, DATABASE, KEEPERS, STORES)
    drain_two_nodes_and_stop(machines)
    restore(machines, DATABASE, KEEPERS, STORES)
    machines.start_memory_node(MEMORY)
    machines.wait_until_healthy_with(7)


def test_the_old_cluster_goes_on_and_is_not_taken_for_the_new_one(machines):
    """Its standby's machine becomes the new cluster's database node."""
    create_cluster(machines)
    machines.start_database_node(STANDBY)
    machines.wait_until_healthy_with(5)
    for number in STANDBY, DATABASE:  # So that the old cluster has the higher epoch.
        machines.operate("switchover", "--to", f"database-127.0.2.{number}")
    back_up(machines)
    machines.kill(STANDBY)
    choose_cluster_id(machines, STANDBY)
    restore(machines, STANDBY, OTHER_KEEPERS)
    machines.wait_until_healthy_with(4)
    machines.operate("verify")
    machines.kill(STANDBY, *OTHER_KEEPERS)
    assert not machines.status()["serving"]


def test_the_machines_of_the_old_cluster_do_not_answer_for_it_once_they_serve_the_new(machines):
    create_cluster(machines)
    back_up(machines)
    machines.kill(DATABASE, *KEEPERS)
    old_settings = machines.config.read_text()
    choose_cluster_id(machines, DATABASE)
    restore(machines, DATABASE, KEEPERS)
    eventually(lambda: machines.status()["serving"], tolerate=ValueError)
    machines.config.write_text(old_settings)
    assert [node["state"] for node in machines.status()["nodes"]] == ["down"] * 4
