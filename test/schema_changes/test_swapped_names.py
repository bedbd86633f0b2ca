"""A statement that has waited while its table was renamed must not keep the lock on the table that lost the name."""
import concurrent.futures
import time

import pytest

from harness.marks import known_bug

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

SWAP = "ALTER TABLE live RENAME TO t; ALTER TABLE staging RENAME TO live; ALTER TABLE t RENAME TO staging"


def failures_behind(connect, change):
    """A payment and the next reload wait for the change. Each names one table, so neither can be part of a deadlock."""
    failures = []
    with connect() as migration, connect() as payer, connect() as loader, concurrent.futures.ThreadPoolExecutor() as pool:
        migration.execute("CREATE TABLE live (id int); CREATE TABLE staging (id int)")
        for _ in range(10):
            migration.execute(f"BEGIN; {change}")
            waiting = [pool.submit(payer.execute, "INSERT INTO live VALUES (1)", prepare=False),
                       pool.submit(loader.execute, "TRUNCATE staging", prepare=False)]
            time.sleep(0.3)
            migration.execute("COMMIT")
            failures += [statement.exception().sqlstate for statement in waiting if statement.exception()]
    return failures


@known_bug("a swap of names", strict=False)
def test_statements_on_one_table_each_do_not_deadlock_behind_a_swap(start_cluster):
    assert failures_behind(start_cluster().connect, SWAP) == []
