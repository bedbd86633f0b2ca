from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness import allow_many_connections

CONNECTIONS = 5000


def test_5000_connections_need_few_threads_and_little_memory(dsn, connection, primary_pid, primary_memory):
    allow_many_connections()
    connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
    before = primary_memory()

    def connect_and_write(id):
        client = psycopg.pq.PGconn.connect(dsn.encode())
        client.exec_params(b"INSERT INTO t VALUES ($1)", [b"%d" % id])
        return client

    with ThreadPoolExecutor(16) as pool:
        clients = list(pool.map(connect_and_write, range(CONNECTIONS)))
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (CONNECTIONS,)
    assert len(list(Path(f"/proc/{primary_pid}/task").iterdir())) < 200
    assert (primary_memory() - before) / CONNECTIONS < 64 << 10
    for id, client in enumerate(clients):
        assert client.exec_(b"SELECT id FROM t WHERE id = %d" % id).get_value(0, 0) == b"%d" % id
        client.finish()
