"""A long outage must not ruin the cluster.

One keeper's flusher is stalled (or its disk is full), so it takes no more log. A second keeper dies, and the primary restarts.
Now every takeover wins its election, puts its marker on the one good keeper, and gives up after 10 s. If each added an entry to the
history of epochs, that would not fit the control file after some 2,030 attempts, or six hours.

To get there in a minute or two, the test asks the two database nodes in turn to take over, which cuts each attempt short."""
import json
import signal
import time
import urllib.request

import pytest

from harness.intruder import Call, RoleFile


def figure(node, name):
    with urllib.request.urlopen(node["metrics_url"]) as page:
        return next(float(line.split()[1]) for line in page.read().decode().splitlines() if line.startswith(f"spillway_{name} "))


def appoint(cluster, node, key):
    call = Call(cluster, node["address"], "control", key)
    call._read = bytes  # The answer would come only after 10 s.
    call.ask(1, json.dumps({"kind": "take-over"}).encode())
    return call


@pytest.mark.parametrize("attempts", [100, 2100], ids=["control", "six-hours"])
def test_service_returns_after_a_long_outage(start_cluster, attempts):
    cluster = start_cluster(memory_nodes=0, log_limit="16MiB")
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, memo text)")
    cluster.signal("storage-1", signal.SIGUSR1)
    for batch in range(19):
        cluster.sql(f"INSERT INTO t SELECT {batch * 1000} + id, repeat('x', 1000) FROM generate_series(1, 1000) id")
    cluster.kill("storage-2")

    databases, key = [cluster.node("database-1"), cluster.node("database-0")], RoleFile(cluster, "database")
    keeper, deadline = cluster.node("storage-0"), time.monotonic() + 400
    is_refusing = lambda: figure(keeper, "log_refusals_total") > 20
    for attempt in range(attempts):
        epoch = figure(keeper, "log_epoch")
        while figure(keeper, "log_epoch") == epoch and not is_refusing() and time.monotonic() < deadline:
            with appoint(cluster, databases[attempt % 2], key):
                any(figure(keeper, "log_epoch") > epoch for _ in range(10))
    print("the last epoch is", figure(keeper, "log_epoch"))

    cluster.run("down")  # This mends both faults.
    started = cluster.run("up", "--timeout=30", check=False)
    assert started.returncode == 0, started.stderr
    assert cluster.sql("SELECT count(*) FROM t") == [(19_000,)]
