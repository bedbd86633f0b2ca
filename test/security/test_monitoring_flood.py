"""A stranger at the primary's monitoring port does not keep the administrator from giving orders. That port answers 250
requests a second, and shares them among its callers' addresses."""
import contextlib
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import eventually

from .tools import connect_to


def flood_the_primary(cluster, requests):
    flood(cluster.primary(), requests)


def flood(node, requests):
    monitor = node["metrics_url"].split("/")[2]
    for _ in range(requests):
        with contextlib.suppress(OSError), connect_to(monitor) as stranger:
            stranger.sendall(b"GET /health HTTP/1.1\r\n\r\n")


@pytest.mark.parametrize("requests", [3000, 30], ids=["flood", "control"])
def test_requests_to_the_monitoring_port_do_not_stop_a_switchover(start_cluster, requests):
    cluster = start_cluster()
    flood_the_primary(cluster, requests)
    done = cluster.run("switchover", check=False)
    assert done.returncode == 0, done.stderr


def test_a_switchover_ends_if_the_flooded_primary_freezes(start_cluster):
    """The frozen standby keeps the primary busy with the request from the first second to the third. If the freeze misses
    that time, the command ends all the same."""
    cluster = start_cluster()
    primary, standby = cluster.primary()["name"], cluster.nodes("standby")[0]["name"]
    flood_the_primary(cluster, 3000)
    cluster.signal(standby, signal.SIGSTOP)
    with ThreadPoolExecutor(1) as operator:
        switchover = operator.submit(cluster.run, "switchover", check=False)
        time.sleep(2)
        cluster.signal(primary, signal.SIGSTOP)
        cluster.signal(standby, signal.SIGCONT)
        try:
            print(switchover.result(timeout=50).stderr)
        finally:
            cluster.signal(primary, signal.SIGCONT)


@pytest.mark.parametrize("roles", [["primary"], ["storage", "memory"]], ids=["the primary", "all that it uses"])
def test_status_does_not_deny_a_primary_that_serves(start_cluster, roles):
    """A busy machine can make any node miss one survey, so the flood is renewed for another. None may deny the primary."""
    cluster = start_cluster(memory_nodes=1)
    victims = [node for role in roles for node in cluster.nodes(role)]

    def is_healthy_under_a_flood():
        for node in victims:
            flood(node, 3000 if roles == ["primary"] else 1500)
        status = cluster.run("status", check=False).stdout
        assert "Not serving" not in status
        return status.startswith("Healthy")

    eventually(is_healthy_under_a_flood)
    assert cluster.sql("SELECT 1") == [(1,)]


def test_another_address_is_answered_beside_a_flood(start_cluster):
    """In order of arrival it would wait for 12 s."""
    node = start_cluster(memory_nodes=0, standbys=0).primary()
    host, port = node["metrics_url"].split("/")[2].split(":")
    flood(node, 3000)
    with socket.create_connection((host, int(port)), timeout=5, source_address=("127.9.0.1", 0)) as balancer:
        balancer.sendall(b"GET /health HTTP/1.1\r\n\r\n")
        assert balancer.recv(100).startswith(b"HTTP/1.1 200")
