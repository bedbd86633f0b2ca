"""A partition's own state of its table's trigger outlives the primary, and is dumped."""
import subprocess


def test_a_partition_keeps_firing_a_trigger_that_only_its_table_has_disabled(cluster):
    cluster.sql("CREATE TABLE entry (id int) PARTITION BY LIST (id); CREATE TABLE early PARTITION OF entry FOR VALUES IN (1)")
    cluster.sql("CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
    cluster.sql("CREATE TRIGGER guard BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION skip()")
    cluster.sql("ALTER TABLE ONLY entry DISABLE TRIGGER guard; CREATE TABLE late PARTITION OF entry FOR VALUES IN (2)")
    cluster.run("switchover")
    dump = subprocess.check_output(["pg_dump", cluster.dsn], text=True)
    cluster.sql("CREATE DATABASE copy")
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", f"{cluster.dsn} dbname=copy"], input=dump, text=True, check=True)
    for name in "spillway", "copy":
        with cluster.connect(dbname=name) as connection:
            assert connection.execute("INSERT INTO entry VALUES (1), (2) RETURNING id").fetchall() == [(2,)]
