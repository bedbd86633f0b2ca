"""Whoever has no password stays within the strangers' share of memory, and locks nobody out."""
import contextlib
import hmac
import itertools
import socket
import ssl
import struct
import time

import psycopg
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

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
    cluster.sql("CREATE TABLE payment (n int); CREATE USER till PASSWORD 'a' IN ROLE pg_read_all_data, pg_write_all_data")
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


def test_a_small_memory_node_stays_within_its_bound(start_cluster):
    """The program takes half of the 32 MiB, and silent callers would take more than the rest."""
    cluster = start_cluster(memory_nodes=1, remote_memory="24MiB", local_cache="4MiB")
    cluster.sql("CREATE TABLE big (id int PRIMARY KEY, s text); INSERT INTO big SELECT i, repeat('x', 1000) FROM generate_series(1, 40000) i")
    node = cluster.node("memory-0")
    with strangers(node["address"], 4000, b"SPILL"):
        assert peak_resident_bytes(node["pid"]) <= (24 * 1.1 + 32) * MiB


@pytest.mark.parametrize("name, most", [("memory-0", 8 * MiB), ("database-0", 16 * MiB), ("storage-0", 80 * MiB)])
def test_unfinished_tls_handshakes_at_the_port_for_nodes_take_little(start_cluster, name, most):
    """A node says all that a stranger needs to get as far as TLS."""
    cluster = start_cluster(tls=True, memory_nodes=1, remote_memory="24MiB")
    node = cluster.node(name)
    with connect_to(node["address"]) as wire:
        greeting = wire.recv(40, socket.MSG_WAITALL)
    hello = b"\x01" + (16000).to_bytes(3, "big") + b"\x03\x03" + bytes(15000)
    before = peak_resident_bytes(node["pid"])
    with strangers(node["address"], 3000, greeting + b"\x16\x03\x01" + struct.pack("!H", len(hello)) + hello):
        assert peak_resident_bytes(node["pid"]) - before <= most


def test_unfinished_tls_handshakes_stay_within_the_share_of_strangers(start_cluster):
    """OpenSSL would buffer a ClientHello of up to 128 KiB, with malloc."""
    cluster = start_cluster(tls=True)
    primary = cluster.primary()
    hello = b"\x01" + (131000).to_bytes(3, "big") + b"\x03\x03" + bytes(130000)
    pieces = [hello[at:at + 16384] for at in range(0, len(hello), 16384)]
    records = b"".join(b"\x16\x03\x01" + struct.pack("!H", len(piece)) + piece for piece in pieces)
    with strangers(primary["client_address"], 3400, struct.pack("!II", 8, 80877103) + records):
        assert peak_resident_bytes(primary["pid"]) // MiB <= PROMISED_FOR_THE_PRIMARY // MiB


def shake_hands_in_tls_1_2(wire, key_log):
    """Returns a function that encrypts a record of any type, which the ssl module would not."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version, context.keylog_filename = ssl.TLSVersion.TLSv1_2, key_log
    context.set_ciphers("ECDHE+AES128+AESGCM")
    wire.sendall(struct.pack("!II", 8, 80877103))
    assert wire.recv(1) == b"S"
    session, received = context.wrap_bio(incoming := ssl.MemoryBIO(), outgoing := ssl.MemoryBIO()), b""
    while True:
        with contextlib.suppress(ssl.SSLWantReadError):
            session.do_handshake()
            break
        wire.sendall(outgoing.read())
        assert incoming.write(more := wire.recv(65536)) > 0
        received += more
    client_random, master = map(bytes.fromhex, key_log.read_text().split()[-2:])
    seed = chain = b"key expansion" + received[11:43] + client_random
    keys = b"".join(hmac.digest(master, (chain := hmac.digest(master, chain, "sha256")) + seed, "sha256") for _ in range(2))
    numbers = itertools.count(1)

    def record(kind, body):
        number, header = struct.pack("!Q", next(numbers)), bytes([kind, 3, 3])
        sealed = number + AESGCM(keys[:16]).encrypt(keys[32:36] + number, body, number + header + struct.pack("!H", len(body)))
        return header + struct.pack("!H", len(sealed)) + sealed

    return record


@pytest.mark.parametrize("hello", [b"\x01" + (131000).to_bytes(3, "big"), b"\x01\0\0\0", b""], ids=["unfinished", "whole", "control: none"])
def test_a_second_client_hello_ends_the_connection(start_cluster, tmp_path, hello):
    """OpenSSL refuses to renegotiate only when it has the whole hello, for which it takes 170 KiB. Each refusal is an alert,
    and those would pile up unsent. The hello is encrypted, so its length cannot be checked ahead of the library."""
    cluster = start_cluster(tls=True)
    with connect_to(cluster.primary()["client_address"]) as wire:
        record = shake_hands_in_tls_1_2(wire, tmp_path / "keys")
        wire.sendall(record(22, hello) if hello else record(23, startup_packet("nobody")))
        wire.settimeout(8)  # It would be ended anyway after the 10 s that a login may take.
        if not hello:
            assert wire.recv(1000)[0] == 23
        while hello and wire.recv(1000):
            pass


def test_a_long_salt_does_not_multiply_in_logins(start_cluster):
    """A writer may set its own verifier. Each attempt to log in under that name holds copies of its salt, and needs no
    password."""
    cluster = start_cluster()
    cluster.sql("CREATE USER till PASSWORD 'a' IN ROLE pg_read_all_data, pg_write_all_data")
    primary = cluster.primary()
    with contextlib.suppress(psycopg.Error), cluster.connect(user="till", password="a") as till:
        till.execute(f"ALTER USER till PASSWORD '{verifier_of('a', salt=b's' * (4 * MiB))}'")
    with strangers(primary["client_address"], 200, startup_packet("till")):
        assert peak_resident_bytes(primary["pid"]) // MiB <= PROMISED_FOR_THE_PRIMARY // MiB
