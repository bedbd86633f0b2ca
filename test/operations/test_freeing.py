"""The disk space of a dropped table goes back to the file system."""
from pathlib import Path

from harness import eventually, load_cold_table


def disk_bytes(node):
    return sum(file.stat().st_blocks * 512 for file in Path(node["data_dir"], "pages").iterdir())


def test_dropping_a_table_shrinks_the_files_of_every_store(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1)")
    load_cold_table(cluster, 60_000)
    stores = cluster.nodes("storage")
    eventually(lambda: all(disk_bytes(store) > 60_000_000 for store in stores))

    cluster.sql("DROP TABLE cold")

    eventually(lambda: all(disk_bytes(store) < 12_000_000 for store in stores), timeout_s=120)
    assert cluster.sql("SELECT id FROM kept") == [(1,)]
    cluster.run("verify")
