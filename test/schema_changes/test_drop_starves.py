"""DROP INDEX, TRUNCATE and DROP TABLE end although a few clients keep updating the table in batches.

They get the table's lock just as the batch before them commits, and step back while that commit is folded in.
ADD COLUMN is the control: it needs the same lock, and waits for no fold.
"""
import threading
import time

import psycopg
import pytest

from harness import Cluster, eventually

CLIENTS = 4
ROWS = 4000  # For each client. More than half of the cache, so each commit is a large one.
FAIR_BATCHES = 60  # And at least 10 s. PostgreSQL would let no client begin another batch.


@pytest.mark.parametrize("change", ["ALTER TABLE item ADD COLUMN note text", "DROP INDEX by_version", "TRUNCATE item", "DROP TABLE item"],
                         ids=["control", "drop_index", "truncate", "drop_table"])
def test_a_change_without_work_on_the_rows_gets_its_turn(change):
    with Cluster(local_cache="4MiB", standbys=0) as cluster, cluster.connect() as migration:
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, version int, body text); CREATE INDEX by_version ON item (version)")
        migration.execute(f"INSERT INTO item SELECT i, 0, repeat('x', 1000) FROM generate_series(0, {CLIENTS * ROWS - 1}) i")
        stop, batches = threading.Event(), []

        def update(client):
            with cluster.connect() as connection:
                while not stop.is_set():
                    try:
                        connection.execute(f"BEGIN; UPDATE item SET version = version + 1 WHERE id >= {client * ROWS} "
                                           f"AND id < {(client + 1) * ROWS}; SELECT pg_sleep({0.1 + 0.13 * client}); COMMIT")  # Out of step.
                    except psycopg.errors.UndefinedTable:
                        return
                    batches.append(client)

        clients = [threading.Thread(target=update, args=(client,)) for client in range(CLIENTS)]
        for client in clients:
            client.start()
        try:
            eventually(lambda: len(batches) > 2 * CLIENTS)
            before, start = len(batches), time.monotonic()
            statement = threading.Thread(target=migration.execute, args=(change,))
            statement.start()
            while statement.is_alive() and time.monotonic() < start + 90 and (
                    len(batches) < before + FAIR_BATCHES or time.monotonic() < start + 10):
                statement.join(0.05)
            is_waiting, passed, seconds = statement.is_alive(), len(batches) - before, time.monotonic() - start
        finally:
            stop.set()
            for client in clients:
                client.join()
        statement.join(30)
        print(f"{change}: {passed} batches in {seconds:.1f} s")
        assert not is_waiting, f"{change} has no answer after {seconds:.0f} s, in which {passed} batches have passed it"
