"""Any committed DDL, on whatever table, outdates every plan, also one that is just being made. A statement must begin all the
same if planning it takes longer than the pauses between other sessions' DDL.

Here one session creates and drops a staging table, and another inserts into a table that nobody alters."""
import threading
import time

import pytest

from harness import Cluster

INSERT = "INSERT INTO entry VALUES " + ", ".join(f"({i}, {i}, 'memo {i}')" for i in range(50_000))


@pytest.mark.parametrize("protocol", ["simple", "extended"])
def test_ddl_on_another_table_does_not_starve_a_statement(protocol):
    with Cluster() as cluster, cluster.connect() as connection:
        def insert():
            return connection.execute(INSERT, binary=protocol == "extended").rowcount

        connection.execute("CREATE TABLE entry (id int, amount int, memo text)")
        start = time.monotonic()
        assert insert() == 50_000
        alone = time.monotonic() - start

        stop = threading.Event()

        def use_staging_tables():
            with cluster.connect() as other:
                while not stop.wait(0.005):
                    other.execute("CREATE TABLE staging (a int)")
                    other.execute("DROP TABLE staging")

        neighbour = threading.Thread(target=use_staging_tables)
        neighbour.start()
        try:
            connection.execute(f"SET statement_timeout = {int(1000 * max(20, 20 * alone))}")
            assert insert() == 50_000
        finally:
            stop.set()
            neighbour.join()
