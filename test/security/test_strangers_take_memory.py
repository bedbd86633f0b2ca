"""Whoever has no password stays within the strangers' share of memory, and locks nobody out."""
import contextlib
import struct
import time

import psycopg
import pytest

from harness import allow_many_connections, peak_resident_bytes

from .tools import connect_to, failure_of, startup_packet, verifier_of

MiB = 1 << 20
PROMISED_FOR_THE_PRIMARY = (16 + 512) * MiB


@contextlib.contextmanager
def strangers(address, count, message):
    """All connect first, and only then speak."""
    allow_many_connections()
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(connect_to(address)) for _ in range(count)]
        time.sleep(1)
        for each in sockets:
            with contextlib.suppress(OSError):
                each.sendall(message)
        time.sleep(1.5)
        yield


@pytest.mark.parametrize("parameters", [3300, 0], ids=["many parameters", "control: none"])
def test_startup_messages_stay_within_the_share_of_strangers(start_cluster, parameters):
    """A startup message of 10,000 bytes would decode into 280 KB."""
    cluster = start_cluster()
    cluster.sql("CREATE TABLE payment (n int); CREATE USER till PASSWORD 'a' IN ROLE pg_write_all_data")
    primary, login = cluster.primary(), cluster.login()
    with cluster.connect(user="till", password="a") as till:
        till.execute("INSERT INTO payment VALUES (1)")
        with strangers(primary["client_address"], 3000, startup_packet("nobody", b"a\0\0" * parameters)):
            seen = {"a write": failure_of(lambda: till.execute("INSERT INTO payment SELECT generate_series(1, 1000)")),
                    "the ledger's login": failure_of(lambda: psycopg.connect(**login | {"user": "till", "password": "a"}).close()),
                    "the administrator's login": failure_of(lambda: psycopg.connect(**login).close())}
    if (peak := peak_resident_bytes(primary["pid"])) > PROMISED_FOR_THE_PRIMARY:
        seen["memory"] = f"{peak // MiB} MiB"
    assert {what: failure for what, failure in seen.items() if failure} == {}


@pytest.mark.parametrize("name, promised", [("database-0", PROMISED_FOR_THE_PRIMARY), ("memory-0", (128 * 1.1 + 32) * MiB)],
                         ids=["database node", "memory node"])
def test_requests_to_the_monitoring_port_take_little_memory(start_cluster, name, promised):
    """The line that begins a chunk never ends, on each of 120 connections."""
    cluster = start_cluster()
    node = cluster.node(name)
    request = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + b"a" * (8 * MiB - 8192)
    with strangers(node["metrics_url"].removeprefix("http://").removesuffix("/metrics"), 120, request):
        assert peak_resident_bytes(node["pid"]) // MiB <= promised // MiB


def test_unfinished_tls_handshakes_stay_within_the_share_of_strangers(start_cluster):
    """OpenSSL would buffer a ClientHello of up to 128 KiB, with malloc."""
    cluster = start_cluster(tls=True)
    primary = cluster.primary()
    hello = b"\x01" + (131000).to_bytes(3, "big") + b"\x03\x03" + bytes(130000)
    pieces = [hello[at:at + 16384] for at in range(0, len(hello), 16384)]
    records = b"".join(b"\x16\x03\x01" + struct.pack("!H", len(piece)) + piece for piece in pieces)
    with strangers(primary["client_address"], 3400, struct.pack("!II", 8, 80877103) + records):
        assert peak_resident_bytes(primary["pid"]) // MiB <= PROMISED_FOR_THE_PRIMARY // MiB


def test_a_long_salt_does_not_multiply_in_logins(start_cluster):
    """A writer may set its own verifier. Each attempt to log in under that name holds copies of its salt, and needs no
    password."""
    cluster = start_cluster()
    cluster.sql("CREATE USER till PASSWORD 'a' IN ROLE pg_write_all_data")
    primary = cluster.primary()
    with contextlib.suppress(psycopg.Error), cluster.connect(user="till", password="a") as till:
        till.execute(f"ALTER USER till PASSWORD '{verifier_of('a', salt=b's' * (4 * MiB))}'")
    with strangers(primary["client_address"], 200, startup_packet("till")):
        assert peak_resident_bytes(primary["pid"]) // MiB <= PROMISED_FOR_THE_PRIMARY // MiB
