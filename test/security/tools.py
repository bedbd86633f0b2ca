import base64
import hashlib
import hmac
import socket
import struct

import psycopg


def startup_packet(user, extra=b""):
    body = struct.pack("!I", 3 << 16) + b"user\0" + user.encode() + b"\0" + extra + b"\0"
    return struct.pack("!I", len(body) + 4) + body


def verifier_of(password, salt=b"0123456789abcdef"):
    """As psql's \\password would send it, but with one iteration."""
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 1)
    stored = hashlib.sha256(hmac.digest(salted, b"Client Key", "sha256")).digest()
    server = hmac.digest(salted, b"Server Key", "sha256")
    return "SCRAM-SHA-256$1:{}${}:{}".format(*(base64.b64encode(part).decode() for part in (salt, stored, server)))


def connect_to(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=30)


def failure_of(action):
    try:
        action()
    except psycopg.Error as failure:
        return str(failure).splitlines()[0]
