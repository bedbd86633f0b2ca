"""asyncpg shares no code with libpq, uses binary formats throughout, and reads pg_type to learn arrays."""
import asyncio

import asyncpg
import pytest

from harness import eventually

from . import samples
from .tools import parts


def with_pool(dsn, story):
    async def main():
        server = parts(dsn)
        async with asyncpg.create_pool(host=server["host"], port=server["port"], user=server["user"],
                                       password=server["password"], min_size=1, max_size=8) as pool:
            await story(pool)

    asyncio.run(main())


def test_every_type_survives_parameters_and_binary_copy(dsn):
    async def story(pool):
        await pool.execute(samples.TABLE)
        await pool.execute(f"INSERT INTO sample VALUES ({', '.join(f'${n}' for n in range(1, 15))})", *samples.ROWS[0])
        await pool.copy_records_to_table("sample", records=samples.ROWS[1:])
        assert [tuple(row) for row in await pool.fetch("SELECT * FROM sample ORDER BY id")] == samples.ROWS

    with_pool(dsn, story)


def test_arrays_cursors_and_concurrent_transactions(dsn):
    async def add_one(pool, id):
        async with pool.acquire() as connection, connection.transaction():
            await connection.execute("UPDATE t SET n = n + 1 WHERE id = $1", id)

    async def story(pool):
        await pool.execute("CREATE TABLE t (id int PRIMARY KEY, n bigint NOT NULL)")
        await pool.executemany("INSERT INTO t VALUES ($1, 0)", [(id,) for id in range(200)])
        await asyncio.gather(*(add_one(pool, i % 3) for i in range(90)))
        assert await pool.fetchval("SELECT sum(n) FROM t WHERE id = ANY($1)", [0, 2, 7]) == 60
        async with pool.acquire() as connection, connection.transaction(isolation="serializable", readonly=True):
            assert [row["id"] async for row in connection.cursor("SELECT id FROM t ORDER BY id")] == list(range(200))
        with pytest.raises(asyncpg.NotNullViolationError):
            await pool.execute("UPDATE t SET n = $1", None)

    with_pool(dsn, story)


def test_a_cached_statement_notices_that_its_table_changed(dsn):
    async def story(pool):
        async with pool.acquire() as connection:
            await connection.execute("CREATE TABLE t (a int); INSERT INTO t VALUES (1)")
            assert tuple(await connection.fetchrow("SELECT * FROM t")) == (1,)
            await connection.execute("ALTER TABLE t ADD COLUMN b int DEFAULT 2")
            assert tuple(await connection.fetchrow("SELECT * FROM t")) == (1, 2)

    with_pool(dsn, story)


def with_prepared_query(dsn, connection, story, settings=None):
    """prepare() ends in Flush, not in Sync, so the transaction that its Parse begins has no end of the client's making."""
    async def main():
        server = parts(dsn)
        client = await asyncpg.connect(host=server["host"], port=server["port"], user=server["user"],
                                       password=server["password"], server_settings=settings)
        try:
            await story(client, await client.prepare("SELECT a, now() FROM t"))
        finally:
            client.terminate()

    connection.execute("CREATE TABLE t (a int); INSERT INTO t VALUES (1)")
    asyncio.run(main())


def test_a_statement_that_is_prepared_for_later_does_not_hold_its_table_or_its_time(dsn, connection):
    async def story(_client, query):
        connection.execute("SET lock_timeout = '20s'; ALTER TABLE t ADD COLUMN b int")
        altered_at, = connection.execute("SELECT now()").fetchone()
        assert (await query.fetchrow())["now"] >= altered_at

    with_prepared_query(dsn, connection, story)


def test_the_timeout_for_idle_transactions_spares_a_client_that_has_only_prepared(dsn, connection):
    async def story(client, query):
        state = f"SELECT 1 FROM pg_stat_activity WHERE pid = {client.get_server_pid()} AND state <> 'idle'"
        eventually(lambda: not connection.execute(state).fetchall())
        assert await query.fetchval() == 1

    with_prepared_query(dsn, connection, story, {"idle_in_transaction_session_timeout": "200ms"})


def test_the_rows_of_a_table_are_sent_and_read_whole(dsn):
    async def story(pool):
        await pool.execute("CREATE TABLE wallet (id int PRIMARY KEY, owner text)")
        await pool.execute("INSERT INTO wallet SELECT * FROM unnest($1::wallet[])", [(1, "a")])
        assert tuple(await pool.fetchval("SELECT w FROM wallet w")) == (1, "a")

    with_pool(dsn, story)
