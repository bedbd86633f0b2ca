"""A consumer of an abandoned history is refused, also if the copy's first primary did not live long (N7, RP7)."""
import contextlib
import shutil

import pytest

from chaos.connection import Refused
from chaos.feed import Consumer, rows_in
from harness.marks import known_bug
from operations.test_changing_publications import MAKE_SLOT


def read(cluster, position=0):
    ids = []
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start("s", "p", position)
        for end, messages in consumer.transactions(1):
            position = end
            ids += [int(rows_in(message)["N"][0]) for message in messages if message[:1] == b"I"]
    return position, ids


@pytest.mark.parametrize("names_position", [True, pytest.param(False, marks=known_bug("a whole copy and a start at zero", strict=False))])
def test_a_crash_just_after_a_copy_is_put_back(start_cluster, tmp_path, names_position):
    cluster = start_cluster(standbys=0)
    primary = cluster.primary()["name"]
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    cluster.sql(MAKE_SLOT.format("s"))
    cluster.run("down")
    shutil.copytree(cluster.directory, tmp_path / "copy")
    cluster.up()
    cluster.sql("INSERT INTO t VALUES (1)")
    position, _ = read(cluster)
    cluster.run("down")
    shutil.rmtree(cluster.directory)
    shutil.move(tmp_path / "copy", cluster.directory)
    cluster.up()
    with cluster.connect() as writer:
        for row in 2, 3, 4:
            writer.execute(f"INSERT INTO t VALUES ({row})")
    cluster.kill(primary)
    cluster.up()
    with contextlib.suppress(Refused):
        assert not read(cluster, position * names_position)[1], "the consumer keeps row 1, which is gone, and misses row 2"
