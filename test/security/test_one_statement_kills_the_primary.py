"""Each of these once let any user, also a read-only one, kill the primary."""
import contextlib
import os
import socket
import time

import psycopg
import pytest

from clients.raw import frame
from harness import is_running, peak_resident_bytes


def primary_survives(cluster, statement, timeout="1s"):
    cluster.sql("CREATE USER auditor PASSWORD 'a' IN ROLE pg_read_all_data")
    primary = cluster.primary()["pid"]
    with contextlib.suppress(psycopg.Error), cluster.connect(user="auditor", password="a") as reader:
        reader.execute(f"SET statement_timeout = '{timeout}'")
        reader.execute(statement)
    time.sleep(1)
    return is_running(primary)


def nested_functions(depth):
    return "CREATE FUNCTION f() BEGIN ATOMIC ; " * depth + "END; " * depth


def test_nested_function_bodies_do_not_overflow_the_stack(start_cluster):
    """BEGIN ATOMIC nests across semicolons, which the tokens alone do not show."""
    assert primary_survives(start_cluster(), nested_functions(400))


def test_control_a_little_nesting_is_refused_with_an_error(start_cluster):
    assert primary_survives(start_cluster(), nested_functions(50))


def test_repeated_password_options_do_not_trip_the_watchdog(start_cluster):
    """Hashing a password takes milliseconds, and cannot be interrupted."""
    options = "PASSWORD 'a' " * 100 + "IN ROLE pg_monitor, pg_monitor "  # The comma keeps nesting_bound() low.
    assert primary_survives(start_cluster(), "CREATE USER x " + options * 600)


def nested_assignments(depth):
    query = "1"
    for _ in range(depth):
        query = f"(WITH w AS (UPDATE t SET (a,a,a,a,a,a,a,a,a,a) = {query}) SELECT)"
    return "SELECT " + query


@pytest.mark.parametrize("statement", ["UPDATE t SET ({}) = ({})".format(",".join("a" * 1800), ",".join("1" * 1800)),
                                       nested_assignments(6), nested_assignments(2)],
                         ids=["7 KB, flat", "350 bytes, nested", "control"])
def test_a_multiple_assignment_takes_little_memory_and_time(start_cluster, statement):
    """In SET (a, b, ...) = source, libpg_query writes the source out once for each column. That is quadratic, or
    exponential when nested. If it is not stopped, each further level takes ten times as much, so DO NOT RAISE THESE SIZES
    on a machine that you need."""
    cluster = start_cluster(database_workers=1)
    cluster.sql("CREATE USER auditor PASSWORD 'a' IN ROLE pg_read_all_data")
    primary = cluster.primary()["pid"]
    with contextlib.suppress(psycopg.Error), cluster.connect(user="auditor", password="a") as reader:
        reader.execute("SET statement_timeout = '200ms'")
        began = time.monotonic()
        reader.execute(statement)
    took = time.monotonic() - began
    assert is_running(primary)
    mebibytes = peak_resident_bytes(primary) >> 20
    assert mebibytes <= 16 + 512 and took < 2, f"{mebibytes} MiB, {took:.1f} s"


def nested_joins(depth, source):
    others = ", ".join(f"t t{i}" for i in range(31))
    conditions = " AND ".join(f"t{i}.a = q.a" for i in range(31))
    query = f"SELECT a FROM {source}"
    for _ in range(depth):
        query = f"SELECT DISTINCT q.a FROM ({query}) q, {others} WHERE {conditions} GROUP BY q.a HAVING q.a > 0 ORDER BY 1 LIMIT 5"
    return query


@pytest.mark.parametrize("statement", ["EXPLAIN ANALYZE " + nested_joins(70, "t"),
                                       f"WITH w AS ({nested_joins(68, 't')}) {nested_joins(45, 'w')}",
                                       "EXPLAIN ANALYZE " + nested_joins(20, "t")],
                         ids=["explained", "plain", "control"])
def test_joins_in_nested_subqueries_do_not_overflow_the_stack(start_cluster, statement):
    """Each of 70 levels may join 32 tables, and Operator::open() recurses through all of them."""
    cluster = start_cluster()
    cluster.sql("CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (1)")
    assert primary_survives(cluster, statement, timeout="30s")


@pytest.mark.parametrize("repeats", [500, 2], ids=["500 times", "control"])
def test_a_pipeline_of_settings_does_not_trip_the_watchdog(start_cluster, repeats):
    """Each mode of a SET TRANSACTION searches all earlier changes, so 9,999 take a tenth of a second or more."""
    def parse(name, text):
        return frame(b"P", name + b"\0" + text.encode() + b"\0\0\0")

    def run(name):
        return frame(b"B", b"\0" + name + bytes(7)) + frame(b"E", bytes(5))

    cluster = start_cluster()
    cluster.sql("CREATE USER auditor PASSWORD 'a' IN ROLE pg_read_all_data")
    primary = cluster.primary()["pid"]
    with cluster.connect(user="auditor", password="a") as reader, socket.socket(fileno=os.dup(reader.pgconn.socket)) as wire:
        reader.execute("SET statement_timeout = '1s'")
        wire.settimeout(15)
        with contextlib.suppress(OSError):
            wire.sendall(parse(b"s", "SET TRANSACTION " + ",".join(["READ ONLY"] * 9999)) + parse(b"r", "ROLLBACK") + frame(b"H", b""))
            wire.recv(1000)
            wire.sendall((run(b"s") + run(b"r")) * repeats + frame(b"S", b""))
            wire.recv(1000)
        time.sleep(1)
        reader.close()
    assert is_running(primary)
