"""What database nodes remember of the keepers shuts out a liar, and follows true replacements (docs/guide/security.md)."""
import contextlib
import json
import shutil
import subprocess
import types
import urllib.request

import pytest

from harness import eventually
from harness.machines import DATABASE, ETCD, KEEPERS, Machines, create_cluster
from harness.intruder import Etcd
from harness.marks import known_bug
from harness.operators_word import restart_on_trust, wait_until_status_says
from operations.test_names import insist, wait_until_known

from .test_lone_keeper import claiming, edit_control

STANDBY = 41


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Machines(tmp_path, cleanup)


def remembered_by(machines, database):
    return set(json.loads((machines.disk(database) / "roster.json").read_text())["keepers"]["voters"])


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


def test_without_etcd_it_leads_on_the_word_of_the_one_keeper_that_it_knows(machines, tmp_path):
    create_cluster(machines)
    await_memory(machines, DATABASE, KEEPERS)
    shutil.copy(machines.disk(DATABASE) / "roster.json", tmp_path)
    replace(machines, 3, 4)
    replace(machines, 2, 5)
    machines.kill(DATABASE, ETCD)
    shutil.copy(tmp_path / "roster.json", machines.disk(DATABASE))

    machines.start_database_node(DATABASE)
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
    await_memory(machines, STANDBY, (1, 2, 4))
    eventually(lambda: machines.metrics(DATABASE)[f'spillway_storage_node_voting{{node="{machines.address(4)}"}}'])
    machines.kill(2, DATABASE)
    eventually(lambda: machines.metrics(STANDBY)["spillway_leading"])


def test_two_honest_keepers_elect_a_primary_beside_one_that_claims_to_be_alone(machines):
    create_cluster(machines)
    await_memory(machines, DATABASE, KEEPERS)
    machines.wait_until_healthy_with(4)
    machines.kill(DATABASE, 1)
    addresses = list(map(machines.address, KEEPERS))
    edit_control(machines.disk(1), lambda state: claiming(state, addresses, addresses[:1]))
    machines.start("storage", 1)
    eventually(lambda: machines._listens(1))
    machines.start_database_node(DATABASE)
    machines.sql("INSERT INTO entry VALUES (1, '')")
    assert sum(name.startswith("spillway_storage_node_voting") for name in machines.metrics(DATABASE)) == 3


def etcdctl(*words):
    return subprocess.run(["etcdctl", *words], check=True, capture_output=True, text=True).stdout


def probe_health_of_etcd(machines, times):
    for _ in range(times):
        eventually(lambda: urllib.request.urlopen(f"http://{machines.address(ETCD)}/health", timeout=30).read(), tolerate=OSError)


@pytest.mark.parametrize("present_ones, etcd", [("answer", "down"), ("are-silent", "down"), ("are-silent", "restored"),
                                                ("are-silent", "probed"), ("are-silent", "always-probed")])
def test_former_keepers_elect_nobody(machines, tmp_path, capfd, present_ones, etcd):
    create_cluster(machines)
    await_memory(machines, DATABASE, KEEPERS)
    machines.wait_until_healthy_with(4)
    machines.kill(1)
    shutil.copytree(machines.disk(1), tmp_path / "old")
    machines.start("storage", 1)
    machines.wait_until_healthy_with(4)
    for number in 4, 5:
        start_successor(machines, number)
    shutil.copy(machines.disk(DATABASE) / "roster.json", tmp_path)
    eventually(lambda: etcd_of(machines).get("membership"))
    if etcd == "always-probed":
        probe_health_of_etcd(machines, 400)
    etcdctl("--endpoints", machines.address(ETCD), "snapshot", "save", tmp_path / "snapshot")
    machines.kill(3)
    for leaving, joining in (3, 4), (2, 5):
        insist(machines, "replace-storage", f"storage-127.0.2.{leaving}", "--with", f"storage-127.0.2.{joining}")
    machines.kill(2)
    machines.sql("INSERT INTO entry VALUES (1, '')")

    machines.kill(DATABASE, ETCD, 1)
    shutil.copy(tmp_path / "roster.json", machines.disk(DATABASE))
    for number in 1, 2:
        shutil.rmtree(machines.disk(number))
    shutil.copytree(tmp_path / "old", machines.disk(1))
    capfd.readouterr()
    if present_ones == "are-silent":
        machines.kill(4, 5)
    if etcd != "down":
        shutil.rmtree(machines.directory / "etcd")
        etcdctl("snapshot", "restore", tmp_path / "snapshot", "--data-dir", machines.directory / "etcd")
        machines.start_etcd()
    if etcd.endswith("probed"):
        probe_health_of_etcd(machines, 100)
    machines.start_database_node(DATABASE)
    for number in KEEPERS:
        machines.start("storage", number)
    if present_ones == "are-silent":
        assert "took over the log" not in wait_for_words(capfd, "took over the log", "so these may be former keepers")
        for number in 4, 5:
            machines.start("storage", number)
        if etcd == "down":
            machines.start_etcd()
        else:  # Its record is from before these keepers, which have all restarted.
            wait_until_status_says(machines, "etcd has no record")
            restart_on_trust(machines, 4, 5)
    assert machines.sql("SELECT count(*) FROM entry") == [(1,)]


@known_bug("an old record put back in etcd", case="etcd-until-it-is-set-back")
@pytest.mark.parametrize("who_knows", ["etcd", "the-database-node", "nobody", "etcd-until-it-is-set-back"])
def test_former_keepers_that_all_have_their_own_ids_elect_nobody(machines, tmp_path, capfd, who_knows):
    create_cluster(machines)
    await_memory(machines, DATABASE, KEEPERS)
    shutil.copy(machines.disk(DATABASE) / "roster.json", tmp_path)
    old_record = eventually(lambda: len((record := etcd_of(machines).get("membership") or {}).get("ids", ())) == 3 and record)
    for number in 1, 2:
        machines.wait_until_healthy_with(4)
        machines.kill(number)
        shutil.copytree(machines.disk(number), tmp_path / f"old-{number}")
        machines.start("storage", number)
    machines.wait_until_healthy_with(4)
    machines.kill(3)
    replace(machines, 3, 4)
    replace(machines, 2, 5)
    machines.sql("INSERT INTO entry VALUES (1, '')")
    await_memory(machines, DATABASE, (1, 4, 5))
    eventually(lambda: machines.address(5) in recorded_keepers(machines))

    machines.kill(DATABASE, 1, 4, 5, *([] if who_knows.startswith("etcd") else [ETCD]))
    if who_knows == "etcd-until-it-is-set-back":
        etcd_of(machines).put("membership", old_record)
    if who_knows != "the-database-node":
        shutil.copy(tmp_path / "roster.json", machines.disk(DATABASE))
    for number in 1, 2:
        shutil.rmtree(machines.disk(number))
        (tmp_path / f"old-{number}").rename(machines.disk(number))
    capfd.readouterr()
    machines.start_cluster(())
    obstacle = "etcd does not answer to confirm" if who_knows == "nobody" else "the log has moved to"
    assert "took over the log" not in wait_for_words(capfd, "took over the log", obstacle)
    for number in 4, 5:
        machines.start("storage", number)
    if not who_knows.startswith("etcd"):
        machines.start_etcd()
    assert machines.sql("SELECT count(*) FROM entry") == [(1,)]


@pytest.mark.parametrize("stopped", [(DATABASE,), ()], ids=["all-restart", "the-primary-runs-on"])
def test_no_record_confirms_restarted_keepers_beside_an_empty_disk_and_status_asks_the_operator(machines, stopped):
    create_cluster(machines)
    machines.sql("INSERT INTO entry VALUES (1, '')")
    eventually(lambda: len((etcd_of(machines).get("membership") or {}).get("ids", ())) == 3)
    machines.kill(*stopped, *KEEPERS)
    shutil.rmtree(machines.disk(2))
    for number in KEEPERS:
        machines.start("storage", number)
    for number in stopped:
        machines.start_database_node(number)
    wait_until_status_says(machines, f"{machines.address(2)} has another directory")
    assert "--trust-disk" in machines.operate("status", check=False).stdout
    restart_on_trust(machines, 1, 3)
    machines.wait_until_healthy_with(4)
    assert machines.sql("SELECT count(*) FROM entry") == [(1,)]


def wait_for_words(capfd, *any_of):
    said = []

    def has_spoken():
        said.append(capfd.readouterr().err)
        return any(words in "".join(said) for words in any_of)
    eventually(has_spoken)
    return "".join(said)


def takes_over(machines, capfd):
    """Starts the database node, and waits until it has taken over or doubts the keepers."""
    capfd.readouterr()
    machines.start_database_node(DATABASE)
    return "took over the log" in wait_for_words(capfd, "took over the log", "name them all in --storage-nodes")


def test_a_node_that_has_missed_a_replacement_leads_without_etcd_and_one_keeper(machines, tmp_path, capfd):
    create_cluster(machines)
    await_memory(machines, DATABASE, KEEPERS)
    shutil.copy(machines.disk(DATABASE) / "roster.json", tmp_path)
    replace(machines, 3, 4)
    machines.kill(DATABASE, ETCD, 2)
    shutil.copy(tmp_path / "roster.json", machines.disk(DATABASE))
    assert takes_over(machines, capfd)


def test_a_copy_from_before_two_replacements_can_be_put_back_beside_the_present_etcd(machines, tmp_path, capfd):
    nodes = (*KEEPERS, DATABASE)
    create_cluster(machines)
    await_memory(machines, DATABASE, KEEPERS)
    machines.kill(*nodes)
    for number in nodes:
        shutil.copytree(machines.disk(number), tmp_path / f"copy-{number}")
    machines.start_cluster(())
    replace(machines, 3, 4)
    replace(machines, 2, 5)
    eventually(lambda: machines.address(2) not in recorded_keepers(machines))
    machines.kill(DATABASE, 1, 4, 5)
    for number in nodes:
        shutil.rmtree(machines.disk(number))
        shutil.copytree(tmp_path / f"copy-{number}", machines.disk(number))
    restart_on_trust(machines, *KEEPERS)
    eventually(lambda: all(map(machines._listens, KEEPERS)))
    assert takes_over(machines, capfd)


def etcd_of(machines):
    return Etcd(types.SimpleNamespace(etcd_url=lambda: f"http://{machines.address(ETCD)}", id=lambda: machines._cluster))


def recorded_keepers(machines):
    return (etcd_of(machines).get("membership") or {"voters": []})["voters"]


def test_an_old_record_that_is_put_back_into_etcd_stops_no_takeover_and_does_not_last(machines, capfd):
    create_cluster(machines)
    stale = eventually(lambda: etcd_of(machines).get("membership"))
    replace(machines, 3, 4)
    replace(machines, 2, 5)
    machines.kill(DATABASE)
    etcd_of(machines).put("membership", stale)
    shutil.rmtree(machines.disk(DATABASE))
    assert takes_over(machines, capfd)
    await_memory(machines, DATABASE, (1, 4, 5))
    eventually(lambda: set(recorded_keepers(machines)) == remembered_by(machines, DATABASE))


def test_a_keeper_that_was_replaced_comes_back_only_with_an_empty_directory(machines):
    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    replace(machines, 3, 4)
    machines.start("storage", 3)
    words = "replace-storage", "storage-127.0.2.4", "--with", "storage-127.0.2.3"
    eventually(lambda: "has been replaced before" in machines.operate(*words, check=False).stderr)
    machines.kill(3)
    shutil.rmtree(machines.disk(3))
    machines.start("storage", 3)
    insist(machines, *words)


def test_status_names_a_keeper_that_is_back_on_the_directory_of_its_earlier_term(machines, tmp_path):
    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    replace(machines, 3, 4)
    machines.disk(3).rename(tmp_path / "old")
    replace(machines, 4, 3)
    machines.kill(3)
    shutil.rmtree(machines.disk(3))
    (tmp_path / "old").rename(machines.disk(3))
    machines.start("storage", 3)
    wait_until_status_says(machines, "that was replaced; empty it")
