"""Indexes are built and tables altered while clients write, while the primary dies, and with thousands waiting."""
import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Background, allow_many_connections, eventually, load_cold_table

ROWS = 20_000
BUILD = "CREATE INDEX by_filler ON cold (filler, id)"


class Updates(Background):
    """Changes what the index is on, in whichever node leads."""

    def __init__(self, cluster):
        super().__init__(self._update, 3)
        self._cluster = cluster
        self.count = 0

    def make_progress(self):
        goal = self.count + 100
        eventually(lambda: self.count >= goal)

    def _update(self):
        while not self.stopping.is_set():
            try:
                with self._cluster.try_to_connect() as connection:
                    while not self.stopping.is_set():
                        connection.execute("UPDATE cold SET filler = %s WHERE id = %s",
                                           (f"{random.random():<1000}", random.randrange(1, ROWS)))
                        self.count += 1
            except psycopg.Error:
                self.stopping.wait(0.05)


def data_bytes(cluster):
    return cluster.counters()["data_bytes"]


def test_a_build_that_a_failover_cuts_short_leaves_nothing_and_can_be_repeated(start_cluster):
    cluster = start_cluster()
    load_cold_table(cluster, ROWS)
    table_bytes = cluster.sql("SELECT pg_total_relation_size('cold')")[0][0]
    with Updates(cluster) as updates, ThreadPoolExecutor() as pool, contextlib.closing(cluster.connect()) as holder:
        # It keeps the build from ending, however fast that is.
        holder.execute("BEGIN; UPDATE cold SET filler = '' WHERE id = 0")
        build = pool.submit(cluster.sql, BUILD)
        eventually(lambda: cluster.sql("SELECT 1 FROM pg_stat_progress_create_index WHERE tuples_done > %s", (ROWS * 3 // 4,)))
        updates.make_progress()
        eventually(lambda: data_bytes(cluster) > 1.5 * table_bytes)

        cluster.kill(cluster.primary()["name"])
        with pytest.raises(psycopg.OperationalError):
            build.result()
        updates.make_progress()
        assert cluster.sql("SELECT 1 FROM pg_class WHERE relname = 'by_filler'") == []
        eventually(lambda: 0 < data_bytes(cluster) < 1.2 * table_bytes)

        cluster.sql(BUILD)
        updates.make_progress()

    by_index = "SELECT id, md5(filler) FROM cold WHERE filler >= ''"
    with cluster.connect() as connection:
        connection.execute("SET enable_seqscan = off")
        assert "by_filler" in str(connection.execute(f"EXPLAIN {by_index}").fetchall())
        assert sorted(connection.execute(by_index)) == cluster.sql("SELECT id, md5(filler) FROM cold ORDER BY id")


def test_the_primary_stays_while_9000_clients_wait_behind_one_alter(start_cluster):
    allow_many_connections()
    cluster = start_cluster()
    primary = cluster.primary()["name"]
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY)")
    clients = []
    # These come first, since psycopg cannot wait on a descriptor over 1023.
    with cluster.connect() as migration, cluster.connect() as observer, ThreadPoolExecutor(8) as pool:
        try:
            clients += pool.map(lambda _: psycopg.pq.PGconn.connect(cluster.dsn.encode()), range(9000))
            migration.execute("BEGIN; ALTER TABLE t ADD COLUMN n int DEFAULT 7")
            for id, client in enumerate(clients):
                client.send_query(b"INSERT INTO t VALUES (%d)" % id)
            waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
            eventually(lambda: observer.execute(waiting).fetchone() == (9000,))
            migration.execute("COMMIT")
            assert {client.get_result().error_message for client in clients} == {b""}
        finally:
            for client in clients:
                client.finish()
        assert observer.execute("SELECT count(*), sum(n) FROM t").fetchone() == (9000, 63_000)
    assert cluster.primary()["name"] == primary
