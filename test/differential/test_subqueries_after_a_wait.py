"""Under READ COMMITTED, a row that has changed during the wait for it is judged again by a condition with a subquery (Q1)."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually
from harness.marks import known_bug


def rows_changed(dsn, condition):
    """By an UPDATE that has waited while the transfer's source went from account 1 to account 2."""
    with psycopg.connect(dsn, autocommit=True) as holder, psycopg.connect(dsn, autocommit=True) as waiter:
        holder.execute("""DROP TABLE IF EXISTS transfer, account;
            CREATE TABLE account (id int PRIMARY KEY, frozen bool); INSERT INTO account VALUES (1, false), (2, true);
            CREATE TABLE transfer (id int PRIMARY KEY, src int, paid bool); INSERT INTO transfer VALUES (7, 1, false)""")
        holder.execute("BEGIN; UPDATE transfer SET src = 2")
        is_waiting = f"SELECT cardinality(pg_blocking_pids({waiter.info.backend_pid})) > 0"
        with ThreadPoolExecutor(1) as pool:
            update = pool.submit(waiter.execute, f"UPDATE transfer SET paid = true WHERE {condition}")
            try:
                eventually(lambda: holder.execute(is_waiting).fetchone()[0])
            finally:
                holder.execute("COMMIT")
        return update.result().rowcount


@pytest.mark.parametrize("condition", [
    pytest.param("src IN (SELECT id FROM account)", marks=known_bug("subquery after a wait")),
    pytest.param("EXISTS (SELECT FROM account WHERE id = src)", marks=known_bug("subquery after a wait")),
    pytest.param("NOT EXISTS (SELECT FROM account WHERE id = src AND frozen)", marks=known_bug("subquery after a wait")),
    "src IN (SELECT id FROM account WHERE NOT frozen)",
    "src NOT IN (SELECT id FROM account WHERE frozen)",
    "EXISTS (SELECT FROM account WHERE id = src OFFSET 0)",
    "NOT EXISTS (SELECT FROM account WHERE id = src AND frozen OFFSET 0)",
])
def test_the_same_rows_are_changed(spillway_dsn, postgres_dsn, condition):
    assert rows_changed(spillway_dsn, condition) == rows_changed(postgres_dsn, condition)
