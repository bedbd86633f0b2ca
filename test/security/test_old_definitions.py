"""A right never counts for a definition that was replaced before it came (SR5 in src/sql/state/session_rights.h)."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from harness.waiting import eventually

OBJECTS = """
CREATE TABLE card (id int, pan text) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF card FOR VALUES IN (1);
INSERT INTO card VALUES (1, 'secret'); CREATE VIEW cards AS SELECT * FROM card; CREATE VIEW shown AS SELECT * FROM cards;
CREATE FUNCTION pan() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT pan FROM card'; GRANT SELECT ON cards TO readers"""
MASK = "CREATE OR REPLACE VIEW cards AS SELECT id, '****'::text pan FROM card"
CHANGES = [(f"{MASK}; GRANT SELECT ON cards TO x", "cards"),
           (f"{MASK}; GRANT SELECT ON shown TO x", "shown"),
           ("ALTER TABLE card DROP pan CASCADE; GRANT SELECT ON card TO x", "card"),
           ("ALTER TABLE card DETACH PARTITION one; GRANT SELECT ON card TO x", "card"),
           ("ALTER FUNCTION pan SECURITY INVOKER; GRANT EXECUTE ON FUNCTION pan TO x", "pan()"),
           (f"{MASK}; GRANT readers TO x", "cards")]
SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class"
WHO = "CREATE OR REPLACE FUNCTION who() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN RETURN {}; END $$"


def test_an_old_snapshot_on_a_standby_gains_nothing_by_new_rights(start_cluster):
    cluster = start_cluster(standbys=1)
    cluster.sql("CREATE ROLE x LOGIN PASSWORD 'x'; CREATE ROLE readers")
    with cluster.connect() as admin, psycopg.connect(cluster.status()["read_dsn"], user="x", password="x", autocommit=True) as reader:
        def begin_in(schema):
            admin.execute(f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO x; SET search_path = {schema}; {OBJECTS}")
            reader.execute(f"SET search_path = {schema}")
            reader.execute(SNAPSHOT)

        for number, (change, relation) in enumerate(CHANGES):
            begin_in(f"case_{number}")
            admin.execute(change)
            with pytest.raises(errors.SerializationFailure):
                reader.execute(f"SELECT * FROM {relation}")
            reader.execute("ROLLBACK")

        begin_in("harmless")
        admin.execute("ALTER TABLE card ADD note text; CREATE INDEX ON card (pan); GRANT SELECT ON shown TO x")
        assert reader.execute("SELECT * FROM shown").fetchall() == [(1, "secret")]


def test_a_replaced_body_does_not_run_as_the_new_owner(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE ROLE x LOGIN PASSWORD 'x'; GRANT CREATE ON SCHEMA public TO x")
    with ThreadPoolExecutor(1) as thread, cluster.connect(user="x", password="x") as x, cluster.connect() as admin:
        x.execute(WHO.format("current_user"))
        admin.execute("SELECT pg_advisory_lock(1)")
        call = thread.submit(x.execute, "SELECT pg_advisory_lock(1), who()")
        eventually(lambda: admin.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
        admin.execute(WHO.format("'reviewed'") + "; ALTER FUNCTION who OWNER TO current_user")
        admin.execute("SELECT pg_advisory_unlock(1)")
        assert call.result().fetchone()[1] == "reviewed"


@pytest.mark.parametrize("change", ["VIEW cards AS SELECT '****'::text pan",
                                    "FUNCTION mask(t text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN '****'; END $$"])
def test_a_standby_uses_no_old_definition_behind_a_definer(start_cluster, change):
    cluster = start_cluster(standbys=1)
    cluster.sql("""CREATE ROLE x LOGIN PASSWORD 'x'; CREATE TABLE card (pan text); INSERT INTO card VALUES ('secret');
        CREATE VIEW cards AS SELECT pan FROM card; CREATE FUNCTION mask(t text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN t; END';
        CREATE FUNCTION pan() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT mask(pan) FROM cards';
        REVOKE ALL ON FUNCTION pan FROM PUBLIC""")
    with psycopg.connect(cluster.status()["read_dsn"], user="x", password="x", autocommit=True) as reader:
        reader.execute(SNAPSHOT)
        cluster.sql(f"CREATE OR REPLACE {change}; GRANT EXECUTE ON FUNCTION pan TO x")
        with pytest.raises(errors.SerializationFailure):
            reader.execute("SELECT pan()")
        reader.execute("ROLLBACK")
        assert reader.execute("SELECT pan()").fetchone() == ("****",)
