"""What connectors and monitors use beside the changes of tables: messages, pg_stat_replication, and their own timeout."""
import contextlib
import random
import struct

import psycopg
import pytest

from chaos.connection import Refused
from chaos.feed import Consumer
from harness import Cluster, eventually
from postgres import Publisher

PREPARE = ["CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE unpublished (id int); CREATE PUBLICATION p FOR TABLE t",
           "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"]
EMIT = "SELECT pg_logical_emit_message(true, 'outbox', {})"
WITH_MESSAGES = ", messages 'true'"


def run(dsn, *statements):
    with psycopg.connect(dsn, autocommit=True) as connection:
        for statement in statements:
            cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else None


@pytest.fixture(name="source", scope="module")
def source_cluster():
    with Cluster(memory_nodes=0) as cluster:
        yield cluster


@pytest.fixture(name="dsn")
def with_slot(source):
    run(source.dsn, *PREPARE)
    yield source.dsn
    eventually(lambda: source.sql("SELECT pg_drop_replication_slot('s')"), tolerate=psycopg.errors.ObjectInUse)
    source.sql("DROP PUBLICATION p; DROP TABLE t, unpublished")


@contextlib.contextmanager
def stream(dsn, options="", position=0):
    eventually(lambda: run(dsn, "SELECT 1 FROM pg_replication_slots WHERE active") == [])
    with contextlib.closing(Consumer(dsn)) as consumer:
        consumer.start("s", "p", position, options)
        yield consumer


def without_numbers(message):
    """Positions and the ids of tables differ between servers."""
    return message[:2] + message[10:] if message[:1] == b"M" else message[:1] if message[:1] == b"T" else message[:1] + message[5:]


def transactions_until(consumer, last):
    seen = []
    for _, messages in consumer.transactions(seconds=60):
        seen.append([without_numbers(message) for message in messages if message[:1] != b"R"])
        if seen[-1][-1].endswith(last):
            return seen
    raise AssertionError(f"{last} did not come")


def message_of(content):
    return b"M\x01outbox\0" + struct.pack("!I", len(content)) + content


def drawn_transaction(draws, number):
    def step(place):
        text = EMIT.format(f"repeat('{place}', {draws.choice([0, 1, 30, 30, 3000, 40_000, 70_000, 300_000])})")
        return draws.choice([text, text, EMIT.format(r"'\x00ff00'::bytea"), EMIT.format("NULL::text"),
                             f"TRUNCATE t; {text}; INSERT INTO t VALUES (0)",
                             f"INSERT INTO t VALUES ({number}{place})", "INSERT INTO unpublished VALUES (1)",
                             f"SAVEPOINT s; {text}; ROLLBACK TO s",
                             # Without the write, PostgreSQL would send the next change before the message.
                             f"SAVEPOINT s; {text}; INSERT INTO unpublished VALUES (1); RELEASE s",
                             f"DO $$ BEGIN {text.replace('SELECT', 'PERFORM')}; RAISE 'no'; EXCEPTION WHEN OTHERS THEN NULL; END $$"])
    level = draws.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
    return ";".join([f"BEGIN ISOLATION LEVEL {level}", *map(step, range(draws.randint(1, 4))), draws.choice(3 * ["COMMIT"] + ["ROLLBACK"])])


def test_messages_come_as_in_postgresql(dsn):
    draws = random.Random(1)
    work = [*(drawn_transaction(draws, number) for number in range(1, 150)), "INSERT INTO t VALUES (-1)"]

    def outcome(server):
        run(server, *work)
        for options in (WITH_MESSAGES, ""):
            with stream(server, options) as consumer:
                yield transactions_until(consumer, b"-1")

    with Publisher() as postgres:
        run(postgres.dsn, *PREPARE)
        assert list(outcome(dsn)) == list(outcome(postgres.dsn))


def test_a_stream_from_the_position_that_is_returned_has_the_message(dsn):
    run(dsn, EMIT.format("'before'"))
    [(position,)] = run(dsn, "SELECT pg_wal_lsn_diff(pg_logical_emit_message(true, 'outbox', 'wanted'), '0/0')")
    with stream(dsn, WITH_MESSAGES, int(position)) as consumer:
        assert transactions_until(consumer, b"wanted") == [[message_of(b"wanted")]]


def test_a_message_that_cannot_be_stored_with_a_commit_is_refused(dsn):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="not transactional"):
        run(dsn, "SELECT pg_logical_emit_message(false, 'outbox', 'now')")
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        run(dsn, "BEGIN READ ONLY", EMIT.format("'now'"))


@pytest.mark.slow
def test_a_message_outlives_its_primary_and_none_is_kept_from_before_the_slot(start_cluster):
    cluster = start_cluster()
    run(cluster.dsn, EMIT.format("'early'"), *PREPARE, EMIT.format("'kept'"))
    cluster.kill(cluster.nodes("primary")[0]["name"])
    eventually(lambda: run(cluster.dsn, "SELECT 1"), tolerate=psycopg.OperationalError)
    run(cluster.dsn, EMIT.format("'late'"))
    with stream(cluster.dsn, WITH_MESSAGES) as consumer:
        assert transactions_until(consumer, b"late") == [[message_of(b"kept")], [message_of(b"late")]]


def test_pg_stat_replication_follows_a_stream(dsn):
    shown = ("SELECT application_name, pid = active_pid, state, sync_state, pg_wal_lsn_diff(flush_lsn, '0/0'), "
             "sent_lsn >= flush_lsn, flush_lag > '0' FROM pg_stat_replication, pg_replication_slots")
    with stream(dsn + " application_name=sink") as consumer:
        eventually(lambda: run(dsn, shown) == [("sink", True, "streaming", "async", None, None, None)])
        run(dsn, "INSERT INTO t VALUES (1)")
        end, _ = next(consumer.transactions(seconds=60))
        consumer.confirm(end)
        eventually(lambda: run(dsn, shown) == [("sink", True, "streaming", "async", end, True, True)])
        consumer.confirm(end)
        eventually(lambda: run(dsn, shown) == [("sink", True, "streaming", "async", end, True, None)])
        run(dsn, "CREATE ROLE stranger; CREATE ROLE watcher IN ROLE pg_monitor")
        details = "SELECT application_name, client_port > 0, state FROM pg_stat_replication"
        assert run(dsn, "SET ROLE stranger", details) == [("sink", None, None)]
        assert run(dsn, "SET ROLE watcher", details) == [("sink", True, "streaming")]
    eventually(lambda: run(dsn, "TABLE pg_stat_replication") == [])


def test_a_silent_consumer_is_dropped_after_its_own_timeout(dsn):
    with stream(dsn + " options='-c wal_sender_timeout=500'") as consumer, pytest.raises(Refused, match="57P01"):
        list(consumer.transactions(seconds=30))
