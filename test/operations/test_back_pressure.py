"""What clients are told when storage cannot take their commits (P4), and that service returns by itself."""
import signal

import psycopg
import pytest

from harness import eventually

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
