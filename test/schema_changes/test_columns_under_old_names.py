"""If a schema change reorders columns of one type, clients must not get the values in the new order under the old names.

The migration here is the usual way to replace a column. It moves `debit` behind `credit`."""
import asyncio
import concurrent.futures

import asyncpg
import psycopg
import pytest

from harness import eventually

REPLACE_DEBIT = ["ALTER TABLE entry ADD COLUMN new_debit bigint", "UPDATE entry SET new_debit = debit",
                 "ALTER TABLE entry DROP COLUMN debit", "ALTER TABLE entry RENAME new_debit TO debit"]
ROW = {"id": 1, "debit": 10, "credit": 999}


@pytest.fixture(autouse=True)
def table(cluster):
    cluster.sql("DROP TABLE IF EXISTS entry")
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, debit bigint, credit bigint)")
    cluster.sql("INSERT INTO entry VALUES (1, 10, 999)")


def read_behind(cluster, migration):
    """One unprepared query of the extended protocol, which has to wait for the migration's lock."""
    with cluster.connect() as migrator, cluster.connect(row_factory=psycopg.rows.dict_row) as reader, \
            concurrent.futures.ThreadPoolExecutor(1) as pool:
        migrator.execute("BEGIN")
        for statement in migration:
            migrator.execute(statement)
        reading = pool.submit(reader.execute, "SELECT * FROM entry WHERE id = %s", (1,))
        try:
            eventually(lambda: cluster.sql("SELECT pid FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"))
        finally:
            migrator.execute("COMMIT")
        return reading.result(30).fetchone()


def test_a_driver_that_caches_statements_gets_the_right_columns(cluster):
    """It gets 0A000, on which asyncpg prepares again."""
    async def read_before_and_after():
        login = cluster.login()
        connection = await asyncpg.connect(database=login.pop("dbname"), **login)
        try:
            assert dict(await connection.fetchrow("SELECT * FROM entry")) == ROW
            for statement in REPLACE_DEBIT:
                cluster.sql(statement)
            return dict(await connection.fetchrow("SELECT * FROM entry"))
        finally:
            await connection.close()

    assert asyncio.run(read_before_and_after()) == ROW


def test_a_query_that_waits_for_the_migration_gets_the_right_columns(cluster):
    """It must not be described before it has its lock."""
    assert read_behind(cluster, REPLACE_DEBIT) == ROW


def test_a_query_that_waits_for_add_column_succeeds(cluster):
    """The client has cached nothing, so 0A000 "cached plan must not change result type" would be wrong."""
    assert read_behind(cluster, ["ALTER TABLE entry ADD COLUMN memo text"]).items() >= ROW.items()
