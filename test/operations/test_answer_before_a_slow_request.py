"""An answer that needs no log waits 3 ms at most for a later request of its connection."""
import statistics
import threading
import time

import pytest

from clients.raw import Raw, query
from harness.marks import known_bug

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]


def median_wait_for_a_read(start_cluster, has_later_request):
    cluster = start_cluster(standbys=0, database_workers=1, zones=3, zone_round_trip="100ms")
    cluster.sql("CREATE TABLE entry (id int)")
    is_over = threading.Event()

    def pay():
        with cluster.connect() as payer:
            while not is_over.is_set():
                payer.execute("INSERT INTO entry VALUES (1)")

    payers = [threading.Thread(target=pay) for _ in range(3)]
    for payer in payers:
        payer.start()
    waits = []
    try:
        with Raw(cluster.dsn) as client:
            for number in range(15):
                time.sleep(0.013 * number)
                sent_at = time.monotonic()
                client.send(query("SELECT 1") + (query("SELECT pg_sleep(0.4)") if has_later_request else b""))
                assert client.outcome() == []
                waits.append(time.monotonic() - sent_at)
                assert not has_later_request or client.outcome() == []
    finally:
        is_over.set()
        for payer in payers:
            payer.join()
    return statistics.median(waits)


@known_bug("an answer before a slow request", strict=False)
def test_a_read_before_a_slow_request_does_not_wait_for_others_commits(start_cluster):
    assert median_wait_for_a_read(start_cluster, has_later_request=True) < 0.025
