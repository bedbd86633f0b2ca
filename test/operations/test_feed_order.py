"""The change feed has the order in which the commits took effect, so it passes through every state that a reader has seen."""
import contextlib
import itertools
import random

import psycopg
import pytest

from chaos.feed import Consumer, rows_in
from harness import Background, eventually

WRITERS = 8


@pytest.mark.slow
@pytest.mark.parametrize("bulk_rows", [0, 30, 20_000])
def test_the_feed_passes_through_every_state_that_was_read(start_cluster, bulk_rows):
    cluster, seen, numbers = start_cluster(standbys=0), set(), itertools.count()
    cluster.sql(f"""CREATE TABLE counter (id int PRIMARY KEY, count int); INSERT INTO counter SELECT generate_series(0, {WRITERS - 1}), 0;
                    CREATE TABLE bulk (filler text); CREATE PUBLICATION p FOR ALL TABLES""")
    cluster.sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")

    def write():
        own = next(numbers)
        draws, rows = random.Random(own), bulk_rows if own == 0 else 0
        with cluster.connect() as connection:
            while not writers.stopping.is_set():
                try:
                    connection.execute(f"""BEGIN ISOLATION LEVEL {draws.choice(["READ COMMITTED", "SERIALIZABLE"])};
                                           UPDATE counter SET count = count + 1 WHERE id = {own};
                                           INSERT INTO bulk SELECT repeat('x', 100) FROM generate_series(1, {rows}); COMMIT""")
                except psycopg.errors.SerializationFailure:
                    connection.execute("ROLLBACK")
                seen.add(tuple(count for count, in connection.execute("SELECT count FROM counter ORDER BY id")))

    writers = Background(write, count=WRITERS)
    with writers:
        eventually(lambda: len(seen) > 3000 and cluster.sql("SELECT min(count) > 3 FROM counter")[0][0], timeout_s=600)
    state = [0] * WRITERS
    seen.discard(tuple(state))
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start("s", "p")
        for _, messages in itertools.islice(consumer.transactions(seconds=300), max(map(sum, seen))):
            [[own, count]] = [map(int, rows_in(message)["N"]) for message in messages if message[:1] == b"U"]
            assert sum(message[:1] == b"I" for message in messages) == (bulk_rows if own == 0 else 0)
            state[own] = count
            seen.discard(tuple(state))
    assert len(seen) == 0
