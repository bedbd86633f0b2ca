"""While ALTER TABLE waits for its lock, sessions that held the table for long are kept out of it until the next attempt. That
wait is no edge in the graph of waits, so a cycle through it has to be broken in another way:

    the ALTER waits for `batch`, which has read the table;
    `batch` waits for a row of another table, which `clerk` has locked;
    `clerk` waits to read the table, until the ALTER's next attempt, which needs `batch` to end.

A waiter that has used little CPU time breaks the cycle by lending its priority. If all have computed for 10 ms, `clerk` has
to notice it. Otherwise it would last as long as the ban, which after the ten short reports here is over half an hour."""
import concurrent.futures
import time

import psycopg
import pytest

from harness import Cluster, eventually

ROWS = 100_000


def begin_report(cluster):
    connection = cluster.connect()
    connection.execute("BEGIN")
    connection.execute("SELECT * FROM merchant")
    return connection


@pytest.mark.parametrize("rows_of_batch", [pytest.param(f"id = {ROWS}", id="control_one_row"), pytest.param("true", id="all_rows")])
def test_a_cycle_through_a_waiting_alter_table_ends(rows_of_batch):
    with concurrent.futures.ThreadPoolExecutor(3) as pool, Cluster() as cluster:
        cluster.sql("CREATE TABLE merchant (id int PRIMARY KEY)")
        cluster.sql("CREATE TABLE account (id int PRIMARY KEY, balance int)")
        cluster.sql(f"INSERT INTO account SELECT i, 0 FROM generate_series(1, {ROWS}) i")

        # Each report begins before the last has ended, and so costs the ALTER one attempt.
        report = begin_report(cluster)
        alter = pool.submit(cluster.sql, "SELECT count(*) FROM generate_series(1, 3000000); ALTER TABLE merchant ADD COLUMN note text")
        eventually(lambda: cluster.sql("SELECT pid FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"))
        for _ in range(10):
            report, earlier = begin_report(cluster), report
            earlier.close()
            time.sleep(0.6)
        batch, clerk = begin_report(cluster), begin_report(cluster)
        report.close()
        time.sleep(1.5)
        assert not alter.done()

        def finish(connection, statement):
            with connection:
                try:
                    connection.execute(statement)
                    connection.execute("COMMIT")
                except psycopg.errors.DeadlockDetected:
                    connection.execute("ROLLBACK")

        clerk.execute("COMMIT")
        clerk.execute("BEGIN")
        clerk.execute(f"UPDATE account SET balance = 1 WHERE id = {ROWS}")
        work = [alter, pool.submit(finish, clerk, "SELECT * FROM merchant"),
                pool.submit(finish, batch, f"UPDATE account SET balance = balance + 1 WHERE {rows_of_batch}")]
        stuck = concurrent.futures.wait(work, timeout=60).not_done
        assert not stuck, str(cluster.sql("SELECT pid, pg_blocking_pids(pid), state, wait_event_type, query FROM pg_stat_activity"))


def test_a_session_is_not_kept_out_for_long_behind_an_idle_transaction():
    with concurrent.futures.ThreadPoolExecutor(1) as pool, Cluster() as cluster:
        cluster.sql("CREATE TABLE merchant (id int PRIMARY KEY)")
        report = begin_report(cluster)
        alter = pool.submit(cluster.sql, "ALTER TABLE merchant ADD COLUMN note text")
        eventually(lambda: cluster.sql("SELECT pid FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"))
        for _ in range(10):
            report, earlier = begin_report(cluster), report
            earlier.close()
            time.sleep(0.6)
        with begin_report(cluster), begin_report(cluster) as clerk:
            report.close()
            time.sleep(1.5)
            clerk.execute("COMMIT; SET statement_timeout = '30s'")
            assert clerk.execute("SELECT count(*) FROM merchant").fetchall() == [(0,)]
            assert not alter.done()
        alter.result(60)
