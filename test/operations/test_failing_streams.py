"""A stream fails at the right place: after all that it can give, and before it would skip a commit (N7, F5, F7)."""
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from chaos.connection import Refused
from chaos.feed import Consumer, rows_in
from harness import Background, eventually
from operations.test_changing_publications import MAKE_SLOT
from operations.test_feed_positions import await_idle_slots, note

PAYMENTS = list(range(1, 21))
SCRIBE = "user=scribe password='a long enough secret'"


@pytest.fixture
def books(start_cluster):
    cluster = start_cluster(standbys=0, memory_nodes=0, local_cache="128MiB")
    cluster.sql("""CREATE TABLE payment (id int PRIMARY KEY); CREATE TABLE wallet (id int PRIMARY KEY, balance int);
                   CREATE PUBLICATION books FOR TABLE payment; CREATE PUBLICATION narrow FOR TABLE wallet (id);
                   CREATE ROLE scribe LOGIN REPLICATION PASSWORD 'a long enough secret'; GRANT SELECT ON payment TO scribe""")
    cluster.sql(MAKE_SLOT.format("s"))
    return cluster


def inserted_ids(consumer):
    return (int(rows_in(message)["N"][0]) for _, messages in consumer.transactions(seconds=60)
            for message in messages if message[:1] == b"I")


@pytest.mark.parametrize(("steps", "publications", "login", "sqlstate"), [
    (["DROP PUBLICATION books", "CREATE PUBLICATION books FOR TABLE payment, wallet"], "books", "", "55000"),
    (["ALTER PUBLICATION narrow DROP TABLE wallet", "INSERT INTO wallet VALUES (1)", "CREATE PUBLICATION late FOR TABLE wallet"],
     "books,late", "", "55000"),
    (["ALTER PUBLICATION books ADD TABLE wallet", "INSERT INTO payment VALUES (0); INSERT INTO wallet VALUES (1)"],
     "books,narrow", "", "0A000"),
    (["INSERT INTO payment VALUES (0); INSERT INTO wallet VALUES (1)"], "books,narrow", SCRIBE, "42501")],
    ids=["dropped publication", "older write", "different lists", "no right"])
def test_the_commits_before_a_failure_are_sent(books, steps, publications, login, sqlstate):
    for statement in [*(f"INSERT INTO payment VALUES ({id})" for id in PAYMENTS), *steps]:
        books.sql(statement)
    ids = []
    with contextlib.closing(Consumer(f"{books.dsn} {login}")) as consumer, pytest.raises(Refused, match=sqlstate):
        consumer.start("s", publications)
        for id in inserted_ids(consumer):
            ids.append(id)
    assert ids == PAYMENTS


def confirm(cluster, position):
    confirmed = "SELECT pg_wal_lsn_diff(confirmed_flush_lsn, '0/0') FROM pg_replication_slots"
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start("s", "books")

        def is_confirmed():
            consumer.confirm(position)
            return cluster.sql(confirmed) == [(position,)]

        eventually(is_confirmed)
    await_idle_slots(cluster)


def test_a_slot_that_has_confirmed_a_snapshots_position_skips_no_write_after_that(books):
    with books.connect() as session:
        session.execute("CREATE TABLE note (id int PRIMARY KEY); INSERT INTO payment VALUES (1)")
        session.execute("INSERT INTO note VALUES (1)")
        position = note(session)
        session.execute("INSERT INTO note VALUES (2)")
    confirm(books, position)
    books.sql("CREATE PUBLICATION notes FOR TABLE note")
    books.sql("INSERT INTO note VALUES (3)")
    with contextlib.closing(Consumer(books.dsn)) as consumer, pytest.raises(Refused, match="55000"):
        consumer.start("s", "books,notes", position)
        next(inserted_ids(consumer))


def test_a_consumer_that_stopped_at_a_commit_takes_up_a_publication_that_has_missed_nothing(books):
    books.sql("CREATE TABLE note (id int); CREATE TABLE other (id int); INSERT INTO payment VALUES (1)")
    with contextlib.closing(Consumer(books.dsn)) as consumer:
        consumer.start("s", "books")
        position, _ = next(consumer.transactions(seconds=60))
    await_idle_slots(books)
    confirm(books, position)
    with books.connect() as session:
        for statement in [*5 * ["INSERT INTO other VALUES (1)"], "CREATE PUBLICATION notes FOR TABLE note", "INSERT INTO note VALUES (3)"]:
            session.execute(statement)
    with contextlib.closing(Consumer(books.dsn)) as consumer:
        consumer.start("s", "books,notes", position)
        assert next(inserted_ids(consumer)) == 3


def test_a_stream_starts_at_a_snapshots_position_beside_large_commits(books):
    books.sql("CREATE TABLE report AS SELECT id, 0 AS n, md5(id::text) FROM generate_series(1, 100000) id")

    def update_the_report():
        while not reports.stopping.is_set():
            books.sql("UPDATE report SET n = n + 1")

    reports = Background(update_the_report)
    with reports, books.connect() as session:
        for id in range(40):
            session.execute(f"INSERT INTO payment VALUES ({id})")
            position = note(session)
            with contextlib.closing(Consumer(books.dsn)) as consumer:
                consumer.start("s", "books", position)
                session.execute(f"INSERT INTO payment VALUES ({id + 100})")
                assert next(inserted_ids(consumer)) == id + 100
            await_idle_slots(books)


def test_no_slot_has_passed_the_position_of_a_message_before_that_is_sent(books):
    with books.connect() as session, contextlib.closing(Consumer(books.dsn)) as consumer:
        caught_up = note(session)
        [(position,)] = session.execute("SELECT pg_wal_lsn_diff(pg_logical_emit_message(true, 'outbox', 'paid'), '0/0')")
        consumer.start("s", "books", int(position), ", messages")
        end, [message] = next(consumer.transactions(seconds=60))
    assert caught_up < position < end and message.endswith(b"paid")


@pytest.mark.parametrize("change", ["ADD TABLE note", "SET TABLE payment, note (id)"])
def test_a_change_of_a_publication_waits_for_a_migration_without_a_deadlock(books, change):
    books.sql("CREATE TABLE note (id int PRIMARY KEY, body text)")
    with books.connect() as migration, ThreadPoolExecutor() as threads:
        migration.execute("BEGIN; CREATE INDEX ON note (body)")
        publishing = threads.submit(books.sql, f"ALTER PUBLICATION books {change}")
        eventually(lambda: publishing.done() or books.sql("SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
        migration.execute("ALTER TABLE note ADD author text; COMMIT")
        publishing.result()
    assert books.sql("SELECT tablename FROM pg_publication_tables WHERE pubname = 'books' ORDER BY 1") == [("note",), ("payment",)]
