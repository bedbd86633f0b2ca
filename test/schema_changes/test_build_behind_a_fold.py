"""A build must follow a large commit whose rows another transaction locks before they have been folded.

Each such lock moves a row out of the overlay, which is an edit of the overlay's leaf. The build looks every row up in the overlay as it
was, and must not walk all those edits each time. That gets dearer still once other tables' log has pushed them out of the tail, into a file."""
import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually

PATIENCE_S = 20  # Without the locker it takes about one second.


def test_a_check_is_added_soon_although_the_rows_of_a_large_commit_are_locked_amid_its_fold(start_cluster):
    cluster = start_cluster(local_cache="8MiB", standbys=0)
    cluster.sql("CREATE TABLE stock (id int PRIMARY KEY, recounts int); INSERT INTO stock SELECT generate_series(1, 300000), 0")
    cluster.sql("CREATE TABLE other (filler text); INSERT INTO other VALUES ('')")

    def start_waiting(connection, statement):
        pid, = connection.execute("SELECT pg_backend_pid()").fetchone()
        running = threads.submit(connection.execute, statement)
        eventually(lambda: cluster.sql(f"SELECT cardinality(pg_blocking_pids({pid}))") != [(0,)])
        return running

    with ThreadPoolExecutor() as threads, cluster.connect() as builder, cluster.connect() as locker, cluster.connect() as writer:
        writer.execute("BEGIN; UPDATE stock SET recounts = recounts + 1")
        locking = start_waiting(locker, "SELECT count(*) FROM (SELECT id FROM stock FOR UPDATE) AS locked")
        building = start_waiting(builder, f"SET statement_timeout = '{PATIENCE_S}s'; ALTER TABLE stock ADD CHECK (recounts >= 0)")
        committing = threads.submit(writer.execute, "COMMIT")
        with cluster.connect() as bystander:
            for digit in itertools.takewhile(lambda _: not building.done(), itertools.cycle("01")):
                bystander.execute(f"UPDATE other SET filler = repeat('{digit}', 250000)")
        committing.result()
        locking.result()
        if isinstance(building.exception(), psycopg.errors.QueryCanceled):
            pytest.fail(f"the check had not been added after {PATIENCE_S} s")
        building.result()
