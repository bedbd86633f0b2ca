"""Restores and changes of the secret give back all users, with no care by the operator (docs/guide/security.md)."""
import shutil

import psycopg
import pytest

from harness import eventually, run_spillway
from harness.machines import DATABASE, ETCD, KEEPERS, SERVERS, create_cluster
from harness.operators_word import restart_on_trust
from security.heads import await_one_head

SPARE = 41


def has_clerk(machines, node=DATABASE):
    host, port = machines.address(node, 2).split(":")
    with eventually(lambda: psycopg.connect(host=host, port=port, user="spillway"), tolerate=psycopg.OperationalError) as connection:
        return ("clerk",) in connection.execute("SELECT rolname FROM pg_roles").fetchall()


def change_secret(machines):
    shutil.rmtree(machines.directory / "keys")
    run_spillway("credentials", "--to", machines.directory / "keys")


def await_memory(machines, node, word, times=1):
    eventually(lambda: (machines.disk(node) / "roster.json").read_text().count(word) >= times, tolerate=OSError)


def await_head(machines, *nodes):
    machines.sql("DROP USER IF EXISTS nobody")
    await_one_head([machines.disk(node) for node in (*nodes, *KEEPERS)])


def restore(machines):
    for node in KEEPERS:
        shutil.rmtree(machines.disk(node), ignore_errors=True)
        machines.run_on(node, "storage", "--create", machines.addresses(KEEPERS), "--restore", f"{machines.servers}/daily/monday")
    machines.start_cluster(())


@pytest.mark.parametrize("secret", ["new", "kept"])
def test_a_second_restore_under_the_same_id_has_the_users(machines, secret):
    create_cluster(machines)
    machines.sql("CREATE USER clerk PASSWORD 'counting-house'")
    machines.operate("backup", "--to", f"{machines.servers}/daily/monday")
    machines.kill(DATABASE, *KEEPERS)
    if secret == "new":
        machines.kill(*SERVERS)
        change_secret(machines)
        for node in SERVERS:
            machines.start("backup-server", node)
        eventually(lambda: all(map(machines._listens, SERVERS)))
    machines.choose_cluster_id()
    restore(machines)
    machines.sql("DROP USER clerk")
    await_head(machines, DATABASE)
    machines.kill(DATABASE, *KEEPERS)
    restore(machines)
    assert has_clerk(machines)


def test_the_record_of_a_removed_node_does_not_pass_for_a_forgery_under_a_new_secret(machines):
    create_cluster(machines)
    machines.start_memory_node(60)
    [name] = eventually(lambda: [node["name"] for node in machines.status()["nodes"] if "memory" in node["name"]], tolerate=ValueError)
    eventually(lambda: machines.operate("drain-memory", name, check=False).returncode == 0)  # Once the primary uses it.
    await_memory(machines, DATABASE, '"remove"')
    machines.kill(60, DATABASE, *KEEPERS)
    change_secret(machines)
    machines.start_cluster(())
    machines.sql("SELECT 1")
    eventually(lambda: "forged" not in machines.operate("status", check=False).stderr)


@pytest.mark.parametrize("last_secret", ["a third", "the first again"])
def test_a_node_that_missed_a_whole_secret_has_the_users_without_etcd_or_another_node(machines, last_secret):
    keys, first_keys = machines.directory / "keys", machines.directory / "first-keys"
    create_cluster(machines)
    shutil.copytree(keys, first_keys)
    machines.start_database_node(SPARE)
    await_head(machines, DATABASE, SPARE)
    machines.kill(DATABASE, SPARE, *KEEPERS)
    change_secret(machines)
    shutil.rmtree(machines.disk(DATABASE))  # So it knows nothing of the first secret.
    machines.start_cluster(())
    machines.sql("CREATE USER clerk PASSWORD 'counting-house'")

    machines.kill(DATABASE, ETCD, *KEEPERS)
    change_secret(machines)
    if last_secret == "the first again":
        shutil.copytree(first_keys, keys, dirs_exist_ok=True)
    machines.start("storage", 3)
    restart_on_trust(machines, 1, 2)  # In the place of etcd's record of the keepers.
    machines.start_database_node(SPARE)
    assert has_clerk(machines, SPARE)
