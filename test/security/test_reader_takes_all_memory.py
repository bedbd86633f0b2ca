"""A read-only user stays within its share of memory, and locks nobody out."""
import contextlib
import os
import socket
import struct
import time

import psycopg
import pytest

from clients.raw import frame
from harness import allow_many_connections, peak_resident_bytes

from .tools import failure_of, verifier_of

MiB = 1 << 20


@pytest.mark.parametrize("parameters", [[b"\xff" * 4] * 16000, [struct.pack("!I", 64000) + bytes(64000)]],
                         ids=["many parameters", "control: one of the same size"])
def test_a_readers_bind_messages_stay_within_its_share(start_cluster, parameters):
    allow_many_connections()
    cluster = start_cluster()
    cluster.sql(f"CREATE TABLE payment (n int); CREATE USER auditor PASSWORD '{verifier_of('a')}' IN ROLE pg_read_all_data;"
                "CREATE USER till PASSWORD 'a' IN ROLE pg_read_all_data, pg_write_all_data")
    primary, login = cluster.primary()["pid"], cluster.login()
    bind = frame(b"B", bytes(4) + struct.pack("!H", len(parameters)) + b"".join(parameters) + bytes(2))
    with contextlib.ExitStack() as stack:
        till = stack.enter_context(cluster.connect(user="till", password="a"))
        wires = []
        for _ in range(1200):
            reader = stack.enter_context(contextlib.closing(psycopg.connect(**login | {"user": "auditor", "password": "a"})))
            wires.append(stack.enter_context(socket.socket(fileno=os.dup(reader.pgconn.socket))))
        for part in bind[:-1], bind[-1:] + frame(b"S", b""):  # The messages themselves fit into the share.
            for wire in wires:
                wire.settimeout(30)
                with contextlib.suppress(OSError):
                    wire.sendall(part)
            time.sleep(2)
        seen = {"a write": failure_of(lambda: till.execute("INSERT INTO payment SELECT generate_series(1, 1000)")),
                "the ledger's login": failure_of(lambda: psycopg.connect(**login | {"user": "till", "password": "a"}).close()),
                "the administrator's login": failure_of(lambda: psycopg.connect(**login).close())}
    if (peak := peak_resident_bytes(primary)) > (16 + 512) * MiB:
        seen["memory"] = f"{peak // MiB} MiB"
    assert {what: failure for what, failure in seen.items() if failure} == {}


def test_the_parser_takes_no_more_than_is_set_aside_for_it(start_cluster):
    """For this form libpg_query takes up to 1,000 bytes a token."""
    cluster = start_cluster()
    cluster.sql("CREATE USER auditor PASSWORD 'a' IN ROLE pg_read_all_data")
    primary = cluster.primary()["pid"]
    with cluster.connect(user="auditor", password="a") as reader:
        failure_of(lambda: reader.execute("DROP FUNCTION f(" + "char," * 320_000 + "char)"))
    assert peak_resident_bytes(primary) // MiB <= 16 + 512


@pytest.mark.parametrize("lengths", [[1, 60_000_000], [60_000_000]], ids=["second Bind", "control: first Bind"])
def test_keys_that_are_worked_out_ahead_stay_within_the_share(start_cluster, lengths):
    """Session::prefetch() evaluates the keys of a pipeline's later statements, and may yield while it holds them. This one
    has 57 MiB."""
    cluster = start_cluster()
    cluster.sql("CREATE TABLE t (s text PRIMARY KEY); CREATE USER auditor PASSWORD 'a' IN ROLE pg_read_all_data")
    primary = cluster.primary()["pid"]
    binds = b"".join(frame(b"B", b"\0s\0\0\0\0\1" + struct.pack("!I", len(str(n))) + str(n).encode() + bytes(2)) for n in lengths)
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(cluster.connect(user="auditor", password="a"))) for _ in range(24)]
        wires = [stack.enter_context(socket.socket(fileno=os.dup(reader.pgconn.socket))) for reader in readers]
        for request in frame(b"P", b"s\0SELECT 1 FROM t WHERE s = left(reverse(repeat('a', $1)), 1)\0\0\0"), binds:
            for wire in wires:
                wire.settimeout(30)
                wire.sendall(request + frame(b"S", b""))
            for wire in wires:
                wire.recv(1000)
    assert peak_resident_bytes(primary) // MiB <= 16 + 512


def test_regular_expressions_stay_within_the_share(start_cluster):
    """RE2 cannot be refused memory, and a task may give way between compiling a pattern and matching it."""
    allow_many_connections()
    cluster = start_cluster()
    cluster.sql(f"CREATE TABLE t (n int); INSERT INTO t VALUES (100); CREATE USER auditor PASSWORD '{verifier_of('a')}' IN ROLE pg_read_all_data")
    primary, login = cluster.primary()["pid"], cluster.login() | {"user": "auditor", "password": "a"}
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(psycopg.connect(**login))) for _ in range(3500)]
        wires = [stack.enter_context(socket.socket(fileno=os.dup(reader.pgconn.socket))) for reader in readers]
        for wire in wires:
            wire.settimeout(60)
            wire.sendall(frame(b"Q", b"SELECT repeat('a', n) ~ repeat('.{1000}', 6) FROM t\0"))
        for wire in wires:
            wire.recv(1000)
    assert peak_resident_bytes(primary) // MiB <= 16 + 512
