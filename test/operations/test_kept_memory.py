"""Memory nodes whose pages outlive their processes: `up --keep-memory`."""
import os
import re
import signal
from pathlib import Path

import pytest
from test_memory_node_failures import Accounts

from harness import eventually

NODES = ["memory-0", "memory-1"]


@pytest.fixture
def accounts(start_cluster):
    filled = Accounts(start_cluster(memory_nodes=2, standbys=0, local_cache="4MiB", log_limit="128MiB", keep_memory=True))
    eventually(filled.is_served_by_memory_nodes)
    return filled


def segment_of(cluster, name):
    """Its id."""
    return re.search(r" (\d+) +/SYSV", Path(f"/proc/{cluster.node(name)['pid']}/maps").read_text())[1]


def segments():
    header, *rows = (line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines())
    return {row[1]: dict(zip(header, row, strict=True)) for row in rows}


def stop(cluster, names, number):
    for name in names:
        cluster.signal(name, number)
    eventually(lambda: all(cluster.node(name)["pid"] is None for name in names))


def pages_from_storage(cluster):
    return cluster.counters()["storage_reads"] + cluster.metrics(cluster.primary()["name"])["spillway_refilled_pages_total"]


def test_a_restart_costs_no_read_from_storage_and_old_copies_are_not_used(accounts):
    cluster = accounts.cluster
    for number in signal.SIGKILL, signal.SIGTERM:
        eventually(lambda: cluster.status()["health"] == "healthy")
        before = pages_from_storage(cluster)
        stop(cluster, NODES, number)
        cluster.up()
        eventually(lambda: cluster.status()["health"] == "healthy")
        accounts.check()
        assert pages_from_storage(cluster) - before < 50  # Of 1,700.

    stop(cluster, NODES, signal.SIGKILL)
    accounts.change_all()
    cluster.up()
    accounts.check()


def test_the_pages_are_private_and_go_with_their_node(accounts):
    cluster = accounts.cluster
    cluster.run("add-memory")
    drained, quitting, dead = (segment_of(cluster, f"memory-{number}") for number in range(3))
    assert (segments()[dead]["perms"], segments()[dead]["uid"]) == ("600", str(os.geteuid()))

    cluster.run("drain-memory", "memory-0")
    assert drained not in segments()

    before = cluster.counters()["storage_reads"]
    stop(cluster, ["memory-1"], signal.SIGQUIT)
    eventually(lambda: quitting not in segments())
    accounts.check()
    assert cluster.counters()["storage_reads"] - before < 50  # It has handed them over.

    cluster.kill("memory-2")
    assert dead in segments()
    cluster.run("down")
    eventually(lambda: dead not in segments())
