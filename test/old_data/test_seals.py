"""The first signed head covers just the users that 0.2.0 let in.

To make the fixture, as root: cd test; SPILLWAY=PROGRAM-OF-0.2.0 python3 -m old_data.test_seals"""
import json
import shutil
import tarfile

import pytest

from harness import Cluster, eventually
from harness.marks import needs_root
from harness.operators_word import up_on_trust
from harness.rig import private_network
from security.heads import await_sealing, witnesses_of
from security.test_storage_node_forgeries import CREATED, FORGED, change_secret, copy_of, empty, logs_in, stop_and_swap

from .fixture import HERE, PORT

FIXTURE = HERE / "seals" / "0.2.0-with-forgeries.tar.xz"


def small_cluster():
    return Cluster(port=PORT, memory_nodes=0, standbys=0, log_limit="16MiB")


def check_users(cluster):
    assert [user for user in (FORGED, "replayed", "till") if logs_in(cluster, user)] == ["till"]


def die_before_any_witness_has_the_head(cluster, _):
    cluster.up()
    await_sealing(cluster)
    cluster.run("down")
    empty(cluster, "etcd-0")
    for directory in witnesses_of(cluster):
        (directory / "head").unlink()


def die_before_the_head_is_committed(cluster, tmp_path):
    put_back = copy_of(list(cluster.directory.glob("storage-?")), tmp_path)
    die_before_any_witness_has_the_head(cluster, tmp_path)
    put_back()
    for roster in cluster.directory.glob("database-*/roster.json"):  # Nor would it have seen the log go on.
        roster.write_text(json.dumps(json.loads(roster.read_text()) | {"keepers": {}, "durable": {}}))


def lose_the_database_node(cluster, _):
    empty(cluster, "database-0")


def change_the_secret(cluster, _):
    change_secret(cluster)


@needs_root
@pytest.mark.slow
@pytest.mark.parametrize("first", [lose_the_database_node, change_the_secret, die_before_the_head_is_committed,
                                   die_before_any_witness_has_the_head])
def test_forged_and_replayed_users_stay_ignored(tmp_path, first):
    with private_network(), tarfile.open(FIXTURE) as fixture:
        cluster = small_cluster()
        fixture.extractall(cluster.directory)
        try:
            first(cluster, tmp_path)
        finally:
            cluster.run("down", check=False)
        if first is die_before_any_witness_has_the_head:  # etcd has lost its record of the keepers too.
            up_on_trust(cluster)
        with cluster:
            check_users(cluster)
            await_sealing(cluster)
            cluster.kill("database-0")
            cluster.up()
            check_users(cluster)
            assert f'ignores user "{FORGED}" and 1 more' in cluster.run("status", check=False).stdout


def write_fixture():
    with private_network(), small_cluster() as cluster:
        roster = cluster.directory / "database-0/roster.json"
        cluster.sql("".join(f"CREATE USER {user} PASSWORD 'a';" for user in (CREATED, "replayed", "till")))
        cluster.sql("ALTER USER replayed PASSWORD 'a'")
        eventually(lambda: json.loads(roster.read_text())["seal_memory"]["floors"])
        stop_and_swap(cluster, CREATED, FORGED)
        saved = json.loads(roster.read_text())
        [[_, floor]] = saved["seal_memory"]["floors"]
        floor[0] += 1  # As if the user had been changed once more, and its row had been put back.
        roster.write_text(json.dumps(saved))
        cluster.up()
        check_users(cluster)
        cluster.run("down")
        for name in "logs", "run":
            shutil.rmtree(cluster.directory / name)
            (cluster.directory / name).mkdir()
        with tarfile.open(FIXTURE, "w:xz") as fixture:
            fixture.add(cluster.directory, ".")


if __name__ == "__main__":
    write_fixture()
