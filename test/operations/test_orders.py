"""Operators' orders are checked, shown, aborted, and outlast faults. Nobody can give one through etcd."""
import base64
import contextlib
import json
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest
from harness import SPILLWAY, Writers, eventually, load_cold_table
from harness.processes import freeze_at_next_write, is_frozen


@contextlib.contextmanager
def running(cluster, command, *arguments):
    words = [SPILLWAY, command, "--dir", cluster.directory, *arguments]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def outcome_of(process):
    return "".join(process.communicate(timeout=120))


def names(cluster, role):
    return [node["name"] for node in cluster.nodes(role)]


def orders(cluster):
    return cluster.status()["orders"]


def becomes_healthy(cluster):
    return eventually(lambda: cluster.status()["health"] == "healthy")


def stall_flushers(cluster, *nodes):
    """Pages cannot finish moving without a checkpoint, so this holds up every order about spread pages."""
    for name in nodes:
        cluster.signal(name, signal.SIGUSR1)


def resume_flushers(cluster, *nodes):
    for name in nodes:
        cluster.signal(name, signal.SIGUSR2)


def start_newcomer(cluster):
    """Without a primary, the command starts storage-3 and cannot give its order."""
    for name in "database-1", "database-0":
        cluster.kill(name)
    with running(cluster, "replace-storage", "storage-2"):
        eventually(lambda: "storage-3 info: version" in cluster.logs())
    cluster.up()


@contextlib.contextmanager
def replacement_that_is_copying(cluster):
    """storage-3 is to replace storage-2, and has been frozen as it wrote its first pages."""
    load_cold_table(cluster, 150_000, is_random=True)  # More than the log holds, and over half a second of copying at the fastest pace.
    newcomer = cluster.node("storage-3")
    blocks, = Path(newcomer["data_dir"]).rglob("blocks")
    with (freeze_at_next_write(newcomer["pid"], blocks),
          running(cluster, "replace-storage", "storage-2", "--with", "storage-3") as command):
        eventually(lambda: "replacing storage node" in cluster.logs())
        eventually(lambda: is_frozen(newcomer["pid"]))
        assert "has caught up" not in orders(cluster)[0]["progress"]
        try:
            yield command
        finally:
            with contextlib.suppress(OSError):
                cluster.signal("storage-3", signal.SIGCONT)


def test_a_replacement_survives_the_death_and_then_the_wiping_of_another_keeper(start_cluster):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    start_newcomer(cluster)
    with Writers(cluster) as writers, replacement_that_is_copying(cluster) as command:
        cluster.kill("storage-0")
        writers.make_progress()

        shutil.rmtree(cluster.node("storage-0")["data_dir"])
        for name in "database-0", "database-1":
            cluster.kill(name)
        cluster.up()
        writers.make_progress()
        assert [order["kind"] for order in orders(cluster)] == ["replace-storage"]

        cluster.signal("storage-3", signal.SIGCONT)
        assert "storage-3 has replaced storage-2" in outcome_of(command)
        becomes_healthy(cluster)
        cluster.kill("storage-1")
        writers.make_progress()
    assert cluster.sql("SELECT count(*) FROM cold") == [(150_000,)]


def test_a_replacement_by_a_node_that_has_died_is_shown_and_aborted(start_cluster):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    start_newcomer(cluster)
    with replacement_that_is_copying(cluster) as command:
        cluster.kill("storage-3")
        shown = "Order 1 (replace-storage storage-2 --with storage-3) is running: storage-3 does not answer"
        eventually(lambda: shown in cluster.run("status").stdout)
        assert "one keeper is replaced at a time" in cluster.run("replace-storage", "storage-1", check=False).stderr

        assert "is aborted" in cluster.run("abort", 1).stdout
        assert "was aborted" in outcome_of(command) and command.returncode != 0
    cluster.run("switchover")
    becomes_healthy(cluster)
    assert names(cluster, "storage") == ["storage-0", "storage-1", "storage-2"]
    eventually(lambda: sum("storage_node_voting" in series for series in cluster.metrics(cluster.primary()["name"])) == 3)


def test_a_senseless_order_is_refused_and_a_restart_finds_nothing_of_it(start_cluster):
    cluster = start_cluster(memory_nodes=0)
    assert "add one before draining" in cluster.run("drain-storage", "storage-0", check=False).stderr
    cluster.run("add-storage")
    for arguments, complaint in [(("replace-storage", "storage-0", "--with", "storage-3"), "storage-3 keeps no log"),
                                 (("replace-storage", "storage-0", "--with", "storage-1"), "keeps the log already"),
                                 (("replace-storage", "storage-3"), "storage-3 keeps no log"),
                                 (("abort", 1), "carried out already"), (("abort", 2), "there is no order 2")]:
        refusal = cluster.run(*arguments, check=False)
        assert refusal.returncode != 0 and complaint in refusal.stderr
    with Writers(cluster) as writers:
        cluster.kill("storage-1")
        writers.make_progress()
        cluster.up()
    becomes_healthy(cluster)


def test_a_drain_outlasts_its_command_a_failover_and_etcd_and_can_be_aborted(start_cluster):
    cluster = start_cluster(storage_nodes=4, memory_nodes=0)
    stores = names(cluster, "storage")
    becomes_healthy(cluster)
    eventually(lambda: cluster.metrics("storage-3")["spillway_store_shards"] == 192)
    stall_flushers(cluster, *stores)
    with Writers(cluster):
        with running(cluster, "drain-storage", "storage-3"):
            eventually(lambda: orders(cluster))
        for name in cluster.primary()["name"], "etcd-0":
            cluster.kill(name)
        shutil.rmtree(cluster.node("etcd-0")["data_dir"])
        cluster.up()
        eventually(lambda: "storage-3 holds" in "".join(order["progress"] for order in orders(cluster)))
        assert cluster.status()["health"] == "degraded" and cluster.run("status").stdout.startswith("Degraded")
        assert "is aborted" in cluster.run("abort", 1).stdout

        resume_flushers(cluster, *stores)
        cluster.run("switchover")
        becomes_healthy(cluster)
        eventually(lambda: cluster.metrics("storage-3")["spillway_store_shards"] == 192)

        stall_flushers(cluster, *stores)
        with running(cluster, "drain-storage", "storage-3"):
            eventually(lambda: orders(cluster))
        cluster.kill(cluster.primary()["name"])
        resume_flushers(cluster, *stores)
        eventually(lambda: names(cluster, "storage") == stores[:3])
        assert "has left the cluster" in cluster.run("drain-storage", "storage-3").stdout


def test_an_addition_of_storage_is_aborted(start_cluster):
    cluster = start_cluster(memory_nodes=0)
    stores = names(cluster, "storage")
    stall_flushers(cluster, *stores)
    with Writers(cluster), running(cluster, "add-storage") as command:
        eventually(lambda: "on their way in" in "".join(order["progress"] for order in orders(cluster)))
        with running(cluster, "abort", "1") as abort:
            eventually(lambda: [order["state"] for order in orders(cluster)] != ["running"])
            resume_flushers(cluster, *stores)
            assert "storage-3 has left the cluster" in outcome_of(abort)
        assert "was aborted" in outcome_of(command)
    becomes_healthy(cluster)
    assert [cluster.metrics(name)["spillway_store_shards"] for name in names(cluster, "storage")] == 3 * [256]


def test_a_switchover_to_a_standby_without_storage_is_refused(start_cluster):
    cluster = start_cluster(memory_nodes=0)
    for name in names(cluster, "storage"):
        cluster.signal(name, signal.SIGSTOP)
    refusal = cluster.run("switchover", check=False)
    for name in "storage-0", "storage-1", "storage-2":
        cluster.signal(name, signal.SIGCONT)
    assert "database-1 could not lead" in refusal.stderr


@pytest.mark.parametrize("word", ["drain", "remove"])
def test_intents_that_are_written_to_etcd_change_nothing(start_cluster, word):
    cluster = start_cluster()
    everyone = [node["name"] for node in cluster.status()["nodes"]]
    for name in everyone:
        for key in f"roster/intents/{name}", f"removed/{name}":
            put = {"key": f"/spillway/{cluster.id()}/{key}", "value": json.dumps(word)}
            body = json.dumps({field: base64.b64encode(text.encode()).decode() for field, text in put.items()})
            urllib.request.urlopen(f"{cluster.etcd_url()}/v3/kv/put", body.encode(), timeout=30).close()
    time.sleep(1.5)  # The database nodes look at etcd three times a second.

    cluster.kill(cluster.primary()["name"])
    cluster.sql("CREATE TABLE t (id int)")
    links = json.loads(cluster.fetch(cluster.primary()["name"], "/status"))["memory_links"]
    assert [(link["name"], link["draining"]) for link in links] == [("memory-0", False), ("memory-1", False)]
    cluster.up()
    becomes_healthy(cluster)
    assert [node["name"] for node in cluster.status()["nodes"]] == everyone


def test_an_abort_that_is_repeated_does_not_hide_that_a_later_order_was_carried_out(start_cluster):
    cluster = start_cluster(memory_nodes=0)
    cluster.run("add-storage")
    stall_flushers(cluster, *names(cluster, "storage"))
    with running(cluster, "drain-storage", "storage-3"):
        eventually(lambda: orders(cluster))
    cluster.run("abort", 2)
    resume_flushers(cluster, *names(cluster, "storage"))
    cluster.run("drain-storage", "storage-3")
    repeated = cluster.run("abort", 2, check=False)
    assert repeated.returncode != 0 and "order 3" in repeated.stderr
