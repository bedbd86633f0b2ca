"""A transaction comes whole or not at all, whatever becomes of publications and slots beside it."""
import contextlib

import pytest

from chaos.feed import Consumer, rows_in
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
