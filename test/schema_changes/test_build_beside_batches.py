"""A schema change must end beside batches that are just too small to be bulk work."""
import contextlib
import random
import threading
import time

import psycopg
import pytest

from harness.marks import known_bug

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

CLIENTS = 8
ROWS = 2000
# That of test_build_starved_by_bulk_updates.py. Without writers it takes two seconds.
CHANGE = "ALTER TABLE item ADD CHECK (length(upper(repeat(version::text, 20000))) > 0)"


def change_beside_batches(cluster, batch):
    with cluster.connect() as migration:
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, version int)")
        migration.execute(f"INSERT INTO item SELECT i, 0 FROM generate_series(0, {CLIENTS * ROWS - 1}) i")
        stop = threading.Event()
        commits = []

        def update(client):
            with cluster.connect() as connection:
                connection.execute("SET statement_timeout = 100")
                while not stop.is_set():
                    first = client * ROWS + random.randrange(ROWS - batch)
                    with contextlib.suppress(psycopg.errors.QueryCanceled):
                        connection.execute(f"UPDATE item SET version = version + 1 WHERE id >= {first} AND id < {first + batch}")
                        commits.append(int(time.monotonic()))

        clients = [threading.Thread(target=update, args=(client,)) for client in range(CLIENTS)]
        for client in clients:
            client.start()
        time.sleep(1)
        start = time.monotonic()
        try:
            migration.execute("SET statement_timeout = '30s'")
            migration.execute(CHANGE)
        finally:
            end = time.monotonic()
            stop.set()
            for client in clients:
                client.join()
            print(f"after {end - start:.0f} s; commits in each second:", [commits.count(s) for s in range(int(start), int(end))])


@known_bug("a change beside small batches", strict=False)
def test_a_change_ends_beside_batches_of_255_rows(start_cluster):
    change_beside_batches(start_cluster(local_cache="64MiB"), 255)
