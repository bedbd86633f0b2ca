"""A partition leaves its table before DETACH CONCURRENTLY waits."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually

SETUP = """CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
    CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES parent ON UPDATE CASCADE) PARTITION BY LIST (id);
    CREATE TABLE p PARTITION OF t FOR VALUES IN (1, 3); CREATE TABLE q PARTITION OF t FOR VALUES IN (2);
    INSERT INTO t VALUES (1, 1), (2, 1)"""
DETACH, IDS = "ALTER TABLE t DETACH PARTITION p", "SELECT array_agg(id ORDER BY id) FROM t"
PENDING = "SELECT inhdetachpending FROM pg_inherits WHERE inhrelid = 'p'::regclass"


@pytest.fixture
def holder(connect):
    connection = connect()
    connection.execute(SETUP)
    yield connection
    connection.execute("DROP TABLE t, p, parent")


@pytest.mark.timing
def test_new_readers_do_not_see_the_partition_while_the_detach_waits(connect, holder):
    detacher, reader, importer = connect(), connect(), connect()
    reader.execute("SET statement_timeout = '10s'")
    with ThreadPoolExecutor() as threads, holder.transaction():
        holder.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE t")
        detach = threads.submit(detacher.execute, f"{DETACH} CONCURRENTLY", prepare=True)
        eventually(lambda: reader.execute(IDS).fetchone() == ([2],), timeout_s=3)
        assert holder.execute(IDS).fetchone() == ([1, 2],)
        with importer.transaction():
            snapshot, = holder.execute("SELECT pg_export_snapshot()").fetchone()
            importer.execute(f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")
            assert importer.execute(IDS).fetchone() == ([1, 2],)
        for statement in "DELETE FROM t WHERE id = 1", "SELECT FROM t WHERE id = 1", "UPDATE t SET parent = NULL WHERE id < 2":
            assert reader.execute(statement).rowcount == 0
        for write in "INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", "UPDATE t SET id = 3":
            with pytest.raises(psycopg.errors.CheckViolation):
                reader.execute(write)
        reader.execute("INSERT INTO p VALUES (3, 1); UPDATE parent SET id = 5")
    detach.result()
    assert reader.execute("TABLE p ORDER BY id").fetchall() == [(1, 5), (3, 5)]
    assert reader.execute(PENDING).fetchall() == []


@pytest.mark.parametrize("ending", ["FINALIZE", "CONCURRENTLY", ""])
def test_an_interrupted_detach_can_be_finished(connect, holder, ending):
    detacher = connect()
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        detacher.execute(f"{DETACH} FINALIZE")
    detacher.execute("SET lock_timeout = 10")
    with holder.transaction(), pytest.raises(psycopg.errors.LockNotAvailable):
        holder.execute("TABLE t")
        detacher.execute(f"{DETACH} CONCURRENTLY")
    assert detacher.execute(PENDING).fetchall() == [(True,)]
    detacher.execute("RESET lock_timeout; TRUNCATE t; ALTER TABLE t ADD n int DEFAULT 7, ALTER parent TYPE bigint")
    assert detacher.execute("TABLE t").fetchall() == []
    detacher.execute(f"{DETACH} {ending}")
    assert detacher.execute(PENDING).fetchall() == []
    assert detacher.execute("TABLE p").fetchall() == [(1, 1, 7)]


def begin_to_detach(detacher):
    detacher.execute("SET lock_timeout = 10")
    with pytest.raises(psycopg.errors.LockNotAvailable):
        detacher.execute(f"{DETACH} CONCURRENTLY")
    assert detacher.execute(PENDING).fetchall() == [(True,)]


def test_a_stable_function_keeps_the_partition_as_long_as_its_caller(connect, holder):
    for name, volatility, value in (("total", "STABLE", "(SELECT count(*) FROM t)"), ("nested", "STABLE", "pg_temp.total()"),
                                    ("fresh", "VOLATILE", "(SELECT count(*) FROM t)")):
        holder.execute(f"CREATE FUNCTION pg_temp.{name}() RETURNS bigint {volatility} LANGUAGE plpgsql AS 'BEGIN RETURN {value}; END'")
    with holder.transaction():
        holder.execute("DECLARE report CURSOR FOR SELECT id, pg_temp.total(), pg_temp.fresh(), pg_temp.nested() FROM t")
        assert holder.execute("FETCH report").fetchone() == (1, 2, 2, 2)
        begin_to_detach(connect())
        assert holder.execute("SELECT pg_temp.total()").fetchone() == (1,)
        assert holder.execute("FETCH report").fetchone() == (2, 2, 1, 2)
        assert holder.execute(IDS).fetchone() == ([2],)


def test_truncate_empties_the_partition_that_its_snapshot_keeps(connect, holder):
    with holder.transaction():
        holder.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE t")
        begin_to_detach(connect())
        holder.execute("TRUNCATE t")
        assert holder.execute("TABLE t").fetchall() == []
    assert holder.execute("TABLE p").fetchall() == []
