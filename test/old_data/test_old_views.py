"""The views of 0.3.0 keep their answers, although their text would mean something else in a new view.

To write the fixture, run `python3 -m old_data.test_old_views` in test/, with SPILLWAY set to the program of that version."""
import subprocess
import tarfile
import tempfile

from harness import Cluster, eventually

from .fixture import HERE

FIXTURE = HERE / "views" / "0.3.0.tar.xz"
SCRIPT = """
    CREATE TABLE t (n int, s text); INSERT INTO t VALUES (1, 'a'); CREATE TABLE single (n int); INSERT INTO single VALUES (7);
    CREATE FUNCTION singles() RETURNS SETOF single LANGUAGE sql AS 'TABLE single';
    CREATE DOMAIN tenths AS numeric(5, 1) CHECK (VALUE > 0); CREATE TABLE fee (rate tenths); INSERT INTO fee VALUES (0.1), (2), (5);
    CREATE FUNCTION third(anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 3';
    CREATE INDEX thirds ON fee (third(rate));
    CREATE TABLE renamed (old int); INSERT INTO renamed VALUES (3);
    CREATE FUNCTION renameds() RETURNS SETOF renamed LANGUAGE sql AS 'TABLE renamed'"""
ANSWERS = {
    "SELECT x.b, x.a::text FROM t, LATERAL (VALUES (t.*, 5)) x(a, b)": [(5, "(1,a)")],
    "SELECT to_json(column1)::text FROM t, LATERAL (VALUES(t . *)) x": [('{"n":1,"s":"a"}',)],
    "SELECT f, f + 1 AS next, n FROM singles() f": [(7, 8, 7)],
    "SELECT f::text, j FROM (SELECT f, to_json(f)::text AS j FROM singles() f) s": [("7", "7")],
    "SELECT n FROM t WHERE ROW(t.*) IN (SELECT x FROM t x)": [(1,)],
    "SELECT x FROM renameds() x": [(3,)],
}
KINDS = {"v": "VIEW", "m": "MATERIALIZED VIEW"}


def check_answers(cluster):
    for number, rows in enumerate(ANSWERS.values()):
        cluster.sql(f"REFRESH MATERIALIZED VIEW m{number}")
        for prefix in KINDS:
            [(printed,)] = cluster.sql(f"SELECT pg_get_viewdef('{prefix}{number}')")
            assert cluster.sql(f"TABLE {prefix}{number}") == cluster.sql(printed) == rows, printed


def test_old_views_and_their_printed_queries_keep_their_answers(tmp_path):
    with tarfile.open(FIXTURE) as fixture:
        fixture.extractall(tmp_path)
    cluster = Cluster(memory_nodes=0)
    cluster.run("restore", *cluster.flags(), "--from", tmp_path / "backup")
    with cluster:
        check_answers(cluster)
        eventually(lambda: cluster.sql("SELECT indisvalid FROM pg_index WHERE indexrelid = 'thirds'::regclass") == [(True,)])
        cluster.sql("INSERT INTO fee VALUES (6); DELETE FROM fee WHERE rate = 0.1")
        assert cluster.sql("DELETE FROM fee WHERE third(rate) = 1.7 RETURNING rate") == [(5,)]
        cluster.sql("COMMENT ON VIEW v0 IS 'stored again'; CREATE VIEW new AS SELECT x.* FROM t, LATERAL (VALUES (t.*, 5)) x")
        cluster.run("switchover")
        check_answers(cluster)
        assert cluster.sql("TABLE new") == [(1, "a", 5)]


if __name__ == "__main__":
    with Cluster(memory_nodes=0, standbys=0) as source, tempfile.TemporaryDirectory() as scratch:
        source.sql(SCRIPT)
        for place, query in enumerate(ANSWERS):
            for letter, kind in KINDS.items():
                source.sql(f"CREATE {kind} {letter}{place} AS {query}")
        source.sql("ALTER TABLE renamed RENAME old TO later")
        check_answers(source)
        source.run("backup", "--to", f"{scratch}/backup")
        subprocess.run(["tar", "-cJf", FIXTURE, "-C", scratch, "backup"], check=True)
