"""A commit after a slot's start is fed or refused, also if its publication's name was used before (N7)."""
from operations.test_backlogs_of_new_publications import assert_refused_or_fed
from operations.test_changing_publications import MAKE_SLOT


def test_a_publication_under_an_old_name_leaves_no_silent_hole(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE TABLE t (id int); CREATE TABLE last_word (id int); CREATE PUBLICATION p FOR TABLE last_word")
    with cluster.connect() as writer:
        writer.execute("BEGIN; INSERT INTO t VALUES (1)")
        cluster.sql("DROP PUBLICATION p")
        cluster.sql(MAKE_SLOT.format("old"))
        writer.execute("COMMIT")
    cluster.sql("CREATE PUBLICATION p FOR TABLE t, last_word")
    assert_refused_or_fed(cluster, "p", [["N1"]])
