import contextlib
import re
import select
import signal
import socket
import socketserver
import struct
import threading

import psycopg

from harness import eventually


def gateway_address(cluster, number=0):
    host, port = cluster.node(f"gateway-{number}")["client_address"].rsplit(":", 1)
    return host, int(port)


def dsn_through(cluster, number=0, **options):
    host, port = gateway_address(cluster, number)
    return psycopg.conninfo.make_conninfo(cluster.dsn, **{"host": host, "port": port} | options)


def connect_through(cluster, number=0, **options):
    return psycopg.connect(dsn_through(cluster, number, **options), autocommit=True)


def one(connection, text, parameters=None):
    return connection.execute(text, parameters).fetchone()[0]


def state_of(connection, text):
    """The SQLSTATE with which a statement fails, or None."""
    try:
        connection.execute(text)
    except psycopg.Error as error:
        return error.sqlstate or "closed"
    return None


def answer_of(raw):
    """Without the ParameterStatus messages, which a new primary sends again."""
    return re.sub(r"S\(.*?\) (?=[A-Z]\()", "", raw.answer())


def await_statement(cluster, text):
    eventually(lambda: cluster.sql("SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query = %s", (text,)))


def startup_packet(user):
    body = struct.pack("!I", 3 << 16) + f"user\0{user}\0database\0spillway\0\0".encode()
    return struct.pack("!I", len(body) + 4) + body


def read_to_end(stream):
    data = b""
    try:
        while more := stream.recv(65536):
            data += more
    except ConnectionResetError:
        pass
    return data


def call(address):
    return socket.create_connection(address, timeout=60)


@contextlib.contextmanager
def relay_to(target):
    """A load balancer on `port`, which sends each new connection to its `target` of that moment."""
    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with call(relay.target) as far:
                while True:
                    source = select.select([self.request, far], [], [])[0][0]
                    if not (data := source.recv(65536)):
                        return
                    (self.request if source is far else far).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as relay:
        relay.target, relay.port = target, relay.server_address[1]
        threading.Thread(target=relay.serve_forever, args=(0.01,)).start()
        try:
            yield relay
        finally:
            relay.shutdown()


class Fault:
    """`with Fault(cluster, kind):` has another node lead within the block, and leaves the cluster whole again."""

    KINDS = ("kill", "freeze", "switchover")

    def __init__(self, cluster, kind):
        self._cluster, self._kind = cluster, kind

    def __enter__(self):
        cluster = self._cluster
        eventually(lambda: [node["state"] for node in cluster.nodes("standby")] == ["up"])
        self._old = cluster.primary()["name"]
        if self._kind == "switchover":
            cluster.run("switchover")
        else:
            cluster.signal(self._old, signal.SIGKILL if self._kind == "kill" else signal.SIGSTOP)
        eventually(lambda: any(node["name"] != self._old for node in cluster.nodes("primary")))

    def __exit__(self, *_):
        if self._kind == "freeze":
            self._cluster.signal(self._old, signal.SIGCONT)
        elif self._kind == "kill":
            self._cluster.up()
