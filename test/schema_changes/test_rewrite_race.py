"""A session that comes while a rewrite commits, and has not used the old tree before, must wait for its lock until the new
definition is published. Otherwise a plain SELECT of a table that exists all along fails with XX000 "tree N does not exist".

Publishing takes longer the more tables there are, which is why there are a thousand others."""
import collections
import random
import threading
import time

import psycopg

from harness import Cluster


def test_readers_get_no_internal_error_from_a_rewrite():
    with Cluster() as cluster, cluster.connect() as migration:
        for batch in range(10):
            migration.execute(";".join(f"CREATE TABLE other_{batch}_{i} (id int PRIMARY KEY, a int UNIQUE)" for i in range(100)))
        migration.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)")
        migration.execute("INSERT INTO account SELECT i, i FROM generate_series(1, 10) i")
        stop = threading.Event()
        errors = []

        def read():
            with cluster.connect() as connection:
                while not stop.wait(random.random() / 10):
                    try:
                        connection.execute("SELECT count(*) FROM account")
                    except psycopg.Error as error:
                        errors.append(f"{error.sqlstate} {error}")

        readers = [threading.Thread(target=read) for _ in range(30)]
        for reader in readers:
            reader.start()
        try:
            deadline = time.monotonic() + 30
            while time.monotonic() < deadline and not errors:
                migration.execute("ALTER TABLE account ALTER balance TYPE int USING balance + 1")
                time.sleep(0.01)
        finally:
            stop.set()
            for reader in readers:
                reader.join()
        assert not errors, collections.Counter(errors)
