"""Commands about a newcomer that must not both succeed (O3, O5)."""
import contextlib
import shutil
import signal
import subprocess

import pytest

from harness import SPILLWAY, eventually
from harness.machines import Machines, create_cluster

NEWCOMER, STANDBY = "storage-127.0.2.4", 41
REPLACE = ("replace-storage", "storage-127.0.2.3", "--with", NEWCOMER)


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        machines = Machines(tmp_path, cleanup)
        create_cluster(machines)
        machines.wait_until_healthy_with(4)
        machines.start("storage", 4)
        eventually(lambda: any(node["name"] == NEWCOMER and node["pid"] for node in machines.status()["nodes"]))
        yield machines


@contextlib.contextmanager
def running(*words):
    with subprocess.Popen([SPILLWAY, *words]) as command:
        try:
            yield command
        finally:
            command.kill()


def test_a_newcomer_does_not_both_leave_and_get_the_vote(machines):
    machines.processes[3].send_signal(signal.SIGSTOP)  # So the drain's survey takes a second.
    with running("drain-storage", NEWCOMER, "--config", machines.config) as drain:
        with contextlib.suppress(subprocess.TimeoutExpired):
            drain.wait(0.3)
        replaced = machines.operate(*REPLACE, check=False)
        assert drain.wait() != 0 or replaced.returncode != 0


def test_a_dismissed_newcomer_stays_forgotten_under_a_new_database_node_and_may_come_back_empty(machines):
    eventually(lambda: "has left the cluster" in machines.operate("drain-storage", NEWCOMER, check=False).stdout)
    machines.kill(4)
    machines.start_database_node(STANDBY)
    machines.wait_until_healthy_with(5)
    machines.operate("switchover")
    machines.wait_until_healthy_with(5)

    shutil.rmtree(machines.disk(4))
    machines.start("storage", 4)
    eventually(lambda: machines.operate(*REPLACE, check=False).returncode == 0)
    machines.wait_until_healthy_with(5)


def test_an_abort_is_refused_once_a_drain_has_counted_on_the_newcomer(start_cluster):
    cluster = start_cluster(storage_nodes=4, memory_nodes=0, standbys=0)
    eventually(lambda: cluster.run("drain-storage", "storage-2", check=False).returncode == 0)
    cluster.signal("etcd-0", signal.SIGSTOP)  # That holds back the newcomer's vote.
    try:
        with running("replace-storage", "storage-2", "--dir", cluster.directory):
            order, = eventually(lambda: [order for order in cluster.status()["orders"] if "etcd" in order["progress"]])
        cluster.run("drain-storage", "storage-3")
        with running("abort", str(order["id"]), "--dir", cluster.directory) as abort:
            eventually(lambda: abort.poll() is not None or cluster.status()["orders"][0]["state"] == "aborting")
            assert abort.poll() == 1
    finally:
        cluster.signal("etcd-0", signal.SIGCONT)
    eventually(lambda: cluster.status()["health"] == "healthy")
