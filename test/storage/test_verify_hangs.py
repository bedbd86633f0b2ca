"""`spillway verify` ends with 1 if the primary dies or freezes meanwhile."""
import signal
import subprocess

import pytest

from harness import SPILLWAY, eventually, load_cold_table


@pytest.mark.parametrize("fault", [pytest.param(signal.SIGKILL, id="control"), pytest.param(signal.SIGSTOP, id="frozen")])
def test_verify_ends_after_a_failover(start_cluster, fault):
    cluster = start_cluster(memory_nodes=0)
    load_cold_table(cluster, 150_000)  # So that the check takes a second or more.
    primary = cluster.primary()
    with subprocess.Popen([SPILLWAY, "verify", "--dir", cluster.directory], stderr=subprocess.PIPE, text=True) as verify:
        try:
            eventually(lambda: has_called(verify.pid, primary["address"]))
            cluster.signal(primary["name"], fault)
            eventually(lambda: cluster.primary()["name"] != primary["name"])
            assert verify.wait(timeout=75) == 1
        finally:
            verify.kill()


def has_called(pid, address):
    return f"pid={pid}," in subprocess.run(["ss", "-Htnp", "dst", address], capture_output=True, text=True).stdout
