"""Transactions of any size spill (M3), and so must the pending checks and actions of their foreign keys."""
from harness.marks import known_bug


@known_bug("pending work of foreign keys")
def test_a_large_load_may_bring_the_children_first(start_cluster):
    cluster = start_cluster(local_cache="128MiB", remote_memory="512MiB", log_limit="1GiB", standbys=0)
    cluster.sql("CREATE TABLE parent (id bigint PRIMARY KEY);"
                "CREATE TABLE child (id bigint PRIMARY KEY REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
    with cluster.connect() as connection, connection.transaction():
        for table in "child", "parent":
            for first in range(0, 1_500_000, 100_000):
                connection.execute(f"INSERT INTO {table} SELECT generate_series({first + 1}, {first + 100_000})")
    assert cluster.sql("SELECT count(*) FROM child") == [(1_500_000,)]
