"""CREATE INDEX and ADD CHECK must end beside a few clients that update the table in large batches.

The build reads every row of a large commit as of its own position in the log. Once it lags, each read undoes all later changes
of that leaf, so it gets slower the more it lags. It also needs a moment at which no large commit is being folded. So it has to
hold those writers back."""
import contextlib
import random
import threading
import time

import psycopg
import pytest

from harness import Cluster

CLIENTS = 3
ROWS = 20_000


@pytest.mark.parametrize("writers, change", [
    pytest.param(1, "CREATE INDEX ON item (kind)", id="control_one_writer"),
    pytest.param(CLIENTS, "CREATE INDEX ON item (kind)", id="create_index"),
    pytest.param(CLIENTS, "ALTER TABLE item ADD CHECK (kind >= 0)", id="add_check"),
])
def test_a_schema_change_ends_beside_bulk_updates(writers, change):
    with Cluster(local_cache="64MiB", remote_memory="1GiB") as cluster, cluster.connect() as migration:
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, version int, kind int, body text)")
        migration.execute(f"INSERT INTO item SELECT i, 0, i, repeat('x', 1000) FROM generate_series(0, {CLIENTS * ROWS - 1}) i")
        stop = threading.Event()
        batches = []

        def update(client):
            with cluster.connect() as connection:
                while not stop.is_set():
                    connection.execute(f"UPDATE item SET version = version + 1 WHERE id >= {client * ROWS} AND id < {(client + 1) * ROWS}")
                    batches.append(client)

        clients = [threading.Thread(target=update, args=(client,)) for client in range(writers)]
        for client in clients:
            client.start()
        try:
            time.sleep(3)
            migration.execute("SET statement_timeout = '30s'")
            migration.execute(change)
        finally:
            stop.set()
            for client in clients:
                client.join()
            print(f"{len(batches)} batches were committed")


@pytest.mark.parametrize("writers_timeout_ms", [pytest.param(0, id="patient"), pytest.param(100, id="impatient")])
def test_a_schema_change_ends_beside_changes_that_it_cannot_keep_up_with(writers_timeout_ms):
    """Small commits can do it too, if the check costs more for each row than an update does.
    Without them it takes under a second."""
    change = "ALTER TABLE item ADD CHECK (length(upper(repeat(version::text, 20000))) > 0)"
    with Cluster(local_cache="64MiB") as cluster, cluster.connect() as migration:
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, version int)")
        migration.execute(f"INSERT INTO item SELECT i, 0 FROM generate_series(0, {CLIENTS * 10_000 - 1}) i")
        stop = threading.Event()

        def update(client):
            with cluster.connect() as connection:
                connection.execute(f"SET statement_timeout = {writers_timeout_ms}")
                while not stop.is_set():
                    first = client * 10_000 + random.randrange(9000)
                    with contextlib.suppress(psycopg.errors.QueryCanceled):
                        connection.execute(f"UPDATE item SET version = version + 1 WHERE id >= {first} AND id < {first + 1000}")

        clients = [threading.Thread(target=update, args=(client,)) for client in range(CLIENTS)]
        for client in clients:
            client.start()
        try:
            time.sleep(1)
            migration.execute("SET statement_timeout = '30s'")
            migration.execute(change)
        finally:
            stop.set()
            for client in clients:
                client.join()
