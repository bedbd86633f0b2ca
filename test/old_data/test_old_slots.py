"""0.3.0 left no trace of writes that no publication had, so its backlog is not given for a later publication (N7, RP9)."""
import contextlib
import itertools

import pytest

from chaos.connection import Refused
from chaos.feed import Consumer
from harness import eventually
from harness.marks import needs_root

from .objects import check_feed
from .unpacked import old_cluster


def read(cluster, publication, count, position=0):
    eventually(lambda: cluster.sql("SELECT active FROM pg_replication_slots") == [(False,)])
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start("postman", publication, position)
        return [end for end, _ in itertools.islice(consumer.transactions(seconds=60), count)]


@needs_root
@pytest.mark.parametrize("old", ["f4e54188-killed"], indirect=True)
def test_an_old_backlog_is_refused_for_a_later_publication(old):
    with old_cluster(old) as cluster, cluster:
        cluster.sql("CREATE PUBLICATION notes FOR TABLE note")
        cluster.run("down")
        cluster.up()
        check_feed(cluster)
        cluster.sql("INSERT INTO note DEFAULT VALUES")
        *_, last_old, first_new = read(cluster, "mail", 3)
        for position in 0, last_old:
            with pytest.raises(Refused, match="55000"):
                read(cluster, "notes", 1, position)
        assert read(cluster, "notes", 1, first_new)
