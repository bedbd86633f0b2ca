"""A statement that was never prepared fails with 0A000 if it has to wait for an ALTER TABLE that changes its columns.

Parse takes no lock on the table, so the statement is planned against the old columns. Execute then waits for the change,
plans again, and refuses: "cached plan must not change result type". The client sent Parse, Bind, Describe, Execute and Sync
in one packet, as drivers do for every query with parameters. PostgreSQL 15 waits in Parse and returns the new columns.
Every `SELECT *` and `RETURNING *` that meets the end of an online ADD COLUMN is lost, together with its transaction."""
import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import pytest
from psycopg.rows import dict_row

from harness.marks import known_bug


@pytest.mark.parametrize("query, parameters", [
    ("SELECT * FROM wallet WHERE id = 1", None),  # A simple query.
    ("SELECT * FROM wallet WHERE id = %s", (1,)),
    ("UPDATE wallet SET balance = balance WHERE id = %s RETURNING *", (1,))], ids=["control", "select", "returning"])
@known_bug("txn 1", case="select")
@known_bug("txn 1", case="returning")
def test_a_statement_that_waits_for_add_column_sees_the_new_column(start_cluster, query, parameters):
    cluster = start_cluster()
    with cluster.connect() as migration, cluster.connect(prepare_threshold=None) as client, ThreadPoolExecutor() as pool:
        migration.execute("CREATE TABLE wallet (id int PRIMARY KEY, balance int); INSERT INTO wallet VALUES (1, 100)")
        migration.execute("BEGIN; ALTER TABLE wallet ADD COLUMN note int DEFAULT 7")
        answer = pool.submit(lambda: client.execute(query, parameters).fetchall())
        time.sleep(1)
        migration.execute("COMMIT")
        assert answer.result(30) in ([(1, 100, 7)], [(1, 100)])


@pytest.mark.parametrize("query, parameters", [
    ("SELECT * FROM wallet WHERE id = 1", None),  # A simple query.
    ("SELECT * FROM wallet WHERE id = %s", (1,))], ids=["control", "select"])
@known_bug("txn 1", case="select")
def test_its_values_come_under_their_own_names(start_cluster, query, parameters):
    """If the types of the columns stay the same, there is no error: the new row is sent under the old names.

    The balance is given as the fee, and the new column as the balance."""
    cluster = start_cluster()
    with cluster.connect() as migration, cluster.connect(prepare_threshold=None, row_factory=dict_row) as client, ThreadPoolExecutor() as pool:
        migration.execute("CREATE TABLE wallet (id int PRIMARY KEY, fee int, balance int); INSERT INTO wallet VALUES (1, 2, 100)")
        migration.execute("BEGIN; ALTER TABLE wallet DROP COLUMN fee, ADD COLUMN note int DEFAULT 7")
        answer = pool.submit(lambda: client.execute(query, parameters).fetchone())
        time.sleep(1)
        migration.execute("COMMIT")
        assert answer.result(30) in ({"id": 1, "balance": 100, "note": 7}, {"id": 1, "fee": 2, "balance": 100})


@known_bug("txn 1")
def test_a_driver_that_keeps_its_statements_learns_of_the_new_names(start_cluster):
    """This needs no race. asyncpg, like JDBC, has a statement described once, and again after 0A000.

    PostgreSQL gives that error also if only the names have changed. Here the driver goes on with the old names for good."""
    async def read_across_the_change(login):
        client = await asyncpg.connect(**{"database" if key == "dbname" else key: value for key, value in login.items()})
        await client.execute("CREATE TABLE wallet (id int PRIMARY KEY, fee int, balance int); INSERT INTO wallet VALUES (1, 2, 100)")
        await client.fetchrow("SELECT * FROM wallet WHERE id = $1", 1)
        await client.execute("ALTER TABLE wallet DROP COLUMN fee, ADD COLUMN note int DEFAULT 7")
        row = await client.fetchrow("SELECT * FROM wallet WHERE id = $1", 1)
        await client.close()
        return dict(row)
    assert asyncio.run(read_across_the_change(start_cluster().login())) == {"id": 1, "balance": 100, "note": 7}
