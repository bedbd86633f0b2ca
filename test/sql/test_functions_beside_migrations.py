"""A call or a statement that has begun before a migration, and waits for it."""
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import eventually

WALLET = """CREATE TABLE wallet (id int PRIMARY KEY, tier int, balance numeric(12, 2)); INSERT INTO wallet VALUES (1, 3, 1.25)"""
MIGRATIONS = {
    "ALTER TABLE wallet ALTER balance TYPE numeric(14, 4); UPDATE wallet SET balance = 1.2345": "11.2345",
    "ALTER TABLE wallet DROP tier; ALTER TABLE wallet ADD tier bigint DEFAULT 3": "11.25",
    "ALTER TABLE wallet ADD note text": "11.25",
}


@pytest.fixture(autouse=True)
def _empty_schema(connect):
    connect().execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")


def run_behind(connect, migration, statement):
    migrator, client, watcher = connect(), connect(), connect()
    with ThreadPoolExecutor() as threads, migrator.transaction():
        migrator.execute(migration)
        answer = threads.submit(client.execute, statement)
        eventually(lambda: watcher.execute("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'").fetchall())
    return answer.result()


@pytest.mark.parametrize("migration", MIGRATIONS)
def test_a_row_variable_has_the_columns_that_its_query_sees(connect, migration):
    connect().execute(f"""{WALLET}; CREATE FUNCTION credit() RETURNS void LANGUAGE plpgsql AS $$DECLARE w wallet%ROWTYPE; BEGIN
        SELECT * INTO w FROM wallet FOR UPDATE; UPDATE wallet SET balance = w.balance + 10; END$$""")
    run_behind(connect, migration, "SELECT credit()")
    assert connect().execute("SELECT balance::text FROM wallet").fetchall() == [(MIGRATIONS[migration],)]


@pytest.mark.parametrize("migration", MIGRATIONS)
def test_a_caller_that_expects_the_old_columns_is_told_to_retry(connect, migration):
    connect().execute(f"""{WALLET};
        CREATE FUNCTION wallets() RETURNS SETOF wallet LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE wallet; END'""")
    with pytest.raises(errors.SerializationFailure):
        run_behind(connect, migration, "SELECT balance FROM wallets()")
    assert connect().execute("SELECT (balance + 10)::text FROM wallets()").fetchall() == [(MIGRATIONS[migration],)]


@pytest.mark.parametrize("write, table", [("SELECT put('open')", "ticket"), ("CREATE TABLE copy AS SELECT 'open'::state AS s", "copy")])
def test_a_value_from_before_a_renaming_is_stored_with_its_new_label(connect, write, table):
    connect().execute("""CREATE TYPE state AS ENUM ('new', 'open', 'paid'); CREATE TABLE ticket (s state);
        CREATE FUNCTION put(s state) RETURNS void LANGUAGE sql AS 'INSERT INTO ticket VALUES (s)'""")
    run_behind(connect, "ALTER TYPE state RENAME VALUE 'open' TO 'due'", write)
    assert connect().execute(f"SELECT s::text FROM {table}").fetchall() == [("due",)]
