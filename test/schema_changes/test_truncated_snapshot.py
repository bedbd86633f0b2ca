"""What a transaction with one snapshot gets from a table that another has replaced since (I4 in docs/promises.md)."""
import psycopg
import pytest

from harness.marks import known_bug


@known_bug("truncated snapshot", case="truncated")
@pytest.mark.parametrize("change", [
    pytest.param("DROP TABLE account; CREATE TABLE account (id int PRIMARY KEY, balance int)", id="created"),
    pytest.param("ALTER TABLE account ALTER balance TYPE int USING balance + 1", id="rewritten"),
    pytest.param("TRUNCATE account", id="truncated"),
])
def test_reading_a_table_that_was_replaced_since_the_snapshot_is_a_conflict(cluster, change):
    cluster.sql("DROP TABLE IF EXISTS account, other; CREATE TABLE other (id int)")
    cluster.sql("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100)")
    with cluster.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("SELECT * FROM other")
        cluster.sql(change)
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("SELECT * FROM account")
