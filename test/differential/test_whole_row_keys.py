"""Indexes over the whole row of a table that gets another column."""
from harness.marks import known_bug


@known_bug("stale keys of a whole row")
def test_the_keys_follow_a_new_column(twins):
    twins.check("CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2)")
    twins.check("CREATE UNIQUE INDEX ON t (a) WHERE t IS NOT NULL")
    twins.check("ALTER TABLE t ADD c int")
    twins.check("DELETE FROM t")
    twins.check("INSERT INTO t VALUES (1, 1, 1)")
