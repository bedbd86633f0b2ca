"""A key of a unique index is not known to be taken while somebody is changing the row that has it."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually
from harness.marks import known_bug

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


@pytest.mark.parametrize("take", TAKERS)
def test_it_does_not_wait_for_a_row_that_is_merely_locked(pair, take):
    holder, taker = pair
    holder.execute("BEGIN; SELECT FROM member WHERE id = 1 FOR UPDATE")
    with pytest.raises(psycopg.errors.UniqueViolation):
        taker.execute(f"SET LOCAL lock_timeout = '10s'; {take}")


@known_bug("waits that are left out")
def test_it_waits_under_repeatable_read_too(pair):
    holder, taker = pair
    holder.execute("BEGIN; UPDATE member SET visits = 1 WHERE id = 1")
    with pytest.raises(psycopg.errors.LockNotAvailable):
        taker.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL lock_timeout = 100; {TAKERS[0]}")
