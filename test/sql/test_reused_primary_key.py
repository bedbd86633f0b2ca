"""Under READ COMMITTED a statement knows a scanned row only by its primary key. If another row has that key by the time
it is locked, the statement must not take the one for the other. It would lose an update, or make one twice.

Each case accepts PostgreSQL's result, and also 40001 with nothing changed."""
import concurrent.futures

import psycopg
import pytest

from harness import eventually


def run_behind(cluster, blocker, statement):
    """Runs the statement in a session of its own until it waits for `blocker`, which then commits.

    Returns the number of rows that it reports, or None if it was refused with 40001."""
    with cluster.connect() as waiter, cluster.connect() as watcher, concurrent.futures.ThreadPoolExecutor(1) as pool:
        pid = waiter.execute("SELECT pg_backend_pid()").fetchone()[0]
        running = pool.submit(waiter.execute, statement)
        try:
            eventually(lambda: watcher.execute("SELECT pg_blocking_pids(%s)", (pid,)).fetchone()[0])
        finally:
            blocker.execute("COMMIT")
        try:
            return running.result(30).rowcount
        except psycopg.errors.SerializationFailure:
            return None


def create_accounts(cluster):
    cluster.sql("DROP TABLE IF EXISTS account")
    cluster.sql("CREATE TABLE account (id int PRIMARY KEY, owner text NOT NULL, balance int NOT NULL)")
    cluster.sql("INSERT INTO account VALUES (1, 'bob', 100), (2, 'eve', 200)")


@pytest.mark.parametrize("renumbering", [
    pytest.param(["UPDATE account SET id = 3 WHERE id = 1"], id="control_old_key_stays_free"),
    pytest.param(["UPDATE account SET id = 3 WHERE id = 1", "INSERT INTO account VALUES (1, 'carol', 0)"], id="old_key_is_reused"),
    pytest.param(["UPDATE account SET id = 0 WHERE id = 1", "UPDATE account SET id = 1 WHERE id = 2",
                  "UPDATE account SET id = 2 WHERE id = 0"], id="keys_are_swapped"),
])
def test_an_update_of_a_renumbered_row_is_not_lost(cluster, renumbering):
    """Bob has an account at every moment, so the credit must not say UPDATE 0."""
    create_accounts(cluster)
    with cluster.connect() as other:
        other.execute("BEGIN")
        for statement in renumbering:
            other.execute(statement)
        count = run_behind(cluster, other, "UPDATE account SET balance = balance + 10 WHERE owner = 'bob'")
    balance = cluster.sql("SELECT balance FROM account WHERE owner = 'bob'")[0][0]
    assert (count, balance) in [(1, 110), (None, 100)]


def test_one_statement_updates_a_row_once(cluster):
    """The statement moves Bob's row to the key that the other transaction has just freed, and meets it there."""
    create_accounts(cluster)
    with cluster.connect() as other:
        other.execute("BEGIN")
        other.execute("DELETE FROM account WHERE id = 2")
        count = run_behind(cluster, other, "UPDATE account SET id = id + 1, balance = balance + 10")
    assert (count, cluster.sql("SELECT * FROM account")) in [(1, [(2, "bob", 110)]), (None, [(1, "bob", 100)])]


@pytest.mark.parametrize("keys", [50_000, 100], ids=["many", "control"])
def test_a_row_that_has_merely_changed_is_not_refused(cluster, keys):
    create_accounts(cluster)
    fill = f"INSERT INTO account SELECT 2 + n, 'other', 0 FROM generate_series(1, {keys}) n"
    cluster.sql(fill)
    with cluster.connect() as other:
        other.execute(f"BEGIN; DELETE FROM account WHERE id > 2; {fill}; UPDATE account SET balance = 0 WHERE id = 1")
        assert run_behind(cluster, other, "UPDATE account SET balance = balance + 10 WHERE owner = 'bob'") == 1
