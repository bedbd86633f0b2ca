"""A consumer of the change feed gets every change, or an error. Nothing brings a lost slot back."""
import contextlib
import shutil
import signal
import time

import psycopg
import pytest

from chaos.connection import Refused
from chaos.disks import Volume
from chaos.feed import Consumer, rows_in
from harness import eventually
from harness.marks import needs_root
from harness.rig import Rig
from operations.test_backup import restored
from operations.test_bad_redo import spoil

MAKE_SLOT = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"
STATUS = "SELECT wal_status FROM pg_replication_slots WHERE slot_name = 's'"
LAST = 999_999


def publish(cluster):
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, body text); CREATE PUBLICATION p FOR TABLE t")
    cluster.sql(MAKE_SLOT)
    return cluster


def make_slot_anew(cluster):
    eventually(lambda: cluster.sql("SELECT pg_drop_replication_slot('s')"), tolerate=psycopg.errors.ObjectInUse)
    cluster.sql(MAKE_SLOT)


def read_to_the_end(cluster, position=0):
    """The end of the feed, and the ids that were inserted before it."""
    cluster.sql(f"INSERT INTO t VALUES ({LAST}); DELETE FROM t WHERE id = {LAST}")
    ids = []
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start("s", "p", position)
        for end, messages in consumer.transactions(seconds=60):
            ids += [int(rows_in(message)["N"][0]) for message in messages if message[:1] == b"I"]
            if LAST in ids:
                return end, ids[:-1]
    raise AssertionError("neither the last commit nor an error has come")


@pytest.mark.slow
def test_a_consumer_that_reads_without_confirming_gets_an_error_for_good(start_cluster):
    cluster = publish(start_cluster())
    cluster.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
    cluster.sql("SELECT pg_reload_conf(); INSERT INTO t VALUES (0)")
    positions = []
    with contextlib.closing(Consumer(cluster.dsn)) as consumer, pytest.raises(Refused, match="55000"):
        def write_and_read():
            cluster.sql("UPDATE t SET body = repeat(md5(random()::text), 4000)")
            positions.extend(end for end, _ in consumer.transactions(seconds=0.2))
            return cluster.sql(STATUS) == [("lost",)]

        consumer.start("s", "p")
        eventually(write_and_read)
        consumer.confirm(positions[-1])
        list(consumer.transactions(seconds=20))
    cluster.sql("SELECT pg_create_logical_replication_slot('another', 'pgoutput')")
    for _ in range(2):
        assert cluster.sql(STATUS) == [("lost",)]
        with pytest.raises(Refused, match="55000"):
            read_to_the_end(cluster, positions[-1])
        cluster.kill(cluster.primary()["name"])
        cluster.up()


def test_a_slot_that_is_made_anew_refuses_the_position_of_the_old_one(start_cluster):
    cluster = publish(start_cluster(standbys=0))
    position, _ = read_to_the_end(cluster)
    eventually(lambda: cluster.sql("SELECT pg_drop_replication_slot('s')"), tolerate=psycopg.errors.ObjectInUse)
    cluster.sql("INSERT INTO t VALUES (1)")
    cluster.sql(MAKE_SLOT)
    cluster.sql("INSERT INTO t VALUES (2)")
    with pytest.raises(Refused, match="55000"):
        read_to_the_end(cluster, position)
    assert eventually(lambda: read_to_the_end(cluster), tolerate=Refused)[1] == [2]


@pytest.mark.slow
def test_a_restore_loses_the_slots_and_a_power_cut_does_not(start_cluster, tmp_path):
    cluster = publish(start_cluster())
    cluster.sql("INSERT INTO t VALUES (1)")
    cluster.run("backup", "--to", tmp_path / "backup")
    cluster.sql("INSERT INTO t VALUES (2)")
    for node in [node for role in ("standby", "primary", "storage") for node in cluster.nodes(role)]:
        cluster.kill(node["name"])
    cluster.up()
    position, ids = read_to_the_end(cluster)
    assert ids == [1, 2]

    with restored(tmp_path / "backup") as copy:
        for _ in range(2):
            assert copy.sql(STATUS) == [("lost",)]
            with pytest.raises(Refused, match="55000"):
                read_to_the_end(copy)
            copy.kill(copy.primary()["name"])
            copy.up()
        make_slot_anew(copy)
        copy.sql("INSERT INTO t SELECT generate_series(3, 99)")
        copy.kill(copy.primary()["name"])
        with pytest.raises(Refused, match="55000"):
            read_to_the_end(copy, position)
        assert eventually(lambda: read_to_the_end(copy), tolerate=Refused)[1] == list(range(3, 100))


@pytest.mark.slow
@pytest.mark.parametrize(("table", "status"), [("t", "lost"), ("unpublished", "reserved")])
def test_a_repair_that_gives_up_published_rows_loses_the_slots(start_cluster, table, status):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY, body text); CREATE TABLE unpublished (id int PRIMARY KEY, body text)")
    cluster.sql(f"INSERT INTO {table} VALUES (1, 'the row to look for'); CREATE PUBLICATION p FOR TABLE t")
    cluster.sql(MAKE_SLOT)
    report = cluster.run("release-page", "--page", spoil(cluster, "change"), "--discard-rows").stdout
    assert ("replication slots" in report) == (status == "lost")
    cluster.kill(cluster.primary()["name"])
    assert cluster.sql(STATUS) == [(status,)]


@pytest.mark.slow
@pytest.mark.parametrize("later_rows", [0, 2000])
def test_a_damaged_page_of_the_feed_is_released_at_the_price_of_its_slots(start_cluster, later_rows):
    cluster = publish(start_cluster())
    with cluster.connect() as connection:
        connection.execute("INSERT INTO t VALUES (0, 'the row to look for'); DELETE FROM t")
        connection.execute(f"DO $$ BEGIN FOR n IN 1..{later_rows} LOOP INSERT INTO t VALUES (-n); COMMIT; END LOOP; END $$")
    released = cluster.run("release-page", "--page", spoil(cluster, "change"), check=False)
    # A new primary that meets the page while it looks for the feed's end frees it unasked.
    assert released.returncode == 0 or "not quarantined" in released.stderr
    assert cluster.sql(STATUS) == [("lost",)]
    make_slot_anew(cluster)
    cluster.sql("INSERT INTO t VALUES (1)")
    assert read_to_the_end(cluster)[1] == [1]
    eventually(lambda: cluster.run("verify", check=False).returncode == 0)


@needs_root
@pytest.mark.slow
def test_a_disk_that_is_full_for_a_moment_does_not_lower_the_limit(tmp_path):
    def safe_gibibytes():
        return rig.sql_somewhere([11], "SELECT safe_wal_size / 2^30 FROM pg_replication_slots")[0][0]

    with contextlib.closing(Volume(tmp_path / "small", "6G")) as disk, Rig() as rig:
        rig.data = {2: disk.data}
        rig.add_keepers((1, 2, 3), "--log-limit", "128MiB")
        rig.add_database(11)
        rig.sql_somewhere([11], MAKE_SLOT)
        eventually(lambda: 1.3 < (safe_gibibytes() or 0) < 1.5)
        rig.sql(11, "SELECT pg_create_logical_replication_slot('recorded', 'pgoutput')")
        disk.fill()
        rig.kill(11)
        rig.start(11)
        eventually(safe_gibibytes)
        two_readings = time.monotonic() + 12
        while time.monotonic() < two_readings:
            assert safe_gibibytes() > 1.3
            time.sleep(0.2)


@pytest.mark.slow
def test_a_drop_that_is_refused_leaves_the_slot(start_cluster):
    cluster = publish(start_cluster(standbys=0))
    stores = [node["name"] for node in cluster.nodes("storage")[:2]]
    with cluster.connect() as operator, contextlib.ExitStack() as outage:
        for name in stores:
            cluster.signal(name, signal.SIGSTOP)
            outage.callback(cluster.signal, name, signal.SIGCONT)
        with pytest.raises(psycopg.OperationalError):
            eventually(lambda: operator.execute("TABLE t").fetchall())
        with pytest.raises(psycopg.OperationalError) as refusal:
            operator.execute("SELECT pg_drop_replication_slot('s')")
    assert refusal.value.sqlstate in (None, "08007") or read_to_the_end(cluster)[1] == []


@pytest.mark.slow
def test_a_copy_that_is_put_back_refuses_a_consumer_of_the_abandoned_history(start_cluster, tmp_path):
    cluster = publish(start_cluster(standbys=0))
    cluster.run("down")
    shutil.copytree(cluster.directory, tmp_path / "copy")
    cluster.up()
    cluster.sql("INSERT INTO t VALUES (1)")
    position, _ = read_to_the_end(cluster)
    cluster.run("down")
    shutil.rmtree(cluster.directory)
    shutil.move(tmp_path / "copy", cluster.directory)
    cluster.up()
    cluster.sql("INSERT INTO t SELECT generate_series(2, 99)")
    with contextlib.suppress(Refused):
        assert not read_to_the_end(cluster, position), "the consumer keeps row 1, which is gone"
