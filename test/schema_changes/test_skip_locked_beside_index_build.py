"""While CREATE INDEX holds or asks for its final lock, FOR UPDATE SKIP LOCKED must not take the busy table for locked rows.
A queue that is full, and of which no row is locked, would read as empty.

PostgreSQL 15 returns the rows. Waiting for the table would be right too: SKIP LOCKED is about row locks only."""
import concurrent.futures
import time

from harness import Cluster

TAKE = "SELECT id FROM job ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"


def test_rows_that_nobody_has_locked_are_not_skipped():
    with Cluster() as cluster, cluster.connect() as migration, concurrent.futures.ThreadPoolExecutor(1) as pool:
        cluster.sql("CREATE TABLE job (id int PRIMARY KEY, kind int)")
        cluster.sql("INSERT INTO job SELECT i, i FROM generate_series(1, 100) i")
        assert cluster.sql(TAKE) == [(1,), (2,)]

        migration.execute("BEGIN")
        migration.execute("CREATE INDEX ON job (kind)")
        taken = pool.submit(cluster.sql, TAKE)
        concurrent.futures.wait([taken], timeout=3)
        migration.execute("COMMIT")
        assert taken.result(30) == [(1,), (2,)]


def test_a_worker_never_finds_a_full_queue_empty():
    """The same with ordinary builds, each in a transaction of its own."""
    with Cluster() as cluster, cluster.connect() as worker, concurrent.futures.ThreadPoolExecutor(1) as pool:
        cluster.sql("CREATE TABLE job (id int PRIMARY KEY, kind int)")
        cluster.sql("INSERT INTO job SELECT i, i FROM generate_series(1, 100) i")

        def build_indexes():
            with cluster.connect() as connection:
                for _ in range(200):
                    connection.execute("CREATE INDEX CONCURRENTLY ON job (kind)")

        building = pool.submit(build_indexes)
        answers = []
        deadline = time.monotonic() + 90
        while not building.done() and time.monotonic() < deadline:
            answers.append(worker.execute(TAKE).fetchall())
        building.result()
        wrong = [answer for answer in answers if answer != [(1,), (2,)]]
        assert not wrong, f"{len(wrong)} of {len(answers)} answers were like {wrong[0]}"
