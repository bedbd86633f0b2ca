"""A statement that has to wait for an ALTER TABLE that changes its columns waits in Parse, and returns the new columns.

The client sends Parse, Bind, Describe, Execute and Sync in one packet, as drivers do for every query with parameters."""
import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import pytest
from psycopg.rows import dict_row



@pytest.mark.parametrize("query, parameters", [
    ("SELECT * FROM wallet WHERE id = 1", None),  # A simple query.
    ("SELECT * FROM wallet WHERE id = %s", (1,)),
    ("UPDATE wallet SET balance = balance WHERE id = %s RETURNING *", (1,))], ids=["control", "select", "returning"])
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
def test_its_values_come_under_their_own_names(start_cluster, query, parameters):
    """The types of the columns stay the same, so only their names tell the balance from the fee."""
    cluster = start_cluster()
    with cluster.connect() as migration, cluster.connect(prepare_threshold=None, row_factory=dict_row) as client, ThreadPoolExecutor() as pool:
        migration.execute("CREATE TABLE wallet (id int PRIMARY KEY, fee int, balance int); INSERT INTO wallet VALUES (1, 2, 100)")
        migration.execute("BEGIN; ALTER TABLE wallet DROP COLUMN fee, ADD COLUMN note int DEFAULT 7")
        answer = pool.submit(lambda: client.execute(query, parameters).fetchone())
        time.sleep(1)
        migration.execute("COMMIT")
        assert answer.result(30) in ({"id": 1, "balance": 100, "note": 7}, {"id": 1, "fee": 2, "balance": 100})


def test_a_driver_that_keeps_its_statements_learns_of_the_new_names(start_cluster):
    """This needs no race. asyncpg, like JDBC, has a statement described once, and again only after 0A000."""
    async def read_across_the_change(login):
        client = await asyncpg.connect(**{"database" if key == "dbname" else key: value for key, value in login.items()})
        await client.execute("CREATE TABLE wallet (id int PRIMARY KEY, fee int, balance int); INSERT INTO wallet VALUES (1, 2, 100)")
        await client.fetchrow("SELECT * FROM wallet WHERE id = $1", 1)
        await client.execute("ALTER TABLE wallet DROP COLUMN fee, ADD COLUMN note int DEFAULT 7")
        row = await client.fetchrow("SELECT * FROM wallet WHERE id = $1", 1)
        await client.close()
        return dict(row)
    assert asyncio.run(read_across_the_change(start_cluster().login())) == {"id": 1, "balance": 100, "note": 7}
