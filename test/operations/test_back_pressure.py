"""What clients are told when storage cannot take their commits (P4), and that service returns by itself."""
import signal
import time

import psycopg
import pytest

from harness import eventually, noise

STORAGE = ["storage-0", "storage-1", "storage-2"]
LOG_LIMIT = 64 << 20


def insert(cluster, number):
    cluster.sql("INSERT INTO blobs VALUES (%s, repeat('b', 500000))", [number])


def insert_until_refused(cluster):
    """Returns how many were taken, and the error."""
    for number in range(1000):
        try:
            insert(cluster, number)
        except psycopg.Error as refusal:
            return number, refusal
    pytest.fail("nothing was refused")


def test_stalled_flushers_refuse_writes_with_the_cause_while_reads_go_on(start_cluster):
    cluster = start_cluster(log_limit=LOG_LIMIT, standbys=0)
    cluster.sql("CREATE TABLE blobs (number int PRIMARY KEY, body text)")
    for name in STORAGE:
        cluster.signal(name, signal.SIGUSR1)

    taken, refusal = insert_until_refused(cluster)
    assert refusal.sqlstate.startswith("53") and "the log is at its limit" in str(refusal)
    assert cluster.counters()["log_bytes"] <= LOG_LIMIT
    assert cluster.sql("SELECT count(*), sum(length(body)) FROM blobs") == [(taken, taken * 500000)]

    for name in STORAGE:
        cluster.signal(name, signal.SIGUSR2)
    eventually(lambda: insert(cluster, taken) is None, tolerate=psycopg.errors.InsufficientResources)


def test_status_names_a_full_log_even_after_the_clients_have_given_up(start_cluster):
    cluster = start_cluster(log_limit=LOG_LIMIT, standbys=0)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, body text)")
    cluster.sql(f"INSERT INTO t SELECT i, {noise(3000)} FROM generate_series(1, 20) i")
    for name in STORAGE:
        cluster.signal(name, signal.SIGUSR1)
    with cluster.connect() as connection, pytest.raises(psycopg.errors.InsufficientResources):
        for number in range(100_000):  # None of them leaves work to the background.
            connection.execute(f"UPDATE t SET body = {noise(3000 + number % 10)}")

    time.sleep(8)  # Longer than the primary remembers a refusal.
    assert "refuses commits" in cluster.run("status", check=False).stdout
    for name in STORAGE:
        cluster.signal(name, signal.SIGUSR2)
    eventually(lambda: cluster.status()["health"] == "healthy")


@pytest.mark.parametrize("before_update", ["SELECT 1", "ALTER TABLE t ADD COLUMN c int"])
def test_a_large_commit_that_a_full_log_cannot_finish_holds_up_nobody(start_cluster, before_update):
    cluster = start_cluster(log_limit=LOG_LIMIT, standbys=0)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, body text)")
    cluster.sql("INSERT INTO t SELECT i, repeat('a', 1000) FROM generate_series(1, 30000) i")
    eventually(lambda: cluster.counters()["checkpoint_lag_bytes"] < 1 << 20)
    for name in STORAGE:
        cluster.signal(name, signal.SIGUSR1)
    cluster.sql(f"BEGIN; {before_update}; UPDATE t SET body = repeat('b', 1000); COMMIT")
    assert cluster.metrics(cluster.primary()["name"])["spillway_overlay_folds_in_background"] == 1

    with cluster.connect(options="-c statement_timeout=30s") as connection:
        assert connection.execute("SELECT left(body, 1) FROM t WHERE id = 30000").fetchall() == [("b",)]
        with pytest.raises(psycopg.errors.InsufficientResources):
            for number in range(30000, 0, -1):  # A few may still fit.
                connection.execute("UPDATE t SET body = repeat('c', 1000) WHERE id = %s", [number])
        for ddl in ["TRUNCATE t", "DROP TABLE t"]:
            with pytest.raises(psycopg.errors.InsufficientResources):
                connection.execute(ddl)

    for name in STORAGE:
        cluster.signal(name, signal.SIGUSR2)
    eventually(lambda: cluster.metrics(cluster.primary()["name"])["spillway_overlay_folds_in_background"] == 0)
    assert cluster.sql("SELECT count(*) FROM t WHERE left(body, 1) = CASE WHEN id > %s THEN 'c' ELSE 'b' END",
                       [number]) == [(30000,)]


def test_without_a_majority_writes_and_reads_fail_and_name_the_missing_nodes(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE TABLE blobs (number int PRIMARY KEY, body text)")
    writer, reader = cluster.connect(), cluster.connect()
    for name in STORAGE[1:]:
        cluster.kill(name)
    eventually(lambda: "commits must wait" in cluster.logs())

    for connection, statement in [(writer, "INSERT INTO blobs VALUES (1, 'refused')"), (reader, "SELECT * FROM blobs")]:
        with pytest.raises(psycopg.Error) as refusal:
            connection.execute(statement)
        assert refusal.value.sqlstate.startswith("53") and "waiting for storage node" in str(refusal.value)

    cluster.up()
    assert eventually(lambda: cluster.sql("SELECT count(*) FROM blobs"), tolerate=psycopg.Error) == [(0,)]
    insert(cluster, 1)
