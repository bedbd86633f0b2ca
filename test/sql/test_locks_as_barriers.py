"""Whoever is told that it has a lock finds the last holder's commit, on any connection."""
import select
import signal

import pytest

from harness.marks import known_bug


@pytest.mark.parametrize("lock", ["LOCK t IN SHARE MODE",
                                  pytest.param("SELECT FROM mutex FOR UPDATE", marks=known_bug("a row as a barrier", strict=False))])
def test_another_connection_sees_the_last_holders_commit(start_cluster, lock):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE mutex AS SELECT 1 AS id; CREATE TABLE t AS SELECT 0 AS n")
    stores = [node["name"] for node in cluster.nodes("storage")]
    with cluster.connect() as holder, cluster.connect() as taker, cluster.connect() as other:
        holder.execute("BEGIN; SELECT FROM mutex FOR UPDATE; UPDATE t SET n = 7")
        try:
            for name in stores:
                cluster.signal(name, signal.SIGSTOP)
            holder.pgconn.send_query(b"COMMIT")
            taker.pgconn.send_query(f"BEGIN; {lock}".encode())
            if select.select([taker], [], [], 1)[0] and not any(reply.error_message for reply in iter(taker.pgconn.get_result, None)):
                assert other.execute("SELECT n FROM t").fetchall() == [(7,)]
        finally:
            for name in stores:
                cluster.signal(name, signal.SIGCONT)
            holder.close()
            taker.close()
