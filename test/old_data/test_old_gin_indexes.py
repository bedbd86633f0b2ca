"""The GIN indexes that 0.4.0 only recorded are built after the upgrade, and no search believes an empty one.

To write the fixture, run `python3 -m old_data.test_old_gin_indexes` in test/, with SPILLWAY set to the program of that version."""

import tarfile
import tempfile

from harness import Cluster, eventually

from .fixture import HERE

FIXTURE = HERE / "gin" / "0.4.0.tar.xz"
SCRIPT = """
    CREATE TABLE plain (id int PRIMARY KEY, doc jsonb); CREATE INDEX ON plain USING gin (doc);
    INSERT INTO plain SELECT n, jsonb_build_object('n', n % 10) FROM generate_series(1, 100) n;
    CREATE TABLE parted (LIKE plain INCLUDING ALL) PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF parted FOR VALUES FROM (0) TO (200); INSERT INTO parted TABLE plain;
    CREATE TABLE failing (id int PRIMARY KEY, doc jsonb) PARTITION BY RANGE (id);
    CREATE TABLE failing_early PARTITION OF failing FOR VALUES FROM (0) TO (200);
    CREATE INDEX ON failing USING gin (doc, (ARRAY[1 / (id - 50)])); INSERT INTO failing TABLE plain"""


def search(cluster, table, start="SELECT count(*)"):
    with cluster.connect() as session:
        session.execute("SET enable_seqscan = off")
        return session.execute(f"""{start} FROM {table} WHERE doc @> '{{"n": 3}}'""").fetchall()


def is_searched_by_index(cluster, table):
    plan = str(search(cluster, table, "EXPLAIN SELECT"))
    return "Index Cond" in plan and "Seq Scan" not in plan


def test_they_are_built_unless_a_row_fails(tmp_path):
    with tarfile.open(FIXTURE) as fixture:
        fixture.extractall(tmp_path)
    cluster = Cluster(memory_nodes=0)
    cluster.run("restore", *cluster.flags(), "--from", tmp_path / "backup")
    with cluster:
        for table in "plain", "parted", "failing":
            assert search(cluster, table) == [(10,)]
        logs = cluster.directory / "logs"
        eventually(lambda: any("check after the upgrade has ended" in log.read_text() for log in logs.glob("database*")))
        assert is_searched_by_index(cluster, "plain") and is_searched_by_index(cluster, "parted")
        assert not is_searched_by_index(cluster, "failing")

        cluster.sql("CREATE TABLE failing_late PARTITION OF failing DEFAULT")
        for table in "plain", "parted", "failing":
            cluster.sql(f"""INSERT INTO {table} VALUES (101, '{{"n": 3}}'); DELETE FROM {table} WHERE id IN (3, 50)""")
            assert search(cluster, table) == [(10,)]
        cluster.sql("UPDATE failing SET id = 300 WHERE id = 13")
        assert search(cluster, "failing") == [(10,)]
        cluster.run("verify-rows")

        cluster.sql("REINDEX TABLE failing")
        assert is_searched_by_index(cluster, "failing")
        assert search(cluster, "failing") == [(10,)]
        cluster.run("verify-rows")


def write_fixture():
    with Cluster(memory_nodes=0) as cluster, tempfile.TemporaryDirectory() as directory:
        cluster.sql(SCRIPT)
        cluster.run("backup", "--to", f"{directory}/backup")
        FIXTURE.parent.mkdir(exist_ok=True)
        with tarfile.open(FIXTURE, "w:xz") as fixture:
            fixture.add(f"{directory}/backup", "backup")


if __name__ == "__main__":
    write_fixture()
