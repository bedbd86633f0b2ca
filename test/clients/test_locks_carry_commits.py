"""A commit releases its locks before it is durable. Whoever has waited for one must see it all the same."""
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import eventually

SCHEMA = """DROP TABLE IF EXISTS day, entry CASCADE;
    CREATE TABLE day (id int PRIMARY KEY, open int); INSERT INTO day VALUES (1, 0);
    CREATE OR REPLACE FUNCTION open_day() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT open FROM day); END';
    CREATE TABLE entry (id serial PRIMARY KEY, day int DEFAULT open_day());
    CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.day = open_day(); RETURN NEW; END';
    CREATE TRIGGER stamp BEFORE INSERT ON entry FOR EACH ROW WHEN (NEW.day IS NULL) EXECUTE FUNCTION stamp()"""


@pytest.mark.parametrize("lock, steps", [
    ("day", ["SELECT open FROM day"]),
    ("entry", ["BEGIN ISOLATION LEVEL REPEATABLE READ", "LOCK entry IN ACCESS SHARE MODE", "SELECT open FROM day"]),
    ("entry IN SHARE MODE", ["BEGIN", "LOCK entry IN ROW EXCLUSIVE MODE", "SELECT open FROM day"]),
    ("entry IN EXCLUSIVE MODE", ["INSERT INTO entry (day) VALUES (NULL) RETURNING day"]),
    ("entry IN EXCLUSIVE MODE", ["INSERT INTO entry DEFAULT VALUES RETURNING day"])])
def test_who_has_waited_for_a_table_sees_the_holders_commit(cluster, lock, steps):
    def wait_and_read():
        answer = [waiter.execute(step) for step in steps][-1].fetchone()
        waiter.commit()
        return answer

    with cluster.connect() as closer, cluster.connect() as waiter, ThreadPoolExecutor() as thread:
        closer.execute(SCHEMA)
        blockers = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
        for _ in range(5):
            with closer.transaction():
                opened = closer.execute("UPDATE day SET open = open + 1 RETURNING open").fetchone()
                closer.execute(f"LOCK {lock}")
                reading = thread.submit(wait_and_read)
                eventually(lambda: closer.execute(blockers).fetchone()[0])
            assert reading.result() == opened
