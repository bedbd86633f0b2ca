"""Under READ COMMITTED, a join whose outer row has changed while the statement waited for it must not mix the row's two versions."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.waiting import eventually

EITHER_END = "(a.id = t.src OR a.id = t.dst)"
LOCK_PAIRS = f"SELECT t.id, a.id FROM transfer t JOIN account a ON {EITHER_END} WHERE t.id = 7 FOR UPDATE OF t"


@pytest.fixture
def behind(connect):
    """Returns the rows of a statement that has had to wait for a change."""
    holder, waiter, watcher = connect(), connect(), connect()
    holder.execute("""DROP TABLE IF EXISTS transfer, account, hold;
        CREATE TABLE account (id int PRIMARY KEY, balance int);
        CREATE TABLE transfer (id int PRIMARY KEY, src int, dst int, flagged bool DEFAULT false);
        CREATE TABLE hold (id int PRIMARY KEY, account int);
        INSERT INTO account VALUES (1, 100), (2, 100), (3, 100)""")

    def run(setup, change, statement):
        holder.execute(setup)
        holder.execute("BEGIN; " + change)
        is_waiting = f"SELECT cardinality(pg_blocking_pids({waiter.info.backend_pid})) > 0"
        with ThreadPoolExecutor(1) as pool:
            rows = pool.submit(lambda: sorted(waiter.execute(statement).fetchall()))
            try:
                eventually(lambda: watcher.execute(is_waiting).fetchone()[0])
            finally:
                holder.execute("COMMIT")
            return rows.result()

    return run


def test_a_pair_comes_once(behind):
    assert behind("INSERT INTO transfer VALUES (7, 1, 1)", "UPDATE transfer SET src = 9", LOCK_PAIRS) == [(7, 1)]


@pytest.mark.parametrize("statement", [
    pytest.param(LOCK_PAIRS, id="select"),
    pytest.param(f"UPDATE transfer t SET flagged = true FROM account a WHERE t.id = 7 AND {EITHER_END} RETURNING t.id, a.id", id="update"),
    pytest.param(f"DELETE FROM transfer t USING account a WHERE t.id = 7 AND {EITHER_END} RETURNING t.id, a.id", id="delete"),
])
def test_a_pair_that_matches_before_and_after_is_found(behind, statement):
    assert behind("INSERT INTO transfer VALUES (7, 1, 2)", "UPDATE transfer SET src = 2", statement) == [(7, 2)]


def test_a_lateral_item_is_not_stale_after_a_pair_that_is_gone(behind):
    try:
        rows = behind("INSERT INTO hold VALUES (1, 1), (2, 1)", "UPDATE account SET balance = 5 WHERE id = 1; DELETE FROM hold WHERE id = 1",
                      """SELECT a.balance, l.free, h.id FROM account a, LATERAL (SELECT a.id AS owner, a.balance AS free) l, hold h
                         WHERE a.id = 1 AND h.account = l.owner FOR UPDATE OF a, h""")
    except psycopg.errors.SerializationFailure:
        return
    assert rows == [(5, 5, 2)]
