"""X3: what a client gets when the server closes, and what becomes of its transaction when it closes itself."""
import subprocess
import time

import pytest

from clients.raw import SYNC, Raw, bind, execute, parse, query, run
from harness import eventually

DEBIT = "UPDATE wallet SET balance = balance - 1"
REQUESTS_OF_SHORT_STATEMENTS = {
    "script": query(f"BEGIN; {DEBIT};" + "SELECT pg_sleep(0.05);" * 300 + "COMMIT"),
    "batch": parse("SELECT pg_sleep(0.05)", "s") + run(DEBIT) + (bind("s") + execute()) * 300 + SYNC,
}


@pytest.mark.parametrize("form", REQUESTS_OF_SHORT_STATEMENTS)
def test_a_transaction_of_short_statements_ends_with_its_client(cluster, form):
    cluster.sql("DROP TABLE IF EXISTS wallet; CREATE TABLE wallet (balance int); INSERT INTO wallet VALUES (100)")
    with Raw(cluster.dsn) as client:
        client.send(REQUESTS_OF_SHORT_STATEMENTS[form])
        eventually(lambda: cluster.sql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND backend_xid IS NOT NULL"))
    assert cluster.sql("SELECT balance FROM wallet FOR UPDATE") == [(100,)]


def is_closed_by_server(client):
    own, server = client.socket.getsockname()[1], client.socket.getpeername()[1]
    return not subprocess.check_output(["ss", "-tnH", "state", "established", f"dport = {own} and sport = {server}"], text=True)


@pytest.mark.slow
@pytest.mark.parametrize("gateways", [None, 1])
def test_a_client_that_reads_late_gets_all_that_was_written_before_the_close(start_cluster, gateways):
    with Raw(start_cluster(gateways=gateways, standbys=0).dsn) as client:
        client.send(query("SET idle_session_timeout = '4s'; SELECT repeat('x', 1000) FROM generate_series(1, 1000)"))
        eventually(lambda: is_closed_by_server(client))
        time.sleep(2.5)  # The client's pause. The server's kernel asks it for room meanwhile.
        assert client.answer().count(" D(") == 1000
        assert "57P05" in client.answer()
