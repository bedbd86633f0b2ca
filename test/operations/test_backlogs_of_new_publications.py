"""A consumer that takes up a new publication gets all that it asks for, or an error (N7)."""
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from chaos.connection import Refused
from operations.test_changing_publications import MAKE_SLOT, fed


def assert_refused_or_fed(cluster, publications, transactions):
    try:
        assert fed(cluster, publication=publications) == transactions
    except Refused as refusal:
        assert "55000" in str(refusal)


@pytest.mark.parametrize("detaches", [False, True], ids=["kept", "detached"])
def test_the_backlog_of_a_partition_leaves_no_silent_hole(start_cluster, detaches):
    cluster = start_cluster(standbys=0)
    tables = "FOR TABLE u, last_word WITH (publish_via_partition_root = true)"
    cluster.sql(f"""CREATE TABLE u (id int) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF u DEFAULT;
                    CREATE TABLE last_word (id int); CREATE PUBLICATION p {tables}""")
    for statement in MAKE_SLOT.format("old"), "INSERT INTO u VALUES (1)", f"CREATE PUBLICATION q {tables}":
        cluster.sql(statement)
    if detaches:
        cluster.sql("ALTER TABLE u DETACH PARTITION part")
    assert_refused_or_fed(cluster, "q", [["N1"]])


@pytest.mark.parametrize("actions", ["insert, delete", "insert"], ids=["both", "inserts_only"])
def test_a_backlog_that_an_older_publication_covers_in_part_leaves_no_silent_hole(start_cluster, actions):
    cluster = start_cluster(standbys=0)
    cluster.sql(f"""CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE last_word (id int); CREATE PUBLICATION other FOR TABLE u;
                    CREATE PUBLICATION p FOR TABLE u, last_word WITH (publish = '{actions}')""")
    for statement in MAKE_SLOT.format("old"), "INSERT INTO u VALUES (1)", "DELETE FROM u", "CREATE PUBLICATION q FOR TABLE u":
        cluster.sql(statement)
    assert_refused_or_fed(cluster, "p,q", [["N1"], ["K1"]])


@pytest.fixture
def unpublished(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql("""CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE TABLE last_word (id int);
                   CREATE PUBLICATION p FOR TABLE t, last_word WITH (publish = 'insert')""")
    cluster.sql(MAKE_SLOT.format("old"))
    return cluster


@pytest.mark.parametrize("write", [
    "UPDATE t SET n = n + 1 WHERE id = 1", "TRUNCATE t", "INSERT INTO t VALUES (2); DELETE FROM t",
    "CREATE TABLE gone AS SELECT 1 AS id; DROP TABLE gone"])
def test_a_write_that_nothing_has_captured_leaves_no_silent_hole(unpublished, write):
    unpublished.sql(write)
    unpublished.sql("CREATE PUBLICATION q FOR ALL TABLES")
    with pytest.raises(Refused, match="55000"):
        fed(unpublished, publication="p,q")


def test_writes_that_no_publication_would_have_had_stop_nobody(unpublished):
    unpublished.sql("""BEGIN; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; DELETE FROM t WHERE id = 2; CREATE INDEX ON t (n);
                       CREATE UNLOGGED TABLE a AS SELECT 1; CREATE TEMPORARY TABLE b AS SELECT 1;
                       CREATE MATERIALIZED VIEW c AS SELECT 1; CREATE TABLE d (id int); COMMIT""")
    unpublished.sql("ALTER TABLE t ALTER n TYPE text")
    unpublished.sql("CREATE PUBLICATION q FOR ALL TABLES")
    assert fed(unpublished, publication="q") == []


def test_repeated_omissions_take_little_room_and_every_slot_meets_one(unpublished):
    commits, bytes_of_one = 2000, 37
    with unpublished.connect() as writer:
        writer.execute(f"DO $$ BEGIN FOR i IN 1..{commits} LOOP UPDATE t SET n = i; COMMIT; END LOOP; END $$")
        [(kept,)] = writer.execute("SELECT pg_wal_lsn_diff(pg_current_wal_lsn(), confirmed_flush_lsn) FROM pg_replication_slots")
        assert kept < commits * bytes_of_one / 4
        for statement in "UPDATE t SET n = 1", MAKE_SLOT.format("new"), "UPDATE t SET n = 2", "CREATE PUBLICATION q FOR ALL TABLES":
            writer.execute(statement)
    with pytest.raises(Refused, match="55000"):
        fed(unpublished, "new", "q")


def test_a_commit_that_is_under_way_when_the_only_slot_is_made_leaves_no_silent_hole(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE last_word (id int)")
    with cluster.connect() as writer, cluster.connect() as maker, ThreadPoolExecutor() as pool:
        writer.execute("BEGIN; INSERT INTO t SELECT generate_series(1, 1000000)")
        commit = pool.submit(writer.execute, "COMMIT")
        while not commit.done() and not maker.execute("SELECT 1 FROM pg_stat_activity WHERE query = 'COMMIT'").fetchall():
            pass
        maker.execute(MAKE_SLOT.format("old"))
        [(is_before_the_slot,)] = maker.execute("SELECT EXISTS (SELECT FROM t WHERE id = 1)")
        commit.result()
    cluster.sql("CREATE PUBLICATION p FOR ALL TABLES")
    with contextlib.suppress(Refused):
        assert fed(cluster) == [] and is_before_the_slot
