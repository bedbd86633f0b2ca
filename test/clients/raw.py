"""A logged-in connection on which a test may send any bytes."""
import os
import socket
import struct

import psycopg


def frame(kind, body=b""):
    return kind + struct.pack("!I", len(body) + 4) + body


def query(text):
    return frame(b"Q", text.encode() + b"\0")


class Raw:
    """libpq logs in; then the test takes over its socket."""

    def __init__(self, dsn):
        self._login = psycopg.connect(dsn, sslmode="disable")
        self.socket = socket.socket(fileno=os.dup(self._login.fileno()))
        self.socket.settimeout(120)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.vanish()

    def vanish(self):
        if self.socket.fileno() >= 0:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            try:
                self.socket.shutdown(socket.SHUT_WR)  # So that libpq cannot say goodbye.
            except OSError:
                pass
            self.socket.close()
            self._login.close()

    def send(self, data):
        self.socket.sendall(data)
        return self

    def outcome(self, until=b"Z"):
        """The SQLSTATEs of the errors up to a message of that kind, then "closed" if it never came."""
        states = []
        while len(header := self._read(5)) == 5:
            body = self._read(struct.unpack("!I", header[1:])[0] - 4)
            if header[:1] == b"E":
                states += [field[1:].decode() for field in body.split(b"\0") if field.startswith(b"C")]
            if header[:1] == until:
                return states
        return states + ["closed"]

    def _read(self, size):
        data = b""
        try:
            while len(data) < size and (more := self.socket.recv(size - len(data))):
                data += more
        except ConnectionResetError:
            pass
        return data
