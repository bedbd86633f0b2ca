"""A key of a unique index is not known to be taken while somebody is changing the row that has it."""
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually

TAKERS = ["INSERT INTO member VALUES (9, 1, 0)", "UPDATE member SET badge = 1 WHERE id = 2"]


@pytest.fixture
def pair(connect):
    holder, taker = connect(), connect()
    holder.execute("DROP TABLE IF EXISTS member; CREATE TABLE member (id int PRIMARY KEY, badge int UNIQUE, visits int); "
                   "INSERT INTO member VALUES (1, 1, 0), (2, 2, 0)")
    return holder, taker


@pytest.mark.parametrize("take", TAKERS)
@pytest.mark.parametrize("then, is_freed", [
    ("DELETE FROM member WHERE id = 1; COMMIT", True), ("UPDATE member SET badge = 7 WHERE id = 1; COMMIT", True),
    ("UPDATE member SET id = 5 WHERE id = 1; COMMIT", False), ("COMMIT", False), ("DELETE FROM member WHERE id = 1; ROLLBACK", False)])
def test_it_waits_for_whoever_has_updated_the_row_in_its_way(pair, connect, take, then, is_freed):
    (holder, taker), watcher = pair, connect()
    holder.execute("BEGIN; UPDATE member SET visits = 1 WHERE id = 1")
    blockers = f"SELECT pg_blocking_pids({taker.info.backend_pid})"
    with ThreadPoolExecutor(1) as pool:
        taken = pool.submit(taker.execute, take)
        eventually(lambda: taken.done() or watcher.execute(blockers).fetchone()[0])
        has_waited = not taken.done()
        holder.execute(then)
    assert has_waited
    assert taken.exception() is None if is_freed else isinstance(taken.exception(), psycopg.errors.UniqueViolation)
    (owner,), = watcher.execute("SELECT id FROM member WHERE badge = 1").fetchall()
    assert (owner in (2, 9)) == is_freed
    assert watcher.execute("SELECT count(*) FROM member WHERE id = 1 AND badge IS DISTINCT FROM 1 AND badge IS DISTINCT FROM 7").fetchone() == (0,)


@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
@pytest.mark.parametrize("take", TAKERS)
def test_it_does_not_wait_for_a_row_that_is_merely_locked(pair, take, level):
    holder, taker = pair
    holder.execute("BEGIN; SELECT FROM member WHERE id = 1 FOR UPDATE")
    with pytest.raises(psycopg.errors.UniqueViolation):
        taker.execute(f"BEGIN ISOLATION LEVEL {level}; SET LOCAL lock_timeout = '10s'; {take}")


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize("take", TAKERS)
@pytest.mark.parametrize("since_snapshot", ["SELECT 1", "UPDATE member SET visits = 5 WHERE id = 1", "UPDATE member SET id = 3 WHERE id = 1"])
@pytest.mark.parametrize("then, error", [
    ("COMMIT", psycopg.errors.UniqueViolation), ("DELETE FROM member WHERE badge = 1; ROLLBACK", psycopg.errors.UniqueViolation),
    pytest.param("DELETE FROM member WHERE badge = 1; COMMIT", psycopg.errors.SerializationFailure, marks=pytest.mark.skipif(
        "SQL_CASES_ON_POSTGRES" in os.environ, reason="PostgreSQL takes a key that was deleted since the snapshot (sql.md)"))])
def test_it_waits_with_one_snapshot_too(pair, connect, level, take, since_snapshot, then, error):
    (holder, taker), watcher = pair, connect()
    taker.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT 1")
    holder.execute(since_snapshot)
    holder.execute("BEGIN; UPDATE member SET visits = 1 WHERE badge = 1")
    blockers = f"SELECT pg_blocking_pids({taker.info.backend_pid})"
    with ThreadPoolExecutor(1) as pool:
        taken = pool.submit(taker.execute, take)
        eventually(lambda: taken.done() or watcher.execute(blockers).fetchone()[0])
        has_waited = not taken.done()
        holder.execute(then)
    assert has_waited
    assert isinstance(taken.exception(), error)


def test_the_wait_is_no_read_of_the_row(pair):
    holder, taker = pair
    taker.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE member SET visits = 1 WHERE id = 2; SAVEPOINT a")
    holder.execute("UPDATE member SET visits = 1 WHERE id = 1")
    with pytest.raises(psycopg.errors.UniqueViolation):
        taker.execute(TAKERS[0])
    taker.execute("ROLLBACK TO a; COMMIT")
