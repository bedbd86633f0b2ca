"""Indexes that 0.3.0 has spoiled (src/sql/catalog/index_withdrawal.h).

To write the fixture, run `python3 -m old_data.test_spoiled_indexes` in test/, with SPILLWAY set to the program of that version."""
import tarfile
import tempfile

import psycopg
import pytest

from harness import Cluster, eventually

from .fixture import HERE

FIXTURE = HERE / "expressions" / "spoiled.tar.xz"
STORY = """
    CREATE TABLE plain (id int PRIMARY KEY, code int UNIQUE, note text);
    CREATE TABLE parted (id int PRIMARY KEY, code int, note text) PARTITION BY RANGE (id); CREATE INDEX ON parted (code);
    CREATE TABLE part PARTITION OF parted FOR VALUES FROM (0) TO (100);
    CREATE TABLE shift (at time); CREATE INDEX ON shift (extract(day FROM at));""" + "".join(f"""
    INSERT INTO {table} SELECT i, i FROM generate_series(1, 50) i;
    CREATE FUNCTION move_{table}(int) RETURNS int LANGUAGE sql AS 'UPDATE {table} SET code = code + 100 WHERE id = $1 RETURNING code';
    CREATE FUNCTION on_{table}() RETURNS trigger LANGUAGE plpgsql
        AS 'DECLARE c CURSOR FOR SELECT move_{table}(OLD.id); BEGIN FOR r IN c LOOP END LOOP; RETURN NEW; END';
    CREATE TRIGGER moves BEFORE UPDATE OF note ON {table} FOR EACH ROW EXECUTE FUNCTION on_{table}();""" for table in ("plain", "parted"))


@pytest.fixture(scope="module", name="upgraded")
def upgraded_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("spoiled")
    with tarfile.open(FIXTURE) as fixture:
        fixture.extractall(directory)
    cluster = Cluster(memory_nodes=0, standbys=0)
    cluster.run("restore", *cluster.flags(), "--from", directory / "backup")
    with cluster:
        eventually(lambda: cluster.status()["health"] == "healthy")
        yield cluster


@pytest.mark.parametrize("table", ["plain", "parted"])
def test_an_index_that_a_trigger_has_spoiled_is_mended(upgraded, table):
    with upgraded.connect() as session:
        assert session.execute(f"SELECT id FROM {table} WHERE code = 1").fetchall() == [(1,)]


def test_an_index_whose_key_cannot_be_computed_refuses_rows_as_in_postgresql_until_it_is_dropped(upgraded):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        upgraded.sql("INSERT INTO shift VALUES ('11:00')")
    [(index,)] = upgraded.sql("SELECT indexname FROM pg_indexes WHERE tablename = 'shift'")
    upgraded.sql(f"DROP INDEX {index}; INSERT INTO shift VALUES ('11:00')")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, Cluster(memory_nodes=0, standbys=0) as old, tarfile.open(FIXTURE, "w:xz") as packed:
        old.sql(STORY)
        old.sql("UPDATE plain SET note = 'closed' WHERE id = 1; UPDATE parted SET note = 'closed' WHERE id = 1")
        old.run("backup", "--to", f"{scratch}/backup")
        packed.add(f"{scratch}/backup", "backup")
