"""A client whose machine dies says nothing. It must lose its locks, and one that is merely slow must not."""
import ctypes
import fcntl
import socket
import struct
import termios
from concurrent.futures import ThreadPoolExecutor

from harness import eventually

SO_ATTACH_FILTER = 26


def go_deaf(connection):
    """From now on the client's kernel drops whatever arrives, and so acknowledges nothing, like a dead machine."""
    nothing = bytes(4)  # Until all that it has sent is acknowledged, it would give signs of life by sending it again.
    eventually(lambda: fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, nothing) == nothing)
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as same:
        same.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HL", 1, ctypes.addressof(drop_all)))


def test_a_silent_client_loses_its_locks_and_one_that_only_stops_reading_keeps_them(cluster):
    cluster.sql("CREATE TABLE rows (name text PRIMARY KEY, owner text)")
    cluster.sql("INSERT INTO rows (name) VALUES ('idle'), ('short reply'), ('long reply'), ('slow')")
    cluster.sql("CREATE TABLE gate (id int PRIMARY KEY)")
    clients = {}
    for (name,) in cluster.sql("SELECT name FROM rows"):
        clients[name] = cluster.connect()
        clients[name].execute("BEGIN")
        clients[name].execute("UPDATE rows SET owner = 'first' WHERE name = %s", [name])

    slow = clients.pop("slow")
    slow.pgconn.send_query(b"SELECT repeat('s', 1000000)")
    with cluster.connect() as gatekeeper, gatekeeper.transaction():  # It holds back the replies.
        gatekeeper.execute("TRUNCATE gate")
        clients["short reply"].pgconn.send_query(b"SELECT count(*) FROM gate")
        clients["long reply"].pgconn.send_query(b"SELECT count(*), repeat('l', 10000000) FROM gate")
        for client in clients.values():
            go_deaf(client)

    def take(name):
        with cluster.connect(options="-c lock_timeout=50s") as other:
            other.execute("UPDATE rows SET owner = 'second' WHERE name = %s", [name])

    with ThreadPoolExecutor() as pool:
        list(pool.map(take, clients))

    assert len(slow.pgconn.get_result().get_value(0, 0)) == 1000000
    assert slow.pgconn.get_result() is None
    slow.execute("COMMIT")
    assert dict(cluster.sql("SELECT name, owner FROM rows")) == dict.fromkeys(clients, "second") | {"slow": "first"}
