"""More disks are old than A1 allows. Whoever has proof of that keeps them from electing a primary (EL9)."""
import json
import shutil

import pytest

from harness import eventually
from harness.machines import DATABASE, ETCD, KEEPERS, create_cluster
from harness.operators_word import restart_on_trust, wait_until_status_says
from security.test_known_keepers import STANDBY, etcd_of, machines, wait_for_words  # noqa: F401

pytestmark = pytest.mark.slow


def remembered_position(machines, database):  # noqa: F811
    return json.loads((machines.disk(database) / "roster.json").read_text()).get("durable", {}).get("position", 0)


def commit_and_go_back(machines, tmp_path, witness):  # noqa: F811
    """Leaves the nodes down, two keepers on copies from before a commit that the third has missed, and nobody but `witness` the wiser."""
    databases = {DATABASE, witness} - {ETCD}
    create_cluster(machines)
    if witness == STANDBY:
        machines.start_database_node(STANDBY)
    for number in 1, 2:
        machines.wait_until_healthy_with(3 + len(databases))
        machines.kill(number)
        shutil.copytree(machines.disk(number), tmp_path / f"old-{number}")
        machines.start("storage", number)
    machines.wait_until_healthy_with(3 + len(databases))
    shutil.copy(machines.disk(DATABASE) / "roster.json", tmp_path)
    machines.kill(3)
    if witness == ETCD:  # It knows only the epoch.
        epoch = eventually(lambda: etcd_of(machines).get("membership"))["epoch"]
        machines.kill(DATABASE)
        machines.start_database_node(DATABASE)
        eventually(lambda: etcd_of(machines).get("membership")["epoch"] > epoch)
    else:
        machines.kill(ETCD)
    machines.sql("INSERT INTO entry VALUES (1, '')")
    if witness != ETCD:
        end = machines.metrics(DATABASE)["spillway_log_end_bytes"]
        eventually(lambda: remembered_position(machines, witness) >= end)

    machines.kill(*databases, 1, 2)
    if witness != DATABASE:
        shutil.copy(tmp_path / "roster.json", machines.disk(DATABASE))
    for number in 1, 2:
        machines.disk(number).rename(tmp_path / f"latest-{number}")
        (tmp_path / f"old-{number}").rename(machines.disk(number))


@pytest.mark.parametrize("witness", [DATABASE, STANDBY, ETCD], ids=["itself", "standby", "etcd"])
def test_old_copies_elect_nobody_while_somebody_knows_better(machines, tmp_path, capfd, witness):  # noqa: F811
    commit_and_go_back(machines, tmp_path, witness)
    capfd.readouterr()
    if witness == STANDBY:
        machines.start_database_node(STANDBY)
        eventually(lambda: machines.metrics(STANDBY), tolerate=OSError)
    machines.start_cluster(())
    said = wait_for_words(capfd, "took over the log", "could not take over, and will try again: unavailable: the log has reached")
    assert "took over the log" not in said

    machines.kill(1, *{witness} & {STANDBY})
    shutil.rmtree(machines.disk(1))
    (tmp_path / "latest-1").rename(machines.disk(1))
    machines.start("storage", 1)
    if witness != ETCD:
        machines.start_etcd()
    assert machines.sql("SELECT count(*) FROM entry") == [(1,)]


def test_an_empty_directory_is_no_word_for_the_others_and_status_tells_how_to_give_commits_up(machines, tmp_path):  # noqa: F811
    commit_and_go_back(machines, tmp_path, DATABASE)
    shutil.rmtree(machines.disk(2))
    machines.start_etcd()
    machines.start_cluster(())
    wait_until_status_says(machines, "to give up all later commits")
    restart_on_trust(machines, *KEEPERS)
    assert machines.sql("SELECT count(*) FROM entry") == [(0,)]
