"""A gateway is believed about its clients' addresses only so far (docs/guide/gateways.md). To the primary, one that
makes addresses up looks like an honest one whose clients come from ever new addresses."""
import base64
import re
import socket
import struct
import time

from gateway.helpers import connect_through, gateway_address, read_to_end
from harness import eventually

from .tools import startup_packet


def guess(address, source):
    """Gives a wrong password, at no cost of hashing."""
    with socket.create_connection(address, timeout=30, source_address=(source, 0)) as stream:
        def exchange(body):
            stream.sendall(b"p" + struct.pack("!I", len(body) + 4) + body)

        def receive():
            _, size = struct.unpack("!cI", stream.recv(5, socket.MSG_WAITALL))
            return stream.recv(size - 4, socket.MSG_WAITALL)
        stream.sendall(startup_packet("spillway"))
        receive()
        first = b"n,,n=,r=nonce"
        exchange(b"SCRAM-SHA-256\0" + struct.pack("!I", len(first)) + first)
        nonce = receive()[4:].split(b",")[0]
        exchange(b"c=biws," + nonce + b",p=" + base64.b64encode(bytes(32)))
        assert b"28P01" in read_to_end(stream)


def test_new_addresses_do_not_evade_the_limit_and_the_audit_log_names_the_gateway(start_cluster):
    cluster = start_cluster(gateways=1, memory_nodes=0, standbys=0)
    address, began = gateway_address(cluster), time.monotonic()
    for number in range(400):
        guess(address, f"127.9.{number // 200}.{number % 200 + 1}")
    assert time.monotonic() - began > (400 - 161) / 64

    with connect_through(cluster) as connection:
        connection.execute("CREATE TABLE audited ()")
    log = cluster.directory / "logs/database-0.log"
    eventually(lambda: {"refusal 28P01", "committed"} <= set(re.findall(r"audit: (.*?),.*, gateway 127.0.0.1", log.read_text())))
