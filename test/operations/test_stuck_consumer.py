"""A consumer of the change feed stops reading while the stream has more than its socket holds."""
import contextlib

import pytest

from chaos.feed import Consumer
from harness import eventually
from harness.marks import known_bug

pytestmark = pytest.mark.slow


@known_bug("a stuck consumer", strict=False)
def test_it_loses_its_slot_after_its_timeout(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, memo text); CREATE PUBLICATION p FOR TABLE t")
    cluster.sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    cluster.sql("INSERT INTO t SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, 30000) id")
    with contextlib.closing(Consumer(cluster.dsn + " options='-c wal_sender_timeout=2000'")) as consumer:
        consumer.start("s", "p")
        eventually(lambda: cluster.sql("SELECT active FROM pg_replication_slots") == [(False,)], timeout_s=12)
