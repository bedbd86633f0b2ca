"""While etcd is down, the clients' own work must not depose a primary that holds its lease.

Without etcd, a primary asks the keepers whether it is cut off, from a worker that also runs clients. With some thousands of short
statements ready on that worker, the question times out."""
import os
import select
import struct
import time

import pytest

from harness import allow_many_connections


def query(rows):
    text = f"SELECT sum(n) FROM t WHERE id <= {rows}\0".encode()  # 50 to 200 microseconds.
    return b"Q" + struct.pack(">I", 4 + len(text)) + text


@pytest.mark.parametrize("etcd_is_down", [False, True], ids=["control", "without-etcd"])
def test_busy_clients_do_not_depose_the_primary(start_cluster, etcd_is_down):
    allow_many_connections()
    cluster = start_cluster(memory_nodes=0, database_workers=1)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT id, id FROM generate_series(1, 4000) id")
    clients = [cluster.try_to_connect() for _ in range(2500)]
    if etcd_is_down:
        cluster.kill("etcd-0")
    answered = select.epoll()
    try:
        for client in clients:
            client.pgconn.exec_(b"BEGIN")
        for client in clients:
            answered.register(client.fileno(), select.EPOLLIN)
            os.write(client.fileno(), query(1000))
        for rows in 2 * (1000, 2000, 3000, 4000):  # Which of these does it depends on the machine.
            end = time.monotonic() + 5
            while time.monotonic() < end:
                for socket, _ in answered.poll(1):
                    answer = os.read(socket, 4096)
                    assert answer and b"FATAL" not in answer, answer
                    os.write(socket, query(rows))
    finally:
        for client in clients:
            client.close()
