"""Entries of docs/known-issues.md about gateways."""
import contextlib
import select
import signal

import psycopg
import pytest

from harness import eventually
from harness.marks import known_bug

from .helpers import Fault, connect_through

pytestmark = pytest.mark.slow


@known_bug("a new primary does not list the sessions of a gateway that has yet to reach it")
def test_a_new_primary_lists_the_sessions_of_a_gateway_that_is_cut_off(start_cluster):
    cluster = start_cluster(gateways=1)
    with connect_through(cluster, application_name="runaway"):
        cluster.signal("gateway-0", signal.SIGSTOP)
        try:
            with Fault(cluster, "switchover"), psycopg.connect(cluster.status()["dsn"]) as operator:
                listed = operator.execute("SELECT pid FROM pg_stat_activity WHERE application_name = 'runaway'").fetchall()
        finally:
            cluster.signal("gateway-0", signal.SIGCONT)
    assert listed


@known_bug("a cancel request does not end a statement that a gateway holds for want of a primary")
def test_a_cancel_request_ends_a_statement_that_is_held(start_cluster):
    cluster = start_cluster(gateways=1, standbys=0)
    with contextlib.closing(connect_through(cluster)) as client:
        cluster.kill("database-0")
        eventually(lambda: "lost the primary" in cluster.logs())
        client.pgconn.send_query(b"SELECT 1")
        client.cancel()
        assert select.select([client.fileno()], [], [], 3)[0]
