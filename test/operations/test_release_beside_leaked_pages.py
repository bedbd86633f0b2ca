"""A leaf that its parent has lost outlives DROP TABLE, and still names its root. The next table gets that root, and a release there
must not take the leaf for its own (I10, D1). An earlier version's release-page left such leaves, and the advice was to drop the table."""
import subprocess

import pytest

from harness import SPILLWAY, eventually


def spoil(cluster, text, kind):
    return subprocess.run([SPILLWAY.parent / "append_bad_redo", cluster.directory, text, kind],
                          check=True, capture_output=True, text=True).stdout.split()[-1]


def fill(cluster, table, letter, width):
    cluster.sql(f"""INSERT INTO {table} SELECT id, CASE id WHEN 500 THEN 'a row of {table}' ELSE repeat('{letter}', {width}) END
                    FROM generate_series(1, 1000) id""")


@pytest.mark.parametrize("leaks, width", [(False, 100), (True, 100), (True, 120)], ids=["control", "same-keys", "other-keys"])
def test_a_released_parent_takes_no_leaf_of_a_dropped_table(start_cluster, leaks, width):
    cluster = start_cluster()
    tables = ["old", "one", "two", "three"]  # The small ones keep low pages for the new table's leaves.
    for table in tables:
        cluster.sql(f"CREATE TABLE {table} (id int PRIMARY KEY, memo text)")
    fill(cluster, "old", "x", 100)
    if leaks:
        spoil(cluster, "a row of old", "released orphan")
    cluster.sql("DROP TABLE " + ", ".join(tables))
    eventually(lambda: cluster.metrics(cluster.primary()["name"])["spillway_trees_to_free"] == 0)

    cluster.sql("CREATE TABLE new (id int PRIMARY KEY, memo text)")
    fill(cluster, "new", "y", width)
    rows = cluster.sql("SELECT * FROM new ORDER BY id")
    release = cluster.run("release-page", "--page", spoil(cluster, "a row of new", "parent format"), check=False)

    assert cluster.sql("SELECT * FROM new ORDER BY id") == rows
    with cluster.connect() as connection:
        assert [connection.execute("SELECT * FROM new WHERE id = %s", [id]).fetchone() for id, _ in rows] == rows
    assert release.returncode == 0
