"""The users of 0.3.0 can do what they could, and no more (src/sql/catalog/role_upgrade.h).

To write the fixture, run `python3 -m old_data.test_old_roles` in test/, with SPILLWAY set to the program of that version."""
import subprocess
import tarfile
import tempfile

import psycopg
import pytest
from psycopg import errors

from harness import Cluster

from .fixture import HERE

FIXTURE = HERE / "roles" / "0.3.0.tar.xz"
SCRIPT = """
    CREATE USER reader PASSWORD 'x'; CREATE USER writer PASSWORD 'x' IN ROLE pg_write_all_data;
    CREATE ROLE writers IN ROLE pg_write_all_data; CREATE ROLE blind LOGIN PASSWORD 'x' IN ROLE writers;
    CREATE ROLE indirect LOGIN PASSWORD 'x' IN ROLE writers, pg_read_all_data;
    CREATE TABLE ledger (id serial PRIMARY KEY, who text); CREATE USER granted PASSWORD 'x'; GRANT INSERT ON ledger TO granted;
    CREATE ROLE tenant LOGIN PASSWORD 'x'; CREATE SCHEMA tenant AUTHORIZATION tenant;
    SET ROLE tenant; CREATE TABLE tenant.own (n int);
    SET ROLE writer; CREATE TABLE made (n int); CREATE MATERIALIZED VIEW planted AS SELECT rolpassword FROM pg_authid WITH NO DATA"""
USERS = {"reader", "writer", "blind", "indirect", "granted", "tenant"}
WHO_MAY = {
    "TABLE ledger": {"reader", "writer", "indirect"},
    "INSERT INTO ledger VALUES (0)": {"writer", "blind", "indirect", "granted"},
    "INSERT INTO ledger DEFAULT VALUES; TRUNCATE ledger, tenant.own": {"writer", "blind", "indirect"},
    "CREATE TABLE public.a (id int REFERENCES ledger); CREATE TABLE tenant.b ()": {"writer", "blind", "indirect"},
    "ALTER TABLE ledger ADD n int; ALTER SEQUENCE ledger_id_seq RESTART; DROP TABLE made": {"writer", "indirect"},
    "DROP TABLE tenant.own": {"tenant"},
    "SET ROLE spillway": set(), "TABLE pg_authid": set(), "REFRESH MATERIALIZED VIEW planted": set(),
}


@pytest.fixture
def upgraded(tmp_path):
    with tarfile.open(FIXTURE) as fixture:
        fixture.extractall(tmp_path)
    cluster = Cluster(memory_nodes=0)
    cluster.run("restore", *cluster.flags(), "--from", tmp_path / "backup")
    with cluster:
        yield cluster


def may(cluster, user, statement):
    with cluster.connect(user=user, password="x") as session:
        try:
            session.execute(f"BEGIN; {statement}; ROLLBACK")
        except errors.InsufficientPrivilege:
            return False
    return True


def test_each_user_keeps_its_rights_and_a_later_one_gets_none_of_them(upgraded):
    assert may(upgraded, "writer", "DROP TABLE ledger")
    upgraded.sql("CREATE USER later PASSWORD 'x' IN ROLE pg_read_all_data, pg_write_all_data")
    upgraded.run("switchover")
    assert {statement: {user for user in USERS if may(upgraded, user, statement)} for statement in WHO_MAY} == WHO_MAY
    assert not may(upgraded, "later", "TRUNCATE ledger")


def test_revoking_the_right_to_write_takes_the_tables_too(upgraded):
    upgraded.sql("REVOKE pg_write_all_data FROM writer")
    assert not may(upgraded, "writer", "DELETE FROM ledger") and not may(upgraded, "writer", "DROP TABLE ledger")


def test_owning_the_administrators_tables_is_no_way_to_its_rights(upgraded):
    with upgraded.connect(user="writer", password="x") as writer:
        writer.execute("""CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN SET search_path = elsewhere; NEW.who := current_user; RETURN NEW; END $$;
            CREATE TRIGGER sign BEFORE INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION sign()""")
    with psycopg.connect(upgraded.dsn, options="-c search_path=public") as administrator:
        assert administrator.execute("INSERT INTO ledger DEFAULT VALUES RETURNING who").fetchone() == ("writer",)
        assert administrator.execute("SHOW search_path").fetchone() == ("public",)


if __name__ == "__main__":
    with Cluster(memory_nodes=0, standbys=0) as source, tempfile.TemporaryDirectory() as scratch:
        source.sql(SCRIPT)
        source.run("backup", "--to", f"{scratch}/backup")
        subprocess.run(["tar", "-cJf", FIXTURE, "-C", scratch, "backup"], check=True)
