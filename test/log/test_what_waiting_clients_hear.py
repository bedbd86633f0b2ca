"""Clients learn of an outage (W5) and of a switchover (W7)."""
import contextlib
import os
import socket
import time

import psycopg
import pytest

from harness.cluster import ClusterWithoutIoUring


def test_one_who_queues_behind_an_idle_transaction_gets_class_53(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0)")
    with contextlib.closing(cluster.connect()) as holder, cluster.connect() as payer:
        payer.execute("SET statement_timeout = '15s'")  # Only so that the test ends.
        holder.execute("BEGIN; UPDATE account SET balance = 1 WHERE id = 1")
        cluster.kill("storage-0")
        cluster.kill("storage-1")
        began = time.monotonic()
        with pytest.raises(psycopg.Error) as refusal:
            payer.execute("UPDATE account SET balance = 2 WHERE id = 1")
        assert time.monotonic() - began < 10
        assert refusal.value.sqlstate.startswith("53")


def test_a_switchover_gives_57P01_without_io_uring():
    with ClusterWithoutIoUring() as cluster, contextlib.closing(cluster.connect(sslmode="disable")) as session:
        session.execute("BEGIN; SELECT 1")
        with socket.socket(fileno=os.dup(session.fileno())) as link, link.makefile("rb") as stream:
            link.settimeout(30)
            cluster.run("switchover")
            assert b"\0C57P01\0" in stream.read()
