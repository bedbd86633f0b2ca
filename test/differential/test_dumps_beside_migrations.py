"""A dump that a migration overlaps shows the database of one moment, or pg_dump fails (Q4, I12)."""
import re
import subprocess
import uuid

import psycopg
import pytest

from harness import eventually

from .test_stored_rows_and_dumps import restore_own_dump

BEFORE = """
CREATE TYPE state AS ENUM ('open', 'paid'); CREATE TYPE address AS (street text, town text);
CREATE TABLE payment (id serial PRIMARY KEY, reference text CHECK (reference <> ''), cents int DEFAULT 1, iban text,
                      state state, payer address);
INSERT INTO payment VALUES (1, 'a', 150, 'DE01', 'open', '(a,b)'), (2, 'a', 250, 'DE02', 'paid', NULL), (3, NULL, -5, 'DE03', NULL, NULL);
CREATE INDEX by_iban ON payment (iban); CREATE VIEW large AS SELECT id FROM payment WHERE id > 1;
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE draft AS SELECT 1 AS id; CREATE TABLE sent AS SELECT 2 AS id"""
WAITING = "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'"
# These keep what the dump reads, so it must succeed.
HARMLESS = {
    "a column is added and filled": "ALTER TABLE payment ADD fee int NOT NULL DEFAULT 0; UPDATE payment SET fee = cents / 10",
    "rows are mended for NOT NULL": "UPDATE payment SET reference = 'x'; ALTER TABLE payment ALTER reference SET NOT NULL",
    "rows are mended for a unique key": "DELETE FROM payment WHERE id = 2; ALTER TABLE payment ADD UNIQUE (reference)",
    "rows are mended for a check": "UPDATE payment SET cents = 1; ALTER TABLE payment ADD CHECK (cents > 0), ALTER cents SET DEFAULT 2",
    "rules go": "DROP INDEX by_iban; ALTER TABLE payment DROP CONSTRAINT payment_reference_check; DROP VIEW large; DROP FUNCTION fee",
    "definitions are replaced": """ALTER TABLE payment ADD fee int; CREATE OR REPLACE VIEW large AS SELECT id, fee FROM payment;
                                   CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT max(fee) FROM public.payment'""",
    "objects come": "CREATE TABLE refund (id int); CREATE PUBLICATION books FOR TABLE refund; ALTER TYPE state ADD VALUE 'void'",
}
OTHERS = {
    "a column is replaced": "ALTER TABLE payment ADD euros numeric; UPDATE payment SET euros = cents; ALTER TABLE payment DROP cents",
    "a column is replaced under its name": """ALTER TABLE payment ADD wide bigint; UPDATE payment SET wide = cents;
                                              ALTER TABLE payment DROP cents; ALTER TABLE payment RENAME wide TO cents""",
    "a column moves to a new table": "CREATE TABLE payer AS SELECT id, iban FROM payment; ALTER TABLE payment DROP iban",
    "columns swap their names": """ALTER TABLE payment RENAME iban TO x; ALTER TABLE payment RENAME reference TO iban;
                                   ALTER TABLE payment RENAME x TO reference""",
    "tables swap their names": "ALTER TABLE draft RENAME TO x; ALTER TABLE sent RENAME TO draft; ALTER TABLE x RENAME TO sent",
    "a label is renamed": "ALTER TYPE state RENAME VALUE 'open' TO 'due'",
    "a type changes": "ALTER TABLE payment ALTER cents TYPE numeric USING cents / 100.0",
}


def start_dump(dsn, *flags):
    return subprocess.Popen(["pg_dump", *flags, dsn], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def finish(dump):
    output, complaint = dump.communicate(timeout=120)
    return re.sub(r"(?m)^\\(un)?restrict .*", "", output), complaint  # Its key is random.


def assert_is_of_one_moment(dump, expected, migration):
    output, complaint = finish(dump)
    assert (dump.returncode, output) == (0, expected) or (dump.returncode != 0 and migration in OTHERS), complaint


@pytest.fixture
def books(spillway_dsn):
    name = f"books_{uuid.uuid4().hex}"
    with psycopg.connect(spillway_dsn, autocommit=True) as connection:
        connection.execute(f"CREATE DATABASE {name}")
        yield f"{spillway_dsn} dbname={name}"
        connection.execute(f"DROP DATABASE {name} WITH (FORCE)")


@pytest.fixture
def dump_from_before(books):
    with psycopg.connect(books, autocommit=True) as connection:
        connection.execute(BEFORE)
    return finish(start_dump(books))[0]


@pytest.mark.parametrize("migration", HARMLESS | OTHERS)
def test_a_dump_that_waits_for_a_migration(books, dump_from_before, migration):
    with psycopg.connect(books) as migrator, psycopg.connect(books, autocommit=True) as watcher:
        migrator.execute(f"{(HARMLESS | OTHERS)[migration]}; LOCK payment")
        dump = start_dump(books)
        eventually(lambda: watcher.execute(WAITING).rowcount)
        migrator.commit()
    assert_is_of_one_moment(dump, dump_from_before, migration)


@pytest.mark.parametrize("migration", HARMLESS | OTHERS)
def test_a_dump_of_an_exported_snapshot_from_before_a_migration(books, dump_from_before, migration):
    with psycopg.connect(books, autocommit=True) as migrator, psycopg.connect(books, autocommit=True) as exporter:
        exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
        for statement in (HARMLESS | OTHERS)[migration].split(";"):
            migrator.execute(statement)
        [(snapshot,)] = exporter.execute("SELECT pg_export_snapshot()")
        assert_is_of_one_moment(start_dump(books, f"--snapshot={snapshot}"), dump_from_before, migration)


def test_a_dump_of_a_slots_snapshot_from_before_a_migration(books, dump_from_before):
    migration = "a column is added and filled"
    with psycopg.connect(books, autocommit=True, replication="database") as consumer:
        snapshot = consumer.execute("CREATE_REPLICATION_SLOT first_copy TEMPORARY LOGICAL pgoutput").fetchone()[2]
        with psycopg.connect(books) as migrator:
            migrator.execute(HARMLESS[migration])
        assert_is_of_one_moment(start_dump(books, f"--snapshot={snapshot}"), dump_from_before, migration)


def test_partitions_by_a_boolean_are_dumped(twins, spillway_dsn):
    bounds = "SELECT relname, pg_get_expr(relpartbound, oid), pg_get_partition_constraintdef(oid) FROM pg_class WHERE relispartition"
    assert not twins.check("""CREATE TABLE t (paid bool) PARTITION BY LIST (paid); CREATE TABLE r (paid bool) PARTITION BY RANGE (paid);
        CREATE TABLE t1 PARTITION OF t FOR VALUES IN (true); CREATE TABLE t2 PARTITION OF t FOR VALUES IN ('no', NULL);
        CREATE TABLE r1 PARTITION OF r FOR VALUES FROM (false) TO (true); INSERT INTO t VALUES (true), (false)""").sqlstate
    twins.check(bounds)
    restore_own_dump(spillway_dsn)
    twins.check(bounds)
    twins.check("TABLE t1")
