"""A logged-in connection on which a test may send any bytes."""
import os
import socket
import struct

import psycopg


def frame(kind, body=b""):
    return kind + struct.pack("!I", len(body) + 4) + body


def query(text):
    return frame(b"Q", text.encode() + b"\0")


def parse(text, name=""):
    return frame(b"P", f"{name}\0{text}\0\0\0".encode())


def bind(statement="", values=(), portal=""):
    encoded = b"".join(struct.pack("!I", len(text)) + text for text in (str(value).encode() for value in values))
    return frame(b"B", f"{portal}\0{statement}\0".encode() + struct.pack("!HH", 0, len(values)) + encoded + bytes(2))


def execute(portal="", rows=0):
    return frame(b"E", portal.encode() + struct.pack("!xI", rows))


def run(text):
    return parse(text) + bind() + execute()


SYNC = frame(b"S")


def summary(kind, body):
    """What of a message must be the same on any server, as in "C(BEGIN)", "E(23505)" or "Z(I)"."""
    if kind in b"EN":
        body = next(field[1:] for field in body.split(b"\0") if field.startswith(b"C"))
    elif kind == b"D":
        body = body[6:]  # From its first value on.
    elif kind == b"A":
        body = body[4:]
    elif kind not in b"CZSd":
        return kind.decode()
    return f"{kind.decode()}({body.rstrip(bytes(1)).decode('latin-1')})"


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

    def answer(self):
        """The messages up to a ReadyForQuery, in short. It ends in "closed" if the connection does."""
        messages = []
        while len(header := self._read(5)) == 5:
            messages.append(summary(header[:1], self._read(struct.unpack("!I", header[1:])[0] - 4)))
            if header[:1] == b"Z":
                return " ".join(messages)
        return " ".join([*messages, "closed"])

    def _read(self, size):
        data = b""
        try:
            while len(data) < size and (more := self.socket.recv(size - len(data))):
                data += more
        except ConnectionResetError:
            pass
        return data
