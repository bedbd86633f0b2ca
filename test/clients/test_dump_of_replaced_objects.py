"""A dump that a migration overlaps shows the database of one moment, or pg_dump fails."""
import subprocess

import psycopg
import pytest

from harness import eventually

BEFORE = """
CREATE ROLE treasurer; CREATE ROLE till; CREATE ROLE guest;
CREATE SEQUENCE numbers START 1000;
CREATE TABLE payment (id int GENERATED ALWAYS AS IDENTITY, number bigint DEFAULT nextval('numbers'));
INSERT INTO payment DEFAULT VALUES; INSERT INTO payment DEFAULT VALUES;
CREATE FUNCTION pay_out(int) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user::text';
REVOKE ALL ON FUNCTION pay_out FROM PUBLIC; GRANT EXECUTE ON FUNCTION pay_out TO till; ALTER FUNCTION pay_out OWNER TO treasurer;
CREATE VIEW recent AS SELECT id FROM payment; GRANT SELECT ON recent TO till; ALTER VIEW recent OWNER TO treasurer"""
MIGRATIONS = {
    "function": """DROP FUNCTION pay_out; CREATE FUNCTION pay_out(bigint) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT ''''';
                   REVOKE ALL ON FUNCTION pay_out FROM PUBLIC; ALTER FUNCTION pay_out OWNER TO treasurer""",
    "sequence": "ALTER SEQUENCE numbers RENAME TO old_numbers; CREATE SEQUENCE numbers",
}
WAITING = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
STATE = """SELECT has_function_privilege('guest', oid, 'EXECUTE') AS anybody_may_pay_out, pg_get_userbyid(proowner) AS runs_as,
                  has_table_privilege('till', 'recent', 'SELECT') AS till_may_read,
                  nextval(pg_get_serial_sequence('payment', 'id')) AS next_id,
                  (SELECT max(nextval(relname::text)) FROM pg_class WHERE relname IN ('numbers', 'old_numbers')) AS next_number
           FROM pg_proc WHERE proname = 'pay_out'"""


def restored_state(dsn, migration):
    """None if pg_dump has failed."""
    with psycopg.connect(dsn, autocommit=True) as watcher, psycopg.connect(dsn) as migrator:
        watcher.execute(BEFORE)
        watcher.execute("CREATE DATABASE restored")
        migrator.execute(f"{migration}; LOCK payment")
        with subprocess.Popen(["pg_dump", dsn], stdout=subprocess.PIPE, text=True) as dump:
            eventually(lambda: watcher.execute(WAITING).rowcount)
            migrator.commit()
            script = dump.communicate(timeout=120)[0]
    if dump.returncode != 0:
        return None
    subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", f"{dsn} dbname=restored"], input=script, text=True, check=True)
    with psycopg.connect(dsn, dbname="restored") as restored:
        return restored.execute(STATE).fetchone()


@pytest.mark.parametrize("migration", MIGRATIONS)
def test_a_dump_keeps_the_rights_and_counters_of_what_a_migration_replaces(start_cluster, migration):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    expected = None if migration == "sequence" else (False, "treasurer", True, 3, 1002)
    assert restored_state(cluster.dsn, MIGRATIONS[migration]) == expected
