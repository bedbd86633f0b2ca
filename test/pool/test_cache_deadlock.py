"""Several times more clients than frames do not deadlock the local cache.

A task that needs more of a leaf than the resident slice has needs a second frame, for the whole page. If each
kept its slice pinned meanwhile, nobody could have one.
"""
import subprocess

import psycopg
import pytest

from harness import Cluster, allow_many_connections

ROWS = 100_000
SCRIPTS = {
    "reads": rf"""\set a random(1, {ROWS // 5})
                  SELECT balance FROM wallet WHERE id = :a;""",
    "payments": rf"""\set a random(1, {ROWS // 2})
                     \set b random({ROWS // 2 + 1}, {ROWS})
                     BEGIN;
                     UPDATE wallet SET balance = balance - 1 WHERE id = :a;
                     UPDATE wallet SET balance = balance + 1 WHERE id = :b;
                     COMMIT;""",
}


@pytest.mark.parametrize("cache, clients, work", [("256KiB", 300, "reads"), ("1MiB", 1500, "payments"),
                                                  ("16MiB", 300, "payments")], ids=["reads", "payments", "control"])
def test_a_crowd_does_not_wedge_the_cache(cache, clients, work, tmp_path):
    allow_many_connections()
    with Cluster(local_cache=cache, standbys=0) as cluster:
        cluster.sql("CREATE TABLE wallet (id bigint PRIMARY KEY, balance bigint, note text)")
        cluster.sql(f"INSERT INTO wallet SELECT g, 0, repeat('x', 100) FROM generate_series(1, {ROWS}) g")
        (tmp_path / "work.sql").write_text(SCRIPTS[work])
        try:
            subprocess.run(["pgbench", "-n", "-M", "prepared", "-c", str(clients), "-j", "2", "-T", "6",
                            "-f", tmp_path / "work.sql", cluster.dsn], capture_output=True, timeout=25)
            ended = True
        except subprocess.TimeoutExpired:
            ended = False  # It has been killed, so all its connections are closed now.

        try:
            with cluster.try_to_connect(connect_timeout=10) as connection:
                connection.execute("SET statement_timeout = '10s'")
                answer = connection.execute("SELECT count(*), sum(balance) FROM wallet").fetchall()
        except psycopg.Error as failure:
            answer = str(failure)
        assert (ended, answer) == (True, [(ROWS, 0)]), f"the cluster is {cluster.status()['health']}: {answer}"
