"""Whoever can write one key in etcd, or answer on a node's monitoring port, needs no secret, and must stop no database
node. An array of objects once took quadratic time to parse."""
import contextlib
import socket
import threading
import time

import pytest

from harness import is_running
from harness.intruder import Etcd, host_and_port


def objects(count):
    return "[" + ",".join(["{}"] * count) + "]"


def database_nodes(cluster):
    return {node["name"]: node["pid"] for node in cluster.status()["nodes"] if node["role"] in ("primary", "standby")}


def dead_within(seconds, nodes):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and any(map(is_running, nodes.values())):
        time.sleep(0.2)
    return [name for name, pid in nodes.items() if not is_running(pid)]


@pytest.mark.parametrize("value", [objects(350_000), "[" + "1," * 500_000 + "1]"], ids=["objects", "control: numbers"])
def test_one_unsigned_value_in_etcd_stops_no_database_node(start_cluster, value):
    """The value stays, so a node that it killed would also die at every start."""
    cluster = start_cluster()
    nodes, etcd = database_nodes(cluster), Etcd(cluster)
    etcd._call("put", key=etcd.prefix + "leader", value=value)
    assert dead_within(25, nodes) == []


def test_an_answer_from_a_monitoring_port_does_not_stop_the_primary(start_cluster):
    """The attacker stands in for a memory node, or sits on the network. Anybody may ask the primary for /cluster."""
    cluster = start_cluster()
    primary = cluster.primary()
    monitor = cluster.node("memory-0")["metrics_url"].removeprefix("http://").removesuffix("/metrics")
    cluster.kill("memory-0")
    body = objects(350_000).encode()

    def answer(listener):
        with contextlib.suppress(OSError), listener.accept()[0] as caller:
            caller.recv(4096)
            caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    address = primary["metrics_url"].removeprefix("http://").removesuffix("/metrics")
    with socket.create_server(host_and_port(monitor)) as listener, socket.create_connection(host_and_port(address)) as page:
        threading.Thread(target=answer, args=[listener], daemon=True).start()
        page.sendall(b"GET /cluster HTTP/1.1\r\n\r\n")
        assert dead_within(25, {primary["name"]: primary["pid"]}) == []
