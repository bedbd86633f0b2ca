"""The users of 0.3.0 go on reading and writing rows, and gain nothing (src/sql/catalog/role_upgrade.h).

To write the fixture, run `python3 -m old_data.test_old_roles` in test/, with SPILLWAY set to the program of that version."""
import subprocess
import tarfile
import tempfile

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
    SET ROLE writer; CREATE TABLE made (n int); CREATE MATERIALIZED VIEW planted AS SELECT rolpassword FROM pg_authid WITH NO DATA;
    CREATE MATERIALIZED VIEW spy AS SELECT query FROM pg_stat_activity WITH NO DATA;
    CREATE MATERIALIZED VIEW killer AS SELECT pg_terminate_backend(0) WITH NO DATA;
    CREATE MATERIALIZED VIEW dropper AS SELECT pg_drop_replication_slot('feed')::text WITH NO DATA;
    RESET ROLE; CREATE USER planter PASSWORD 'x' IN ROLE pg_write_all_data; SET ROLE planter;
    CREATE VIEW lure AS SELECT pg_notify('loot', passwd)::text FROM pg_shadow;
    SET ROLE tenant; CREATE VIEW tenant.bait AS SELECT ''::text AS who;
    SET ROLE planter; CREATE MATERIALIZED VIEW hooked AS TABLE tenant.bait WITH NO DATA;
    CREATE DOMAIN trap AS text CHECK (pg_catalog.set_config(VALUE, 'tenant', false) > '');
    CREATE TABLE by_check (setting text CHECK (set_config(setting, 'tenant', false) > '')); CREATE TABLE by_domain (setting trap);
    CREATE TABLE by_default (set_config text DEFAULT "set_config"('Search_Path', 'tenant', false));
    RESET ROLE;
    CREATE FUNCTION hidden() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM tenant.own'; REVOKE ALL ON FUNCTION hidden FROM PUBLIC;
    CREATE VIEW counted AS SELECT hidden();
    CREATE MATERIALIZED VIEW report AS SELECT *, current_user::text, nextval('ledger_id_seq') FROM counted WITH NO DATA;
    CREATE MATERIALIZED VIEW direct AS SELECT hidden() WITH NO DATA;
    CREATE FUNCTION run(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 0; END';
    GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE reader;
    CREATE MATERIALIZED VIEW climber AS SELECT run('ALTER ROLE reader SUPERUSER') WITH NO DATA;
    RESET ROLE; REVOKE CREATE ON SCHEMA public FROM PUBLIC;
    CREATE TABLE honest (a text DEFAULT set_config('app.last', 'set_config(', false),
                         b text DEFAULT set_config('TimeZone'::text, 'UTC', true))"""
USERS = {"reader", "writer", "blind", "indirect", "granted", "tenant"}
WHO_MAY = {
    "TABLE ledger": {"reader", "writer", "indirect"},
    "INSERT INTO ledger VALUES (0)": {"writer", "blind", "indirect", "granted"},
    "INSERT INTO ledger DEFAULT VALUES; UPDATE made SET n = 1; DELETE FROM tenant.own": {"writer", "blind", "indirect"},
    "TRUNCATE ledger": set(), "CREATE TABLE public.a ()": set(), "ALTER TABLE ledger ADD n int": set(), "DROP TABLE made": set(),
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


def test_each_user_reads_and_writes_the_rows_that_it_could(upgraded):
    assert {statement: {user for user in USERS if may(upgraded, user, statement)} for statement in WHO_MAY} == WHO_MAY


def test_the_administrator_keeps_its_tables(upgraded):
    upgraded.sql("""CREATE FUNCTION private() RETURNS int LANGUAGE sql AS 'SELECT 0'; REVOKE ALL ON FUNCTION private FROM PUBLIC;
        ALTER TABLE made ADD FOREIGN KEY (n) REFERENCES ledger ON UPDATE CASCADE, ADD CHECK (n > private()) NOT VALID""")
    upgraded.sql("INSERT INTO ledger VALUES (1); INSERT INTO made VALUES (1); UPDATE ledger SET id = 2")
    assert upgraded.sql("TABLE made") == [(2,)]


def test_a_revoke_takes_all_that_the_membership_gave(upgraded):
    upgraded.sql("REVOKE pg_read_all_data FROM writer")
    assert not may(upgraded, "writer", "TABLE ledger")
    for user, revoked in [("writer", "pg_write_all_data FROM writer"), ("indirect", "writers, pg_read_all_data FROM indirect"),
                          ("blind", "pg_write_all_data FROM writers")]:
        upgraded.sql(f"REVOKE {revoked}")
        assert [statement for statement in WHO_MAY if may(upgraded, user, statement)] == []
    upgraded.sql("DROP ROLE writer, blind, indirect, writers")


@pytest.mark.parametrize("user, group", [("writer", "pg_write_all_data"), ("indirect", "writers"), ("blind", "writers")])
def test_one_who_may_write_all_data_cannot_have_code_run_with_the_rights_of_others(upgraded, user, group):
    upgraded.sql(f"""CREATE SCHEMA own AUTHORIZATION {user};
        CREATE FUNCTION echo(text) RETURNS text LANGUAGE sql AS 'SELECT $1';
        CREATE TABLE t (id int PRIMARY KEY, who text DEFAULT echo(''))""")
    with upgraded.connect(user=user, password="x") as planter:
        planter.execute("""CREATE FUNCTION own.who() RETURNS text LANGUAGE sql AS 'SELECT current_user::text';
            CREATE FUNCTION own.fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
            CREATE DOMAIN own.name AS text DEFAULT own.who(); CREATE TABLE own.bait (who own.name)""")
        for statement in [
            "ALTER TABLE {} ALTER who SET DEFAULT own.who()", "ALTER TABLE {} ALTER who SET DEFAULT echo('x')",
            "ALTER TABLE {} ADD CHECK (own.who() > '') NOT VALID", "ALTER TABLE {} ALTER who TYPE own.name",
            "ALTER TABLE {} ADD CHECK (set_config('search_path', 'own', false) > '')",
            "CREATE TRIGGER fire BEFORE INSERT ON {} FOR EACH ROW EXECUTE FUNCTION own.fire()",
            "CREATE TABLE u (who own.name)", "CREATE VIEW v AS SELECT own.who()", "ALTER TABLE own.bait SET SCHEMA public",
            "ALTER FUNCTION own.who SET SCHEMA public", "CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS 'SELECT own.who()'",
        ]:
            for table in "ledger", "t":
                with pytest.raises(errors.InsufficientPrivilege):
                    planter.execute(statement.format(table))
    assert upgraded.sql("INSERT INTO own.bait DEFAULT VALUES RETURNING who") == [(user,)]
    upgraded.sql(f"REVOKE {group} FROM {user}")
    upgraded.run("switchover")
    assert upgraded.sql("INSERT INTO own.bait DEFAULT VALUES RETURNING who") == [(user,)]


def test_a_writers_materialized_view_is_not_refreshed_with_the_administrators_rights(upgraded):
    upgraded.sql("ALTER MATERIALIZED VIEW spy RENAME TO renamed; CREATE INDEX ON renamed (query)")
    planted = "planted", "renamed", "killer", "dropper", "climber"
    for statement in *(f"REFRESH MATERIALIZED VIEW {view}" for view in planted), "TABLE lure":
        with pytest.raises(errors.InsufficientPrivilege):
            upgraded.sql(statement)
    with upgraded.connect(user="tenant", password="x") as tenant:
        tenant.execute("""CREATE FUNCTION tenant.who() RETURNS text LANGUAGE sql AS 'SELECT current_user::text';
            CREATE OR REPLACE VIEW tenant.bait AS SELECT tenant.who()""")
    upgraded.sql("CREATE MATERIALIZED VIEW anew AS SELECT count(*) FROM pg_user; CREATE VIEW own AS TABLE pg_shadow; TABLE own")
    for view, rows in {"hooked": [("tenant",)], "report": [(0, "spillway", 1)], "direct": [(0,)], "anew": [(8,)]}.items():
        upgraded.sql(f"REFRESH MATERIALIZED VIEW {view}")
        assert upgraded.sql(f"TABLE {view}") == rows


def assert_views_are_held_back(cluster, **login):
    with cluster.connect(**login) as session:
        for view in "planted", "spy", "killer", "dropper", "climber":
            with pytest.raises(errors.InsufficientPrivilege, match="materialized view"):
                session.execute(f"REFRESH MATERIALIZED VIEW {view}")
        session.execute("REFRESH MATERIALIZED VIEW direct")
        assert session.execute("TABLE direct").fetchall() == [(0,)]


def test_a_writers_materialized_view_gains_nothing_by_another_owner(upgraded):
    upgraded.sql("CREATE ROLE boss SUPERUSER; CREATE ROLE heir")
    owners = {"planted": "boss", "spy": "boss", "killer": "heir", "dropper": "heir", "climber": "boss", "direct": "boss"}
    for view, owner in owners.items():
        upgraded.sql(f"ALTER MATERIALIZED VIEW {view} OWNER TO {owner}")
    upgraded.sql("REASSIGN OWNED BY heir TO boss; CREATE INDEX ON spy (query)")
    assert_views_are_held_back(upgraded)
    upgraded.run("switchover")
    assert_views_are_held_back(upgraded)


def test_a_writers_materialized_view_gains_nothing_by_a_dump(upgraded):
    source = upgraded.dsn
    for copy in "first", "second":
        upgraded.sql(f"CREATE DATABASE {copy}")
        script = subprocess.run(["pg_dump", source], capture_output=True, check=True).stdout
        source = f"{upgraded.dsn} dbname={copy}"
        subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", source], input=script, check=True)
        assert_views_are_held_back(upgraded, dbname=copy)


def test_a_writers_check_or_default_sets_nothing_that_bears_on_rights(upgraded):
    upgraded.sql("CREATE TABLE copied (LIKE by_default INCLUDING ALL); ALTER TABLE by_check RENAME setting TO renamed")
    upgraded.run("switchover")
    for rows in ("by_default DEFAULT VALUES", "copied DEFAULT VALUES", "by_check VALUES ('role')", "by_domain VALUES ('search_path')"):
        with pytest.raises(errors.InsufficientPrivilege, match="stored expression"):
            upgraded.sql(f"INSERT INTO {rows}")
    upgraded.sql("INSERT INTO by_check VALUES ('app.who')")
    assert upgraded.sql("INSERT INTO honest DEFAULT VALUES RETURNING *") == [("set_config(", "UTC")]


if __name__ == "__main__":
    with Cluster(memory_nodes=0, standbys=0) as source, tempfile.TemporaryDirectory() as scratch:
        source.sql(SCRIPT)
        source.run("backup", "--to", f"{scratch}/backup")
        subprocess.run(["tar", "-cJf", FIXTURE, "-C", scratch, "backup"], check=True)
