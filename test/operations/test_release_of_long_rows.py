"""`--accept-loss` gives up only rows that are in doubt (H10)."""
from harness import noise
from harness.marks import known_bug
from operations.test_bad_redo import spoil


@known_bug("sound long rows", strict=False)
def test_long_rows_of_which_one_column_was_updated_are_kept(start_cluster):
    cluster = start_cluster(standbys=0, memory_nodes=0, log_limit="64MiB")
    cluster.sql(f"""CREATE TABLE doc (id int PRIMARY KEY, memo text, a text, b text);
                    INSERT INTO doc SELECT i, '', {noise(10_000)}, {noise(10_001)} FROM generate_series(1, 100) i;
                    INSERT INTO doc VALUES (0, 'the row to look for')""")
    cluster.sql("UPDATE doc SET a = upper(a) WHERE id > 0")
    cluster.run("release-page", "--page", spoil(cluster, "change"), "--accept-loss")
    assert cluster.sql("SELECT count(*) FROM doc WHERE id > 1") == [(99,)]  # A chunk of the first is in the damaged leaf.
