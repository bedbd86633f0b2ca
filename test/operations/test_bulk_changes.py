"""A statement that changes or locks very many rows holds up only those who want the same rows."""
import psycopg
import pytest

# Enough to spill more than once.
OLD_ROWS = 600_000


@pytest.mark.parametrize("statement, rows_after", [("DELETE FROM entries WHERE is_old", 1),
                                                   ("SELECT count(*) FROM (SELECT 1 FROM entries WHERE is_old FOR UPDATE) locked", OLD_ROWS + 1)])
def test_other_rows_can_be_written_beside_it(start_cluster, statement, rows_after):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE TABLE entries (id int PRIMARY KEY, is_old boolean)")
    cluster.sql("INSERT INTO entries SELECT 2 * n, true FROM generate_series(1, %s) n", [OLD_ROWS])

    with cluster.connect() as bulk, cluster.connect() as other:
        bulk.execute("BEGIN")
        bulk.execute(statement)

        other.execute("SET lock_timeout = '200ms'")
        other.execute("INSERT INTO entries VALUES (1001, false)")
        assert other.execute("SELECT id FROM entries WHERE id < 5000 FOR UPDATE SKIP LOCKED").fetchall() == [(1001,)]
        with pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute("UPDATE entries SET is_old = false WHERE id = %s", [OLD_ROWS])
        assert cluster.metrics(cluster.primary()["name"])["spillway_spilled_lock_waits_total"] > 0
        bulk.execute("COMMIT")

    assert cluster.sql("SELECT count(*) FROM entries") == [(rows_after,)]
