"""Whoever learns that a transaction has ended finds its commit, on any connection and on a standby (N8)."""
import select
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from harness import eventually

LAST_ID = "coalesce(pg_sequence_last_value('payment_id_seq'), 0)"
# A writer shows the lowest id that it may draw, by a shared lock that waits for nobody.
PAYMENT = f"BEGIN; SELECT pg_advisory_xact_lock_shared({LAST_ID}); INSERT INTO payment DEFAULT VALUES; COMMIT;"


def is_answered(connection, seconds):
    """Whether the query that was sent succeeds within that time."""
    return bool(select.select([connection], [], [], seconds)[0]) and not any(
        reply.error_message for reply in iter(connection.pgconn.get_result, None))


@pytest.mark.parametrize("lock, place", [
    ("LOCK t IN SHARE MODE", "dsn"), ("SELECT FROM mutex FOR UPDATE", "dsn"), ("SELECT FROM mutex FOR UPDATE", "read_dsn")])
def test_another_connection_sees_the_last_holders_commit(start_cluster, lock, place):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE mutex AS SELECT 1 AS id; CREATE TABLE t AS SELECT 0 AS n")
    stores = [node["name"] for node in cluster.nodes("storage")]
    other = eventually(lambda: psycopg.connect(cluster.status()[place], autocommit=True), tolerate=(psycopg.OperationalError, KeyError))
    with other, closing(cluster.connect()) as holder, closing(cluster.connect()) as taker, ThreadPoolExecutor() as thread:
        assert other.execute("SELECT n, pg_is_in_recovery() FROM t").fetchall() == [(0, place == "read_dsn")]
        holder.execute("BEGIN; SELECT FROM mutex FOR UPDATE; UPDATE t SET n = 7")
        try:
            for name in stores:
                cluster.signal(name, signal.SIGSTOP)
            holder.pgconn.send_query(b"COMMIT")
            taker.pgconn.send_query(f"BEGIN; {lock}".encode())
            if not is_answered(taker, 1):
                pytest.skip("the lease ran out before the lock was granted")
            reading = thread.submit(lambda: other.execute("SELECT n FROM t").fetchall())
            with pytest.raises(TimeoutError):  # The old value is wrong, and the new one is not durable.
                reading.result(timeout=0.2)
        finally:
            for name in stores:
                cluster.signal(name, signal.SIGCONT)
        assert reading.result() == [(7,)]


def mark_by_locks(exporter):
    (last,) = exporter.execute(f"SELECT {LAST_ID}").fetchone()
    return exporter.execute("SELECT least(%s, min(objid::bigint)) + 1 FROM pg_locks WHERE locktype = 'advisory'", [last]).fetchone()[0]


def mark_by_start(exporter):
    return exporter.execute("SELECT min(xact_start) FROM pg_stat_activity").fetchone()[0]


@pytest.mark.parametrize("column, next_mark", [("id", mark_by_locks), ("made", mark_by_start)])
def test_an_exporter_that_moves_its_mark_past_ended_transactions_gets_every_row(start_cluster, column, next_mark):
    cluster = start_cluster(zones=3, memory_nodes=3, zone_round_trip="2ms")
    cluster.sql("CREATE TABLE payment (id bigserial PRIMARY KEY, made timestamptz DEFAULT now()); CREATE INDEX ON payment (made)")
    stop = threading.Event()
    exported = set()

    def pay():
        with cluster.connect() as payer:
            while not stop.is_set():
                payer.execute(16 * PAYMENT)

    def export(mark):
        new = max(mark, next_mark(exporter))
        exported.update(exporter.execute(f"SELECT id FROM payment WHERE {column} >= %s AND {column} < %s", [mark, new]))
        return new

    with cluster.connect() as exporter, ThreadPoolExecutor() as threads:
        mark = next_mark(exporter)
        payers = [threads.submit(pay) for _ in range(3)]
        try:
            while len(exported) < 3000 and not any(payer.done() for payer in payers):
                mark = export(mark)
        finally:
            stop.set()
        for payer in payers:
            payer.result()
        export(mark)
        assert set(exporter.execute("SELECT id FROM payment")) - exported == set()
