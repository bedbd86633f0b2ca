"""The disk space of a dropped table goes back to the file system."""
from pathlib import Path

from harness import eventually, load_cold_table


def disk_bytes(node):
    return sum(file.stat().st_blocks * 512 for file in Path(node["data_dir"], "pages").iterdir())


def test_dropping_a_table_shrinks_the_files_of_every_store(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1)")
    load_cold_table(cluster, 60_000, is_random=True)
    stores = cluster.nodes("storage")
    eventually(lambda: all(disk_bytes(store) > 60_000_000 for store in stores))

    cluster.sql("DROP TABLE cold")

    eventually(lambda: all(disk_bytes(store) < 12_000_000 for store in stores), timeout_s=120)
    assert cluster.sql("SELECT id FROM kept") == [(1,)]
    cluster.run("verify")


def test_dropping_a_partition_frees_memory_nodes_stores_and_later_backups(start_cluster, tmp_path):
    def backup_bytes(name):
        cluster.run("backup", "--to", tmp_path / name)
        return sum(file.stat().st_size for file in [tmp_path / name, *(tmp_path / name).rglob("*")] if file.is_file())

    def remote_bytes():
        return sum(node["held_bytes"] for node in cluster.nodes("memory"))

    cluster = start_cluster()
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, filler text) PARTITION BY RANGE (id); "
                "CREATE TABLE old PARTITION OF entry FOR VALUES FROM (0) TO (40000); CREATE TABLE new PARTITION OF entry DEFAULT")
    cluster.sql("INSERT INTO entry SELECT n, (SELECT string_agg(md5(n || '.' || k), '') FROM generate_series(1, 32) k) "
                "FROM generate_series(1, 40000) n")
    stores = cluster.nodes("storage")
    eventually(lambda: all(disk_bytes(store) > 40_000_000 for store in stores) and remote_bytes() > 20_000_000)
    before = backup_bytes("before")

    cluster.sql("DROP TABLE old")

    eventually(lambda: all(disk_bytes(store) < 12_000_000 for store in stores) and remote_bytes() < 2_000_000, timeout_s=120)
    assert backup_bytes("after") < before / 10
    assert cluster.sql("SELECT id FROM entry") == [(40000,)]
    cluster.run("verify")
