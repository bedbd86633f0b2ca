"""A client vanishes while its window is closed over a segment that it has not acknowledged."""
import ctypes
import socket
import struct
import time

import psycopg
import pytest

from clients.raw import Raw, query
from harness.marks import known_bug

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

SO_ATTACH_FILTER, BPF_RETURN = 26, 6


def deafen(client):
    """The kernel drops every packet for this socket from now on, as if its machine had lost power."""
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    client.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HL", 1, ctypes.addressof(drop_all)))


def seconds_behind_a_vanished_reader(cluster, receive_buffer):
    cluster.sql("CREATE TABLE wallet (id int PRIMARY KEY, balance int); INSERT INTO wallet VALUES (1, 0)")
    with Raw(psycopg.conninfo.make_conninfo(**cluster.login())) as holder, cluster.connect() as waiter:
        if receive_buffer:  # After the connect, which is when JDBC applies its receiveBufferSize.
            holder.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
        assert holder.send(query("BEGIN; UPDATE wallet SET balance = 1")).outcome() == []
        holder.send(query("SELECT repeat('x', 1000) FROM generate_series(1, 20000)"))
        time.sleep(5)
        deafen(holder.socket)
        waiter.execute("SET lock_timeout = '10s'")
        began = time.monotonic()
        try:
            waiter.execute("UPDATE wallet SET balance = 2")
        except psycopg.errors.LockNotAvailable:
            pass
        return time.monotonic() - began


@known_bug("a vanished reader with a small buffer", strict=False)
def test_a_vanished_reader_with_a_small_buffer_loses_its_locks(start_cluster):
    assert seconds_behind_a_vanished_reader(start_cluster(), receive_buffer=4096) < 6
