from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg

from harness import Cluster, allow_many_connections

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


def test_a_connection_over_tls_counts_for_little_more_memory_than_a_plain_one():
    with Cluster(memory_nodes=0, standbys=0, log_limit="64MiB", tls="true") as cluster, ExitStack() as clients:
        def used_bytes():
            return cluster.metrics(cluster.primary()["name"])["spillway_memory_budget_used_bytes"]

        def bytes_of_each(sslmode, count=60):
            before = used_bytes()
            for _ in range(count):
                client = clients.enter_context(psycopg.connect(**cluster.login() | {"sslmode": sslmode}, autocommit=True))
                assert client.execute("SELECT 1").fetchone() == (1,)
            return (used_bytes() - before) / count

        plain = bytes_of_each("disable")
        assert 0 < bytes_of_each("require") < plain + 4096
