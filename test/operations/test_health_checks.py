"""Each database node has a health check that logs in, and tries again if that fails. Nothing is wrong with the cluster."""
import re
import threading
import time

import psycopg
import pytest

from harness import eventually
from harness.marks import known_bug

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

PERIOD, RETRY_DELAY, SECONDS = 10, 2, 75


def epoch_of(cluster):
    return int(eventually(lambda: re.search(r"leads in epoch (\d+)", cluster.run("status", check=False).stdout))[1])


def moves_of_the_lead(cluster, retries):
    cluster.sql("CREATE USER watcher PASSWORD 'a password for checks'")
    eventually(lambda: cluster.status()["health"] == "healthy")
    addresses = [node["client_address"] for role in ("primary", "standby") for node in cluster.nodes(role)]
    first_epoch, stopping = epoch_of(cluster), threading.Event()

    def check(address):
        host, port = address.rsplit(":", 1)
        while not stopping.is_set():
            began = time.monotonic()
            for attempt in range(1 + retries):
                stopping.wait(RETRY_DELAY if attempt else 0)
                try:
                    psycopg.connect(host=host, port=port, user="watcher", password="a password for checks",
                                    dbname="spillway", connect_timeout=5).close()
                    break
                except psycopg.OperationalError:
                    pass
            stopping.wait(began + PERIOD - time.monotonic())

    checks = [threading.Thread(target=check, args=(address,)) for address in addresses]
    for thread in checks:
        thread.start()
    time.sleep(SECONDS)
    stopping.set()
    for thread in checks:
        thread.join()
    return epoch_of(cluster) - first_epoch


@known_bug("health checks move the lead", strict=False)
def test_health_checks_with_retries_do_not_make_the_lead_flap(start_cluster):
    assert moves_of_the_lead(start_cluster(), retries=3) <= 1
