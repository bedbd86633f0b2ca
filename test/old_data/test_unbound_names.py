"""Two tenants' schemas of 0.4.0 have the same names, so the upgrade binds none of them (src/sql/ddl/unbound_names.h).

To write the fixture, run `python3 -m old_data.test_unbound_names` in test/, with SPILLWAY set to the program of that version."""
import subprocess
import tarfile
import tempfile
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, eventually

from .fixture import HERE

FIXTURE = HERE / "expressions" / "tenants.tar.xz"
TENANT = """CREATE SCHEMA {0}; SET search_path = {0}; CREATE SEQUENCE numbers START {1};
    CREATE TABLE invoice (number bigint DEFAULT public.draw('numbers')); INSERT INTO invoice DEFAULT VALUES;
    CREATE VIEW own AS SELECT public.id_of('invoice') AS id"""


@pytest.mark.slow
def test_their_dump_restores_and_means_the_same(tmp_path):
    with tarfile.open(FIXTURE) as fixture:
        fixture.extractall(tmp_path)
    cluster = Cluster(memory_nodes=0, standbys=0)
    cluster.run("restore", *cluster.flags(), "--from", tmp_path / "backup")
    with cluster:
        eventually(lambda: "looks 'numbers' up" in cluster.run("status", check=False).stdout)
        script = subprocess.run(["pg_dump", cluster.dsn], capture_output=True, text=True, check=True).stdout
        cluster.sql("CREATE DATABASE restored")
        subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", f"{cluster.dsn} dbname=restored"], input=script, text=True, check=True)
        for tenant, first in ("a", 100), ("b", 200):
            with psycopg.connect(cluster.dsn, dbname="restored", options=f"-c search_path={tenant}") as restored:
                assert first < restored.execute("INSERT INTO invoice DEFAULT VALUES RETURNING number").fetchone()[0] < first + 100
                assert restored.execute("SELECT id = 'invoice'::regclass::oid FROM own").fetchone() == (True,)


if __name__ == "__main__":
    with Cluster(memory_nodes=0, standbys=0) as old, tempfile.TemporaryDirectory() as folder:
        old.sql("""CREATE FUNCTION draw(s regclass) RETURNS bigint LANGUAGE sql AS 'SELECT nextval(s)';
                   CREATE FUNCTION id_of(t regclass) RETURNS oid LANGUAGE sql AS 'SELECT t::oid'""")
        old.sql(TENANT.format("a", 100))
        old.sql(TENANT.format("b", 200))
        old.run("backup", "--to", Path(folder) / "backup")
        with tarfile.open(FIXTURE, "w:xz") as fixture:
            fixture.add(Path(folder) / "backup", "backup")
