"""The attacks of docs/guide/security.md, against real nodes."""
import json
import re
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import ROOT, SPILLWAY, PortBlock, Writers, eventually, run_spillway
from harness.intruder import SERVICES, Call, Etcd, Relay, RoleFile

CARD = "4111-1111-1111-1111"
VOTE, BALLOT, ELECTED, REFUSAL = 1, 2, 3, 8
MEMORY_HELLO = 1
MEMORY_PROTOCOL = int(re.search(r"protocol_version = (\d+)", (ROOT / "src/memory/protocol.h").read_text())[1])


def address_of(cluster, name):
    return cluster.node(name)["address"]


def access_flags(cluster, file):
    return ["--cluster", cluster.id(), "--etcd", cluster.etcd_url(), "--secret-file", file]


def vote(epoch):
    return struct.pack("<5Q", epoch, 99, 1, 0, 0)


def relabelled(stolen, role, path):
    """A role file that is sound in itself, and says that the stolen keys are those of `role`."""
    version, _, seed, *listed = stolen.path.read_text().split()
    keys = dict(zip(listed[::2], listed[1::2]))
    keys[role] = keys[stolen.role]
    path.touch(0o600)
    path.write_text(" ".join([version, role, seed, *(word for pair in keys.items() for word in pair)]))
    return path


def test_nodes_are_given_only_their_own_role_and_one_command_makes_the_same_files(cluster, tmp_path):
    for node in cluster.status()["nodes"]:
        if (role := node["name"].split("-")[0]) != "etcd":
            assert f"--secret-file={cluster.directory}/credentials/{role}.key" in Path(f"/proc/{node['pid']}/cmdline").read_text()
    run_spillway("credentials", "--secret-file", cluster.directory / "secret", "--to", tmp_path / "again")
    assert (tmp_path / "again" / "memory.key").read_text() == RoleFile(cluster, "memory").path.read_text()

    run_spillway("credentials", "--to", tmp_path / "new")
    assert {file.stat().st_mode & 0o777 for file in (tmp_path / "new").iterdir()} == {0o600}
    (tmp_path / "new" / "secret").unlink()
    assert "not their master secret" in run_spillway("credentials", "--to", tmp_path / "new", check=False).stderr
    refusal = run_spillway("credentials", "--secret-file", tmp_path / "new" / "memory.key", "--to", tmp_path / "x", check=False)
    assert "expected the master secret" in refusal.stderr


def test_the_credentials_of_a_memory_node_open_no_service(cluster):
    """But for the delivery of pages, which takes the primary's ticket as well."""
    stolen = RoleFile(cluster, "memory")
    for service in SERVICES:
        address = address_of(cluster, {"memory": "memory-0", "transfer_from_memory": "memory-0", "transfer_from_memory": "memory-0", "control": "database-0"}.get(service, "storage-0"))
        with Call(cluster, address, service, stolen) as call:
            assert call.verdict == "no right", service
        for role in "database", "administrator":
            with Call(cluster, address, service, stolen, posing_as=role) as call:
                assert call.verdict == "wrong key", service


@pytest.mark.parametrize("command", ["switchover", "verify", "backup"])
def test_the_credentials_of_a_memory_node_run_no_command(cluster, tmp_path, command):
    stolen = RoleFile(cluster, "memory")
    target = ["--to", tmp_path / "backup"] if command == "backup" else []
    epoch = cluster.status()["epoch"]
    for file, complaint in (stolen.path, "no right"), (relabelled(stolen, "administrator", tmp_path / "forged"), "different cluster secrets"):
        refusal = run_spillway(command, *access_flags(cluster, file), *target, check=False)
        assert refusal.returncode == 1 and complaint in refusal.stderr, refusal.stderr
    assert cluster.status()["epoch"] == epoch


def test_the_credentials_of_a_memory_node_start_no_database_node(start_cluster, tmp_path):
    cluster = start_cluster(standbys=0)
    stolen, ports = RoleFile(cluster, "memory"), PortBlock()
    flags = ["--name=intruder", f"--listen=127.0.0.1:{ports.first}", f"--clients=127.0.0.1:{ports.first + 2}", "--workers=2",
             "--local-cache=8MiB", "--dir", tmp_path / "data", "--no-password"]
    assert "needs database.key" in run_spillway("database", *access_flags(cluster, stolen.path), *flags, check=False).stderr

    forged, log = relabelled(stolen, "database", tmp_path / "forged"), tmp_path / "log"
    with log.open("w") as output, subprocess.Popen([SPILLWAY, "database", *access_flags(cluster, forged), *flags], stderr=output) as intruder:
        try:
            eventually(lambda: Etcd(cluster).get("roster/nodes/intruder"))
            assert cluster.run("switchover", "--to", "intruder", check=False).returncode == 1
            eventually(lambda: "refused a connection" in (cluster.directory / "logs" / "storage-0.log").read_text())
        finally:
            intruder.kill()
            ports.release()
    assert cluster.status()["epoch"] == 1


@pytest.mark.parametrize("role", ["storage", "backup"])
def test_those_who_may_copy_the_log_neither_vote_nor_write(cluster, role):
    for kind in VOTE, ELECTED:
        with Call(cluster, address_of(cluster, "storage-0"), "log", RoleFile(cluster, role)) as call:
            assert call.verdict == "no right" or b"no right to vote" in call.ask(kind, vote(1000))[1]
    with Call(cluster, address_of(cluster, "memory-0"), "memory", RoleFile(cluster, role)) as call:
        assert call.verdict == "no right"


@pytest.mark.parametrize("role", ["database", "storage", "backup"])
def test_only_the_administrator_gives_orders(cluster, role):
    refusal = run_spillway("switchover", *access_flags(cluster, RoleFile(cluster, role).path), check=False)
    assert refusal.returncode == 1 and "no right" in refusal.stderr


def test_a_vote_for_an_enormous_epoch_is_refused_and_the_highest_that_is_not_only_costs_a_failover(start_cluster):
    cluster = start_cluster()
    stolen = RoleFile(cluster, "database")

    def answers_to(epoch):
        answers = set()
        for node in cluster.nodes("storage"):
            with Call(cluster, node["address"], "log", stolen) as call:
                answers.add(call.ask(VOTE, vote(epoch))[0])
        return answers

    with Writers(cluster) as writers:
        assert answers_to(2**59) == {REFUSAL}
        with Call(cluster, address_of(cluster, "memory-0"), "memory", stolen) as call:
            assert b"higher than any election" in call.ask(MEMORY_HELLO, struct.pack("<QQ", MEMORY_PROTOCOL, 2**59))[1]
        writers.make_progress()
        assert cluster.status()["epoch"] == 1

        ceiling = 2**32 + int(time.time() * 10)
        assert answers_to(ceiling) == {BALLOT}
        eventually(lambda: cluster.status()["epoch"] > ceiling)
        writers.make_progress()
        cluster.signal(cluster.primary()["name"], signal.SIGKILL)
        writers.make_progress()


def test_a_relay_sees_no_rows_however_it_gets_into_etcd(start_cluster):
    cluster = start_cluster(local_cache="1MiB", memory_nodes=1, standbys=0)
    etcd, key = Etcd(cluster), "roster/nodes/memory-0"
    cluster.sql("CREATE TABLE card (id int PRIMARY KEY, number text)")

    def store_cards(first):
        with cluster.connect() as connection, connection.cursor().copy("COPY card FROM STDIN") as copy:
            copy.write("".join(f"{id}\t{CARD * 50}\n" for id in range(first, first + 3000)))

    def primary_has_logged(words):
        return words in (cluster.directory / "logs" / "database-0.log").read_text()

    with Relay(address_of(cluster, "memory-0")) as relay:
        record = etcd.get(key) | {"address": relay.address}
        eventually(lambda: etcd.put(key, record) or primary_has_logged("it is forged"))
        store_cards(0)
        assert relay.seen == b""

        # With the keys of a memory node the record counts, but the node that is reached is not the one that was called.
        record = RoleFile(cluster, "memory").sign(etcd.prefix + key, record)
        eventually(lambda: etcd.put(key, record) or primary_has_logged("something relays the connection"))
        store_cards(3000)
        assert b"SPILLWAY" in relay.seen and CARD.encode() not in relay.seen
    eventually(lambda: cluster.run("status").stdout.startswith("Healthy"))


def test_writes_to_etcd_depose_nobody_and_prevent_no_failover(start_cluster):
    cluster = start_cluster()
    etcd, stolen = Etcd(cluster), RoleFile(cluster, "memory")
    keepers = {f"storage-{number}": etcd.get(f"roster/nodes/storage-{number}") for number in range(3)}
    claim = {"holder": "nobody", "epoch": 2**40}

    def forge():
        for name, record in keepers.items():
            etcd.put(f"roster/intents/{name}", "remove")
            etcd.put(f"roster/nodes/{name}", record | {"address": "127.0.0.1:1"})
        key = "roster/nodes/storage-9"
        etcd.put(key, stolen.sign(etcd.prefix + key, keepers["storage-0"] | {"name": "storage-9", "address": "127.0.0.1:1"}))
        etcd.put("leader", claim)

    with Writers(cluster) as writers:
        forge()
        for forged in claim, stolen.sign(etcd.prefix + "leader", claim), stolen.sign(etcd.prefix + "leader", claim, signer="database"):
            etcd.put("leader", forged)
            eventually(lambda: etcd.get("leader")["holder"] != "nobody")
        writers.make_progress()
        assert cluster.status()["epoch"] == 1
        assert "storage-9" not in cluster.fetch("database-0", "/cluster")

        cluster.signal(cluster.primary()["name"], signal.SIGKILL)
        eventually(lambda: forge() or cluster.status()["epoch"] > 1)
        writers.make_progress()

        etcd.wipe()
        eventually(lambda: etcd.get("membership"))  # A start of all keepers needs it.
        cluster.run("down")
        cluster.up()
        writers.make_progress()
    eventually(lambda: cluster.run("status").stdout.startswith("Healthy"))


def test_a_cluster_works_and_fails_over_with_everything_encrypted(start_cluster, tmp_path):
    cluster = start_cluster(encrypt_loopback=True, local_cache="1MiB")
    with Writers(cluster) as writers:
        writers.make_progress(3000)
        cluster.signal("database-0", signal.SIGKILL)
        writers.make_progress()
    assert cluster.counters()["remote_reads"] > 0
    run_spillway("verify", *access_flags(cluster, RoleFile(cluster, "administrator").path))
    run_spillway("backup", *access_flags(cluster, RoleFile(cluster, "backup").path), "--to", tmp_path / "backup")


def test_a_flood_of_memory_records_is_not_kept_and_displaces_no_memory_node(start_cluster):
    cluster = start_cluster(standbys=0)
    etcd, stolen = Etcd(cluster), RoleFile(cluster, "memory")
    record = etcd.get("roster/nodes/memory-0") | {"address": "127.0.0.1:1"}

    def register(name, **fields):
        key = f"roster/nodes/{name}"
        etcd.put(key, stolen.sign(etcd.prefix + key, record | {"name": name} | fields))

    def kept_records():
        return json.loads((cluster.directory / "database-0" / "roster.json").read_text())["records"]

    eventually(lambda: "memory-1" in kept_records())
    register("bloated", zone="z" * 100_000)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(register, map(str, range(1100))))
    etcd.put("roster/nodes/last", RoleFile(cluster, "storage").sign(
        etcd.prefix + "roster/nodes/last", record | {"name": "last", "kind": "storage", "keeps_log": False}))
    eventually(lambda: "last" in kept_records())
    assert "bloated" not in kept_records()
    assert sum(node["kind"] == "memory" for node in kept_records().values()) == 1023

    cluster.run("down")
    cluster.up()
    eventually(lambda: all(node["trouble"] == "" for node in cluster.nodes("memory")))
