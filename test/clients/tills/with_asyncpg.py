"""Nested blocks and a cursor."""
import asyncio
import contextlib
import sys

import asyncpg

INSERT = "INSERT INTO leg VALUES ($1, $2)"


async def pay(connection, payment):
    async with connection.transaction():
        await connection.executemany(INSERT, [(payment, 1), (payment, 2)])
        with contextlib.suppress(asyncpg.UniqueViolationError):
            async with connection.transaction():
                await connection.execute(INSERT, payment, 1)
        async with connection.transaction():
            legs = [leg async for leg, in connection.cursor("SELECT number FROM leg WHERE payment = $1", payment, prefetch=1)]
            await connection.execute(INSERT, payment, sum(legs))


async def main():
    connection = await asyncpg.connect(ssl=False)
    print("ready", flush=True)
    for line in sys.stdin:
        try:
            await pay(connection, int(line))
            print("committed 1 2 3", flush=True)
        except (asyncpg.PostgresError, asyncpg.InterfaceError, OSError) as error:
            print("failed", getattr(error, "sqlstate", None), flush=True)


asyncio.run(main())
