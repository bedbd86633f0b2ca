"""0.3.0 left no trace of writes that no publication had, so its slots are lost (N7)."""
import contextlib

import pytest

from chaos.connection import Refused
from chaos.feed import Consumer, rows_in
from harness.marks import needs_root

from .unpacked import old_cluster


@needs_root
@pytest.mark.parametrize("old", ["f4e54188-killed"], indirect=True)
def test_a_slot_of_0_3_0_is_lost_and_a_new_one_works(old):
    with old_cluster(old) as cluster, cluster:
        assert cluster.sql("SELECT wal_status FROM pg_replication_slots") == [("lost",)]
        with pytest.raises(Refused, match=r"55000.*0\.3\.0"), contextlib.closing(Consumer(cluster.dsn)) as consumer:
            consumer.start("postman", "mail")
        cluster.sql("SELECT pg_create_logical_replication_slot('successor', 'pgoutput')")
        cluster.run("down")
        cluster.up()
        cluster.sql("INSERT INTO books.outbox VALUES (-1, 'postscript')")
        assert cluster.sql("SELECT wal_status FROM pg_replication_slots ORDER BY slot_name") == [("lost",), ("reserved",)]
        with contextlib.closing(Consumer(cluster.dsn)) as consumer:
            consumer.start("successor", "mail")
            _, messages = next(consumer.transactions(seconds=60))
        assert rows_in(messages[-1]) == {"N": ["-1", "postscript"]}
