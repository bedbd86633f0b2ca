"""`spillway verify` ends with 1 if the primary dies or freezes meanwhile."""
import signal
import subprocess

import pytest

from harness import SPILLWAY, eventually, load_cold_table, read_metrics


@pytest.mark.parametrize("fault", [pytest.param(signal.SIGKILL, id="control"), pytest.param(signal.SIGSTOP, id="frozen")])
def test_verify_ends_after_a_failover(start_cluster, fault):
    cluster = start_cluster(memory_nodes=0)
    load_cold_table(cluster, 150_000)  # So that the check takes a second or more.
    primary = cluster.primary()
    with subprocess.Popen([SPILLWAY, "verify", "--dir", cluster.directory], stderr=subprocess.PIPE, text=True) as verify:
        try:
            eventually(lambda: read_metrics(primary["metrics_url"])["spillway_outlined_pages_total"])  # Its check has begun.
            cluster.signal(primary["name"], fault)
            eventually(lambda: cluster.primary()["name"] != primary["name"])
            assert verify.wait(timeout=75) == 1
        finally:
            verify.kill()
