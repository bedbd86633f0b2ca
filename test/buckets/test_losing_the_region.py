"""The drill of docs/guide/disasters.md."""

import datetime
import itertools
import os
import re
import shutil
import signal
import time

import psycopg
import pytest

from harness import Background, Cluster, eventually, run_spillway

from .minio import BACKUP_POLICY, NODES_POLICY

ACCOUNTS = 1000


class Payers(Background):
    """They note when each payment was acknowledged."""

    def __init__(self, cluster):
        super().__init__(self._pay, 4)
        self._cluster, self._ids, self.acknowledged_at = cluster, itertools.count(), {}

    def make_progress(self, seconds):
        goal = time.time() + seconds
        eventually(lambda: max(list(self.acknowledged_at.values()), default=0) > goal)

    def _pay(self):
        try:
            with self._cluster.connect() as connection:
                while not self.stopping.is_set():
                    id = next(self._ids)
                    with connection.transaction():
                        connection.execute("INSERT INTO payment VALUES (%s, %s)", (id, id % 97))
                        connection.execute("UPDATE account SET balance = balance - %s WHERE id = %s", (id % 97, 1 + id % ACCOUNTS))
                        connection.execute("UPDATE account SET balance = balance + %s WHERE id = 0", (id % 97,))
                    self.acknowledged_at[id] = time.time()
        except psycopg.OperationalError:
            pass  # The region has gone.


@pytest.mark.slow
@pytest.mark.timing
def test_the_bucket_alone_restores_all_but_the_last_three_seconds(minio, act_as, start_cluster):
    act_as(minio.credentials_with(NODES_POLICY))
    cluster = start_cluster(memory_nodes=2, standbys=0, archive="s3://ledger/archive")
    cluster.sql("CREATE TABLE payment (id bigint PRIMARY KEY, amount bigint NOT NULL)")
    cluster.sql("CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL)")
    cluster.sql(f"INSERT INTO account SELECT id, 0 FROM generate_series(0, {ACCOUNTS}) id")
    act_as(minio.credentials_with(BACKUP_POLICY))
    with Payers(cluster) as payers:
        cluster.run("backup", "--to", "s3://ledger/daily/monday")
        payers.make_progress(seconds=4)
        pids = [node["pid"] for node in cluster.status()["nodes"]]
        for number in signal.SIGSTOP, signal.SIGKILL:  # No node sees another die, and saves what it has.
            for pid in pids:
                os.kill(pid, number)
    for node in cluster.directory.glob("storage-*"):
        shutil.rmtree(node)

    copy = Cluster(memory_nodes=2, standbys=0, storage_nodes=5)
    done = run_spillway(
        "restore",
        "--from",
        "s3://ledger/daily/monday",
        "--from-archive",
        "s3://ledger/archive",
        "--accept-archive-end",
        "--dir",
        copy.directory,
        *copy.flags(),
    )
    as_of = datetime.datetime.fromisoformat(re.search(r"as of (\S+Z)", done.stdout)[1]).timestamp()
    with copy:
        restored = {id for (id,) in copy.sql("SELECT id FROM payment")}
        assert copy.sql("SELECT sum(balance) FROM account") == [(0,)]
        assert copy.sql("SELECT balance FROM account WHERE id = 0") == copy.sql("SELECT sum(amount) FROM payment")
        copy.run("verify")
    assert all(id in restored for id, at in payers.acknowledged_at.items() if at < as_of)
    lost_seconds = max(payers.acknowledged_at.values()) - as_of
    print(f"{lost_seconds:.2f} s were lost")
    assert lost_seconds <= 3
