"""A consumer that takes up a new publication gets all that it asks for, or an error (N7)."""
import pytest

from chaos.connection import Refused
from harness.marks import known_bug
from operations.test_changing_publications import MAKE_SLOT, fed


def assert_refused_or_fed(cluster, publications, transactions):
    try:
        assert fed(cluster, publication=publications) == transactions
    except Refused as refusal:
        assert "55000" in str(refusal)


@known_bug("a backlog of a former partition", "detached")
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


@known_bug("a backlog of other actions", "inserts_only")
@pytest.mark.parametrize("actions", ["insert, delete", "insert"], ids=["both", "inserts_only"])
def test_a_backlog_that_an_older_publication_covers_in_part_leaves_no_silent_hole(start_cluster, actions):
    cluster = start_cluster(standbys=0)
    cluster.sql(f"""CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE last_word (id int); CREATE PUBLICATION other FOR TABLE u;
                    CREATE PUBLICATION p FOR TABLE u, last_word WITH (publish = '{actions}')""")
    for statement in MAKE_SLOT.format("old"), "INSERT INTO u VALUES (1)", "DELETE FROM u", "CREATE PUBLICATION q FOR TABLE u":
        cluster.sql(statement)
    assert_refused_or_fed(cluster, "p,q", [["N1"], ["K1"]])
