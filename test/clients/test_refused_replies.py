"""When the confirmation fails, the replies are dropped and the client gets an ERROR of class 53 in their place. The statements
have run, and a rollback to the newest savepoint would not undo all that they did."""
import contextlib
import signal
import subprocess
import time
from pathlib import Path

import psycopg
import pytest

from harness import eventually
from harness.marks import known_bug


@contextlib.contextmanager
def storage_away(cluster):
    names = [node["name"] for node in cluster.nodes("storage")][:2]
    for name in names:
        cluster.signal(name, signal.SIGSTOP)
    time.sleep(1)  # Until the lease has run out.
    try:
        yield
    finally:
        for name in names:
            cluster.signal(name, signal.SIGCONT)
    eventually(lambda: cluster.sql("SELECT count(*) FROM t"), tolerate=psycopg.OperationalError)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, balance int); INSERT INTO t SELECT n, 100 FROM generate_series(1, 6) n")
    return cluster


def test_a_refused_fetch_loses_no_rows(cluster):
    """The cursor has moved past rows that the client never got. In PostgreSQL a FETCH that fails leaves the cursor unusable."""
    with cluster.connect(prepare_threshold=None) as session:
        session.execute("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id")
        rows = session.execute("FETCH 2 c").fetchall()
        session.execute("SAVEPOINT s")
        with storage_away(cluster), pytest.raises(psycopg.errors.InsufficientResources):
            session.execute("FETCH 2 c")
        try:
            session.execute("ROLLBACK TO s")
            rows += session.execute("FETCH ALL c").fetchall()
        except psycopg.Error:
            session.rollback()
            return  # An error is a fine answer.
        assert rows == [(n,) for n in range(1, 7)]


def test_a_refused_update_is_not_kept(cluster):
    """The client sees its UPDATE fail, so to its mind the SAVEPOINT after it never ran. It rolls back and tries again."""
    step = "UPDATE t SET balance = balance - 10 WHERE id = 1; RELEASE s; SAVEPOINT s"
    with cluster.connect(prepare_threshold=None) as session:
        session.execute("BEGIN; SAVEPOINT s")
        with storage_away(cluster), pytest.raises(psycopg.errors.InsufficientResources):
            session.execute(step)
        try:
            session.execute("ROLLBACK TO s")
            session.execute(step)
            session.execute("COMMIT")
        except psycopg.Error:
            session.rollback()
            return  # An error is a fine answer.
    assert cluster.sql("SELECT balance FROM t WHERE id = 1") == [(90,)]


def test_jdbc_with_autosave_stays_in_step(cluster):
    """It sends a simple query between two extended ones, with one Sync for all."""
    url = "jdbc:postgresql://{host}:{port}/{dbname}?user={user}&password={password}&socketTimeout=120&autosave=always".format(**cluster.login())
    with subprocess.Popen(["java", "--class-path=/usr/share/java/postgresql.jar", Path(__file__).with_name("Till.java"), url],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as till:
        def read(row):
            print(row, file=till.stdin, flush=True)
            return till.stdout.readline().strip()

        assert read(1) == "100"
        with storage_away(cluster):
            assert read(1) == "53000"
        assert [read(row) for row in range(1, 7)] == [str(100 * row) for row in range(1, 7)]


def pay_in_blocks(session):
    with session.transaction(), session.transaction():
        session.execute("UPDATE t SET balance = balance - 10 WHERE id IN (1, 2)")


def pay_many(session):
    session.cursor().executemany("UPDATE t SET balance = balance - 10 WHERE id = %s", [[1], [2]])


@pytest.mark.parametrize("pay, autocommit", [(pay_in_blocks, True), (pay_many, True), (pay_many, False)])
def test_psycopg_goes_on_after_a_refusal(cluster, pay, autocommit):
    with cluster.connect() as session:
        session.autocommit = autocommit
        with storage_away(cluster), pytest.raises(psycopg.errors.InsufficientResources):
            pay(session)
        session.rollback()
        pay(session)
        session.commit()
    assert cluster.sql("SELECT sum(balance) FROM t") == [(580,)]


def test_a_block_does_not_end_normally_after_a_refusal_in_a_nested_one(cluster):
    """psycopg only logs that its ROLLBACK TO has failed, and does not look at the tag of its COMMIT."""
    with cluster.connect() as session, pytest.raises(psycopg.errors.InsufficientResources, match="savepoints"), session.transaction():
        session.execute("INSERT INTO t VALUES (7, 100)")
        with contextlib.suppress(psycopg.errors.InsufficientResources), session.transaction():
            with storage_away(cluster), pytest.raises(psycopg.errors.InsufficientResources) as refusal:
                session.execute("SELECT 1")
            raise refusal.value
    assert cluster.sql("SELECT count(*) FROM t") == [(6,)]


def test_psycopg_goes_on_after_a_refusal_in_a_pipeline(cluster):
    """It leaves a pipeline with one more Sync, and would be a result behind if that failed."""
    def pay():
        with session.pipeline():
            session.execute("UPDATE t SET balance = balance - 10 WHERE id = 1")
            session.commit()

    with cluster.connect(autocommit=False) as session:
        with storage_away(cluster), pytest.raises(psycopg.errors.InsufficientResources):
            pay()
        session.rollback()
        pay()
    assert cluster.sql("SELECT balance FROM t WHERE id = 1") == [(90,)]


def test_psycopg_goes_on_after_the_refusal_of_a_sync_that_commits(cluster):
    with contextlib.closing(cluster.connect()) as session:
        with contextlib.suppress(psycopg.Error), contextlib.ExitStack() as outage, session.pipeline():
            session.execute("SELECT * FROM t").fetchall()
            outage.enter_context(storage_away(cluster))
        eventually(lambda: cluster.sql("SELECT count(*) FROM t"), tolerate=psycopg.OperationalError)
        with session.pipeline():
            assert session.execute("SELECT 7").fetchall() == [(7,)]


def test_the_connection_ends_if_the_sync_of_a_write_is_refused_after_its_results(cluster):
    """Otherwise psycopg would be a result behind, and report later writes as failed although they are stored."""
    with contextlib.closing(cluster.connect()) as session, cluster.connect() as other:
        pid = session.info.backend_pid
        with pytest.raises(psycopg.OperationalError), contextlib.ExitStack() as outage, session.pipeline():
            session.execute("INSERT INTO t VALUES (7, 0) RETURNING id").fetchall()
            outage.enter_context(storage_away(cluster))
            with pytest.raises(psycopg.errors.InsufficientResources):
                other.execute("SELECT 1")  # From then on the log refuses commits.
        eventually(lambda: not cluster.sql(f"SELECT pid FROM pg_stat_activity WHERE pid = {pid}"))
        for row in (8, 9, 10):
            with pytest.raises(psycopg.Error), session.pipeline():
                session.execute("INSERT INTO t VALUES (%s, 0)", [row])
    assert cluster.sql("SELECT count(*) FROM t") == [(6,)]


def test_a_refused_advisory_lock_is_not_held(cluster):
    with cluster.connect() as session:
        session.execute("SELECT pg_advisory_lock(1)")
        with storage_away(cluster), pytest.raises(psycopg.errors.InsufficientResources):
            session.execute("SELECT pg_advisory_unlock(1), pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_lock(2)")
        assert cluster.sql("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)") == [(False, True)]
        session.execute("SELECT pg_advisory_unlock(1)")
        assert cluster.sql("SELECT pg_try_advisory_lock(1)") == [(True,)]


@known_bug("a refused unlock")
def test_a_refused_unlock_leaves_its_lock(cluster):
    with cluster.connect() as session:
        session.execute("SELECT pg_advisory_lock(1)")
        with storage_away(cluster), pytest.raises(psycopg.errors.InsufficientResources):
            session.execute("SELECT pg_advisory_unlock(1)")
        assert cluster.sql("SELECT pg_try_advisory_lock(1)") == [(False,)]
