"""The lead follows the service, and nobody else can move it (N14)."""
import contextlib
import os
import subprocess
import time

import psycopg
import pytest

from harness import Cluster, eventually
from harness.background import Background
from harness.cluster import SPILLWAY
from harness.rig import Rig, filter_packets, private_network
from harness.writers import Writers

pytestmark = pytest.mark.slow
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it drops packets in a network of its own")
LONGER_THAN_A_HANDOVER_S = 6


def port_of(node):
    return node["client_address"].rsplit(":", 1)[1]


@contextlib.contextmanager
def calling(cluster, node, **login):
    """Callers who know only that node. Yields what they were told."""
    def call():
        while not callers.stopping.wait(0.02):
            try:
                psycopg.connect(cluster.dsn, host="127.0.0.1", port=port_of(node), **login).close()
                answers.add("welcome")
            except psycopg.OperationalError as refusal:
                answers.add(str(refusal).rsplit("FATAL:", 1)[-1].strip())
    answers, callers = set(), Background(call)
    with callers:
        yield answers


def test_a_primary_whose_pool_dies_hands_over_once(start_cluster):
    cluster = start_cluster(zones=2, memory_nodes=2)
    with Writers(cluster) as writers:
        eventually(lambda: cluster.status()["health"] == "healthy" and cluster.nodes("standby")[0]["warm"])
        old, epoch = cluster.primary(), cluster.status()["epoch"]
        for node in cluster.nodes("memory"):
            if node["zone"] == old["zone"]:
                cluster.kill(node["name"])
        eventually(lambda: f"{old['name']} reaches 0 pages on its memory nodes" in cluster.status()["handover"])
        writers.make_progress()
        cluster.up()
        eventually(lambda: cluster.status()["health"] == "healthy")
    assert cluster.status()["epoch"] == epoch + 1
    assert "on its memory nodes" in cluster.run("status").stdout


@needs_root
def test_callers_who_prove_themselves_move_the_lead_from_a_primary_that_nobody_reaches():
    with private_network(), Cluster() as cluster:
        cluster.sql("CREATE ROLE till LOGIN PASSWORD 'right'")
        old, standby = cluster.primary(), cluster.nodes("standby")[0]
        filter_packets(f"tcp dport {port_of(old)} drop\n")
        with calling(cluster, standby, user="till", password="right") as answers:
            eventually(lambda: "welcome" in answers)
        assert "has no clients" in eventually(lambda: cluster.status()["handover"])


@needs_root
def test_so_does_a_gateway_that_reaches_only_the_standby():
    group = 47_000  # By which its packets are known.
    with private_network(), Cluster(gateways=1) as cluster:
        cluster.kill("gateway-0")
        subprocess.run([SPILLWAY, "up", "--dir", cluster.directory], group=group, check=True, capture_output=True)
        with cluster.connect() as client:
            filter_packets(f"meta skgid {group} tcp dport {cluster.primary()['address'].rsplit(':', 1)[1]} drop\n")
            assert client.execute("SELECT 1").fetchone() == (1,)
        assert "has no clients" in eventually(lambda: cluster.status()["handover"])


def come_from(host):
    """Within a private_network: later connections to the nodes have this source, as if from another machine."""
    subprocess.run(["ip", "route", "replace", "local", "127.0.0.1", "dev", "lo", "src", host, "table", "local"], check=True)


@contextlib.contextmanager
def at_work(sessions):
    """Each keeps asking until it fails. The end lifts all filters, since some may be waiting behind one."""
    def work():
        with contextlib.suppress(psycopg.Error), unused.pop() as session:
            while not workers.stopping.wait(0.05):
                session.execute("SELECT 1")
                rounds[session] += 1

    unused, rounds = list(sessions), dict.fromkeys(sessions, 0)
    with (workers := Background(work, len(sessions))):
        try:
            eventually(lambda: min(rounds.values()) > 20)
            yield
        finally:
            filter_packets("")


@needs_root
@pytest.mark.parametrize("lost, kept", [(8, 1), (2, 8)])
def test_clients_that_no_longer_reach_the_primary_move_it_only_if_they_were_most(lost, kept):
    with private_network(), Cluster(gateways=None) as cluster:
        old, standby, epoch = cluster.primary(), cluster.nodes("standby")[0], cluster.status()["epoch"]
        sessions = [cluster.connect() for _ in range(kept)]
        come_from("127.0.0.9")
        with at_work(sessions + [cluster.connect() for _ in range(lost)]):
            filter_packets(f"ip saddr 127.0.0.9 tcp dport {port_of(old)} drop\n")
            with calling(cluster, standby) as answers:
                if lost > kept:
                    eventually(lambda: "welcome" in answers)
                else:
                    time.sleep(LONGER_THAN_A_HANDOVER_S)
        assert cluster.status()["epoch"] == epoch + (lost > kept)


@needs_root
def test_so_does_a_gateway_that_had_most_clients_although_a_monitor_goes_on():
    group = 47_000
    with private_network(), Cluster(gateways=1) as cluster:
        old = cluster.primary()
        monitor = psycopg.connect(cluster.dsn, host="127.0.0.1", port=port_of(old), autocommit=True)
        cluster.kill("gateway-0")
        come_from("127.0.0.9")
        subprocess.run([SPILLWAY, "up", "--dir", cluster.directory], group=group, check=True, capture_output=True)
        with at_work([monitor] + [cluster.connect() for _ in range(8)]):
            filter_packets(f"meta skgid {group} tcp dport {old['address'].rsplit(':', 1)[1]} drop\n")
            eventually(lambda: [node["name"] for node in cluster.nodes("primary")] not in ([], [old["name"]]))
        assert cluster.sql("SELECT 1") == [(1,)]


def test_strangers_do_not_move_it_and_learn_nothing(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE ROLE till LOGIN PASSWORD 'right'; CREATE ROLE barred NOLOGIN PASSWORD 'right'")
    standby, epoch = cluster.nodes("standby")[0], cluster.status()["epoch"]
    logins = [("spillway", "wrong"), ("till", "wrong"), ("nobody", "right"), ("barred", "right")]
    with contextlib.ExitStack() as stack:
        told = [stack.enter_context(calling(cluster, standby, user=user, password=password)) for user, password in logins]
        time.sleep(LONGER_THAN_A_HANDOVER_S)
    assert all(answers == {"this node is a standby"} for answers in told)
    assert cluster.status()["epoch"] == epoch


@pytest.mark.parametrize("work", ["SELECT 1", "SELECT pg_sleep(6)"])
def test_neither_does_a_client_that_knows_only_the_standby_while_another_works(start_cluster, work):
    cluster = start_cluster()
    standby, epoch = cluster.nodes("standby")[0], cluster.status()["epoch"]
    with cluster.connect() as other, calling(cluster, standby):
        end = time.monotonic() + LONGER_THAN_A_HANDOVER_S
        while time.monotonic() < end:
            other.execute(work)
            time.sleep(0.1)
    assert cluster.status()["epoch"] == epoch


def test_a_health_check_of_an_idle_clusters_standby_is_misled_once_at_most(start_cluster):
    cluster = start_cluster()
    command, accepted = ["pg_isready", "--quiet", "--host=127.0.0.1", f"--port={port_of(cluster.nodes('standby')[0])}"], 0
    for _ in range(12):
        accepted += subprocess.run(command, check=False).returncode == 0
        time.sleep(0.3)
    assert accepted <= 1


@needs_root
@pytest.mark.parametrize("lossy", [[11], [11, 12]])
def test_a_primary_that_loses_packets_hands_over_unless_its_standby_does_too(lossy):
    def write():
        with contextlib.suppress(psycopg.Error), rig.connect(11) as connection:
            while not writers.stopping.is_set():
                connection.execute("INSERT INTO entry VALUES (1)")

    with private_network(), Rig() as rig:
        rig.add_keepers([1, 2, 3], "--log-limit", "256MiB")
        rig.add_database(11)
        rig.sql_somewhere([11], "CREATE TABLE entry (amount int)")
        rig.add_database(12)
        rig.wait_until_healthy(5)
        with (writers := Background(write, 4)):
            rig.lose_packets(lossy, percent=10)
            if len(lossy) == 1:
                eventually(lambda: "of its packets" in rig.status().get("handover", ""))
            else:
                eventually(lambda: "has to resend" in rig.run("status", check=False).stdout)
                time.sleep(LONGER_THAN_A_HANDOVER_S)
                assert rig.metrics(12)["spillway_takeovers_total"] == 0
