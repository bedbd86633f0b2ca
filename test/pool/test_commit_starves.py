"""On a busy primary, the COMMIT of a batch ends although one of its rows lies in a leaf that keeps splitting.

A row that is due tomorrow lies beyond a stream of rows that are due now, so it belongs in the rightmost leaf, and
that is a new page after every split. A plan that takes longer than a few splits is out of date every time.
"""
import subprocess
import threading
import time

import pytest

from harness import Cluster, allow_many_connections

PATIENCE_S = 30


@pytest.mark.parametrize("due", ["-1 day", "1 day"], ids=["control", "tomorrow"])  # The first is the control: it takes a second or two.
def test_a_batch_commits_beside_traffic(due, tmp_path):
    allow_many_connections()
    with Cluster(local_cache="64MiB", standbys=0, remote_memory="1GiB") as cluster:
        cluster.sql("CREATE TABLE wallet (id bigint PRIMARY KEY, balance bigint, note text)")
        cluster.sql("INSERT INTO wallet SELECT g, 0, repeat('x', 100) FROM generate_series(1, 200000) g")
        cluster.sql("CREATE TABLE event (due timestamptz, id bigserial, body text, PRIMARY KEY (due, id))")

        def traffic(name, script, *options):
            (tmp_path / name).write_text(script)
            return subprocess.Popen(["pgbench", "-n", "-M", "prepared", "-T", "100", *options, "-f", tmp_path / name,
                                     cluster.dsn], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        # 5 MB of new rows a second, and enough short reads to keep the workers busy.
        load = [traffic("events", "INSERT INTO event (due, body) VALUES (clock_timestamp(), repeat('e', 1000));",
                        "-c", "300", "-R", "5000"),
                traffic("reads", "\\set a random(1, 197000)\nSELECT sum(balance) FROM wallet WHERE id BETWEEN :a AND :a + 2499;",
                        "-c", "800", "-j", "2")]
        with cluster.connect() as connection:
            try:
                time.sleep(4)
                connection.execute("BEGIN")
                connection.execute(f"INSERT INTO event (due, body) VALUES (now() + interval '{due}', 'payout')")
                connection.execute("UPDATE wallet SET balance = balance + 1"
                                   " WHERE id IN (SELECT g * 200 FROM generate_series(1, 1000) g)")
                commit = threading.Thread(target=connection.execute, args=["COMMIT"])
                commits_before = cluster.counters()["commits"]
                commit.start()
                commit.join(PATIENCE_S)
                is_stuck = commit.is_alive()
                others = cluster.counters()["commits"] - commits_before
                assert all(process.poll() is None for process in load)
            finally:
                for process in load:
                    process.kill()
                    process.wait()
            commit.join(30)
        assert not is_stuck, f"no answer to COMMIT in {PATIENCE_S} s, while {others} other commits were made"
