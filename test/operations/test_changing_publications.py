"""A transaction comes whole or not at all, whatever becomes of publications and slots beside it."""
import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from chaos.connection import Refused
from chaos.feed import Consumer, rows_in
from harness import eventually
from harness.wire import Wire

MAKE_SLOT = "SELECT pg_create_logical_replication_slot('{}', 'pgoutput')"


@pytest.fixture
def books(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql("""CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE last_word (id int);
                   CREATE PUBLICATION p FOR TABLE u, last_word""")
    cluster.sql(MAKE_SLOT.format("old"))
    return cluster


def fed(cluster, slot="old", publication="p"):
    """The rows of each transaction that has been committed so far."""
    cluster.sql("INSERT INTO last_word VALUES (-1)")
    transactions = []
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start(slot, publication)
        for _, messages in consumer.transactions(seconds=60):
            rows = [letter + row[0] for message in messages if message[:1] in b"IUD" for letter, row in rows_in(message).items()]
            if rows == ["N-1"]:
                return transactions
            transactions.append(rows)
    raise AssertionError("the feed has not come to its end")


@pytest.mark.parametrize(("write", "change", "rows"), [
    ("INSERT INTO t VALUES (1)", "ALTER PUBLICATION p ADD TABLE t", ["N1"]),
    ("DELETE FROM u", "ALTER TABLE u REPLICA IDENTITY FULL", ["O7"])])
def test_a_bound_write_follows_what_its_session_has_changed_since(books, write, change, rows):
    books.sql("INSERT INTO u VALUES (7)")
    with books.connect() as writer, contextlib.closing(Wire(writer)) as wire:
        wire.query("BEGIN")
        assert wire.parse(write, "w").bind("p", "w").sync() == wire.query(change) == []
        assert wire.execute("p").sync() == wire.query("COMMIT") == []
    assert fed(books) == [["N7"], rows]


def run_beside(cluster, statement, writer, rest):
    """The writer does the rest once the statement waits for it, or has ended without."""
    with ThreadPoolExecutor() as threads:
        running = threads.submit(cluster.sql, statement)
        eventually(lambda: running.done() or cluster.sql("SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
        writer.execute(rest)
        running.result()


def test_a_slot_waits_for_a_writer_in_a_schema_that_nobody_sees_yet(books):
    with books.connect() as writer:
        writer.execute("BEGIN; CREATE SCHEMA tenant; CREATE TABLE tenant.t (id int); INSERT INTO tenant.t VALUES (1)")
        books.sql("CREATE PUBLICATION q FOR ALL TABLES")
        run_beside(books, MAKE_SLOT.format("new"), writer, "INSERT INTO tenant.t VALUES (2); COMMIT")
    assert fed(books, "new", "q") == []


def test_a_shared_addition_is_fed_with_its_commit_and_waited_for_by_a_new_slot(books):
    books.sql("ALTER TABLE u ADD balance bigint; INSERT INTO u VALUES (7, 0)")
    with books.connect() as writer:
        writer.execute("SET spillway.shared_additions = on")
        writer.execute("BEGIN; UPDATE u SET balance = balance + 1 WHERE id = 7")
        books.sql("CREATE PUBLICATION q FOR TABLE u, last_word")
        run_beside(books, MAKE_SLOT.format("new"), writer, "COMMIT")
    assert fed(books, "new", "q") == []
    assert fed(books) == [["N7"], ["N7"]]


@pytest.mark.parametrize("work", ["INSERT INTO u VALUES (1)", "CREATE PUBLICATION q FOR TABLE t"])
def test_a_transaction_that_has_written_makes_no_slot(books, work):
    with pytest.raises(psycopg.errors.ActiveSqlTransaction):
        books.sql(f"{work}; {MAKE_SLOT.format('new')}")


@pytest.mark.parametrize(("change", "table", "transactions"), [
    ("ADD TABLE t", "t", [["N3"]]),
    ("DROP TABLE u", "u", [["N1", "N2"]]),
    ("SET TABLE t, last_word", "t", [["N3"]]),
    ("SET TABLE t, last_word", "u", [["N1", "N2"]])])
def test_a_publication_changes_between_transactions(books, change, table, transactions):
    with books.connect() as writer:
        writer.execute(f"BEGIN; INSERT INTO {table} VALUES (1)")
        run_beside(books, f"ALTER PUBLICATION p {change}", writer,
                   f"DELETE FROM t WHERE id = 0; DELETE FROM u WHERE id = 0; INSERT INTO {table} VALUES (2); COMMIT")
        writer.execute(f"INSERT INTO {table} VALUES (3)")
    assert fed(books) == transactions


def test_a_writer_that_has_waited_for_a_change_of_a_publication_is_sent(books):
    with books.connect() as migration:
        migration.execute("BEGIN; ALTER PUBLICATION p ADD TABLE t")
        run_beside(books, "INSERT INTO u VALUES (1); INSERT INTO t VALUES (2)", migration, "COMMIT")
    assert fed(books) == [["N1", "N2"]]


def test_a_writer_that_nobody_has_waited_for_fails_if_its_publication_is_redefined(books):
    with books.connect() as writer:
        writer.execute("BEGIN; INSERT INTO t VALUES (1)")
        books.sql("DROP PUBLICATION p; CREATE PUBLICATION p FOR ALL TABLES")
        with pytest.raises(psycopg.errors.SerializationFailure):
            writer.execute("INSERT INTO t VALUES (2); COMMIT")
    assert fed(books) == []


@pytest.mark.parametrize("table", ["t", "u"])
def test_an_old_slot_gets_an_error_for_a_transaction_that_is_older_than_its_publication(books, table):
    with books.connect() as writer:
        writer.execute(f"BEGIN; INSERT INTO {table} VALUES (1)")
        books.sql("CREATE PUBLICATION q FOR ALL TABLES")
        writer.execute("INSERT INTO u VALUES (2); COMMIT")
    with pytest.raises(Refused, match="55000"):
        fed(books, publication="q")
    assert eventually(lambda: fed(books), tolerate=Refused) == [["N1", "N2"] if table == "u" else ["N2"]]


def test_a_write_that_was_taken_back_does_not_count_against_a_new_publication(books):
    with books.connect() as writer:
        writer.execute("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1)")
        books.sql("CREATE PUBLICATION q FOR ALL TABLES")
        writer.execute("INSERT INTO t VALUES (2); ROLLBACK TO s")
        books.sql(MAKE_SLOT.format("new"))
        writer.execute("INSERT INTO t VALUES (3); COMMIT")
    assert fed(books, "new", "q") == [["N3"]]


def test_a_publication_that_was_gone_for_a_while_leaves_no_silent_hole(books):
    for statement in "DROP PUBLICATION p", "INSERT INTO u VALUES (1)", "CREATE PUBLICATION p FOR TABLE u, last_word":
        books.sql(statement)
    with pytest.raises(Refused, match="55000"):
        fed(books)


MAKE_P = "CREATE PUBLICATION p FOR TABLE u, last_word"


def test_drop_owned_leaves_no_silent_hole(books):
    books.sql("CREATE ROLE own; GRANT CREATE ON DATABASE spillway TO own; ALTER PUBLICATION p OWNER TO own")
    for statement in "DROP OWNED BY own", "INSERT INTO u VALUES (1)", MAKE_P:
        books.sql(statement)
    with pytest.raises(Refused, match="55000"):
        fed(books)


@pytest.mark.parametrize("write", ["INSERT INTO u VALUES (2)", "TRUNCATE u", "DO $$ BEGIN DELETE FROM u; END $$"])
def test_a_write_between_its_transactions_drop_and_create_leaves_no_silent_hole(books, write):
    books.sql(f"INSERT INTO u VALUES (1); DROP PUBLICATION p; {write}; {MAKE_P}; INSERT INTO u VALUES (3)")
    with pytest.raises(Refused, match="55000"):
        fed(books)


def test_nor_does_a_copy_between_them(books):
    with books.connect() as migration:
        migration.execute("BEGIN; DROP PUBLICATION p")
        with migration.cursor().copy("COPY u FROM STDIN") as copy:
            copy.write_row([1])
        migration.execute(f"{MAKE_P}; COMMIT")
    with pytest.raises(Refused, match="55000"):
        fed(books)


@pytest.mark.parametrize("middle", [
    f"DROP PUBLICATION p; INSERT INTO t VALUES (2); ALTER TABLE u ALTER id TYPE bigint; {MAKE_P}",
    "SAVEPOINT s; DROP PUBLICATION p; INSERT INTO u VALUES (2); ROLLBACK TO s"])
def test_a_transaction_whose_dropped_publication_has_missed_nothing_comes_whole(books, middle):
    books.sql(f"BEGIN; INSERT INTO u VALUES (1); {middle}; INSERT INTO u VALUES (3); COMMIT")
    assert fed(books) == [["N1", "N3"]]


@pytest.mark.parametrize("table", ["t", "u"])
def test_a_backlog_that_is_older_than_its_publication_leaves_no_silent_hole(books, table):
    books.sql(f"INSERT INTO {table} VALUES (1)")
    books.sql(f"CREATE PUBLICATION q FOR TABLE {table}, last_word")
    with pytest.raises(Refused, match="55000"):
        fed(books, publication="q")


@pytest.mark.parametrize(("table", "publications", "transactions"), [("t", "q", []), ("u", "p,q", [["N1"]])])
def test_a_backlog_that_a_new_publication_does_not_need_stops_nobody(books, table, publications, transactions):
    books.sql("INSERT INTO u VALUES (1)")
    books.sql(f"CREATE PUBLICATION q FOR TABLE {table}, last_word")
    assert fed(books, publication=publications) == transactions


def test_a_slot_that_is_younger_than_its_publication_meets_no_gap(books):
    with books.connect() as writer:
        writer.execute("BEGIN; INSERT INTO u VALUES (1)")
        books.sql("DROP PUBLICATION p")
        writer.execute("INSERT INTO u VALUES (2)")
        books.sql("CREATE PUBLICATION p FOR TABLE last_word")
        run_beside(books, MAKE_SLOT.format("new"), writer, "COMMIT")
    assert fed(books, "new") == []


def test_a_slot_waits_only_for_the_writers_that_it_finds(books):
    with ThreadPoolExecutor() as threads, books.connect() as first, books.connect() as second:
        first.execute("BEGIN; INSERT INTO u VALUES (1)")
        making = threads.submit(books.sql, MAKE_SLOT.format("new"))
        eventually(lambda: books.sql("SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
        second.execute("BEGIN; INSERT INTO u VALUES (2)")
        first.execute("COMMIT")
        making.result(timeout=60)
        second.execute("INSERT INTO u VALUES (3); COMMIT")
    assert fed(books, "new") == [["N2", "N3"]]


@pytest.mark.parametrize("isolation", ["REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize("rows", [1, 100_000])
def test_the_first_slot_fails_no_writer_with_an_older_snapshot(start_cluster, isolation, rows):
    cluster = start_cluster(standbys=0)
    cluster.sql(f"CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE last_word (id int); {MAKE_P}")
    with cluster.connect() as writer:
        writer.execute(f"BEGIN ISOLATION LEVEL {isolation}; TABLE u")
        cluster.sql(MAKE_SLOT.format("old"))
        writer.execute(f"INSERT INTO u SELECT generate_series(1, {rows}); COMMIT")
    assert [len(transaction) for transaction in fed(cluster)] == [rows]
