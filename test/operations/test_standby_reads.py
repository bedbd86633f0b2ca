"""Standbys serve reads on a port of their own, and never stale ones (N3, Z5)."""
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from psycopg import errors

from harness.waiting import eventually


def standby_of(cluster):
    return cluster.nodes("standby")[0]


def reader(cluster, **options):
    port = standby_of(cluster)["read_address"].rsplit(":", 1)[1]
    return psycopg.connect(cluster.dsn, host="127.0.0.1", port=port, target_session_attrs="standby", autocommit=True, **options)


def first_reader(cluster):
    return eventually(lambda: reader(cluster), tolerate=(psycopg.OperationalError, IndexError))


def one(connection, query, parameters=None):
    return connection.execute(query, parameters).fetchone()[0]


def fill(connection, table, rows):
    connection.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, balance bigint, filler text)")
    connection.execute(f"INSERT INTO {table} SELECT id, 1, repeat('x', 200) FROM generate_series(1, {rows}) id")


def recovery_by_read_dsn(cluster):
    command = ["psql", cluster.status()["read_dsn"], "-Atc", "SELECT pg_is_in_recovery()"]
    return subprocess.run(command, capture_output=True, text=True).stdout.strip()


def test_a_read_sees_the_commit_that_was_just_acknowledged(cluster):
    with cluster.connect() as primary, first_reader(cluster) as standby:
        fill(primary, "latest", 1)
        standby.execute("BEGIN")
        for balance in range(300):
            primary.execute("UPDATE latest SET balance = %s", [balance])
            assert one(standby, "SELECT balance FROM latest WHERE id = %s", [1]) == balance


def test_every_write_is_refused(cluster):
    cluster.sql("CREATE TABLE kept (id serial PRIMARY KEY); INSERT INTO kept DEFAULT VALUES; CREATE USER keeper PASSWORD 'k'")
    with first_reader(cluster) as standby:
        for statement in ["INSERT INTO kept VALUES (2)", "DELETE FROM kept", "SELECT * FROM kept FOR UPDATE", "TRUNCATE kept",
                          "SELECT nextval('kept_id_seq')", "SELECT setval('kept_id_seq', 9)", "CREATE TABLE other (id int)",
                          "CREATE INDEX ON kept (id)", "DROP USER keeper", "ALTER USER keeper PASSWORD 'x'", "CREATE DATABASE other",
                          "ALTER SYSTEM SET work_mem = '8MB'", "SELECT 1; LOCK TABLE kept",
                          "SET default_transaction_read_only = off; COMMIT; DELETE FROM kept"]:
            with pytest.raises(errors.ReadOnlySqlTransaction):
                standby.execute(statement)
        with pytest.raises(errors.FeatureNotSupported):
            standby.execute("SET transaction_read_only = off")
        assert one(standby, "SELECT count(*) FROM kept") == 1


def test_schema_changes_sequences_and_defaults_arrive_with_the_rows(cluster):
    with cluster.connect() as primary, first_reader(cluster) as standby:
        size = one(standby, "SELECT pg_database_size('spillway')")
        for change, query, expected in [
                ("CREATE TABLE shape (id serial PRIMARY KEY); INSERT INTO shape DEFAULT VALUES", "TABLE shape", (1,)),
                ("ALTER TABLE shape ADD sides int DEFAULT 3", "TABLE shape", (1, 3)),
                ("ALTER TABLE shape ALTER sides TYPE text", "TABLE shape", (1, "3")),
                ("CREATE INDEX ON shape (sides)", "SELECT id FROM shape WHERE sides = '3'", (1,)),
                ("CREATE VIEW shapes AS SELECT count(*) FROM shape", "TABLE shapes", (1,)),
                ("TRUNCATE shape", "TABLE shapes", (0,)),
                ("SELECT setval('shape_id_seq', 700)", "SELECT last_value FROM shape_id_seq", (700,)),
                ("CREATE TYPE hue AS ENUM ('red')", "SELECT 'red'::hue::text", ("red",)),
                ("INSERT INTO shape (sides) SELECT generate_series(1, 20000)", f"SELECT pg_database_size('spillway') > {size}", (True,)),
                ("DROP TABLE shape CASCADE", "SELECT to_regclass('shapes')", (None,))]:
            primary.execute(change)
            assert standby.execute(query).fetchall() == [expected], change
        primary.execute("ALTER SYSTEM SET lock_timeout = '77s'")
        eventually(lambda: one(standby, "SHOW lock_timeout") == "77s")


def test_grants_and_their_revocation_count_from_the_next_statement(cluster):
    with cluster.connect() as primary, first_reader(cluster):
        primary.execute("CREATE TABLE secret AS SELECT 7; CREATE ROLE guest LOGIN PASSWORD 'g'; GRANT INSERT ON secret TO guest")
        session = reader(cluster, user="guest", password="g")
        for _ in range(10):
            with pytest.raises(errors.InsufficientPrivilege):
                session.execute("TABLE secret", prepare=True)
            primary.execute("GRANT SELECT ON secret TO guest")
            assert session.execute("TABLE secret", prepare=True).fetchall() == [(7,)]
            primary.execute("REVOKE SELECT ON secret FROM guest")


@pytest.mark.parametrize("change", ["DROP USER {}", "REVOKE pg_write_all_data FROM {}", "ALTER USER {} NOLOGIN",
                                    "DROP USER {0}; CREATE USER {0} PASSWORD 'new' IN ROLE pg_write_all_data"])
def test_no_statement_begins_after_a_revocation(cluster, change):
    with cluster.connect() as primary, first_reader(cluster):
        primary.execute(f"CREATE USER bystander_{len(change)} PASSWORD 'b'")
        bystander = reader(cluster, user=f"bystander_{len(change)}", password="b")
        for name in (f"clerk_{len(change)}_{number}" for number in range(5)):
            primary.execute(f"CREATE USER {name} PASSWORD 'old' IN ROLE pg_write_all_data")
            session = reader(cluster, user=name, password="old")
            assert one(session, "SELECT 1") == 1
            primary.execute(change.format(name))
            with pytest.raises(psycopg.OperationalError):
                session.execute("SELECT 1")
        assert one(bystander, "SELECT 1") == 1


def test_a_snapshot_outlasts_what_replay_does_to_its_table(cluster):
    def trees_to_free():
        return cluster.metrics(cluster.primary()["name"])["spillway_trees_to_free"]

    with cluster.connect() as primary, first_reader(cluster) as standby:
        fill(primary, "doomed", 60_000)
        standby.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert one(standby, "SELECT balance FROM doomed WHERE id = 1") == 1
        for change in ["UPDATE doomed SET balance = 2", "ALTER TABLE doomed DROP filler", "TRUNCATE doomed", "DROP TABLE doomed"]:
            primary.execute(change)
        fill(primary, "heir", 20_000)
        assert one(standby, "SELECT sum(balance * length(filler)) FROM doomed") == 60_000 * 200
        assert trees_to_free() > 0
        standby.execute("COMMIT")
        eventually(lambda: trees_to_free() == 0)


def test_an_imported_snapshot_brings_its_schema(cluster):
    cluster.sql("CREATE TABLE year (day int) PARTITION BY LIST (day); CREATE TABLE first_day PARTITION OF year FOR VALUES IN (1);"
                "INSERT INTO year VALUES (1)")
    with first_reader(cluster) as exporter, reader(cluster) as importer:
        exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        name = one(exporter, "SELECT pg_export_snapshot()")
        cluster.sql("DROP TABLE first_day")
        importer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'")
        assert one(importer, "SELECT count(*) FROM year") == 1
        importer.execute("COMMIT")
        assert one(importer, "SELECT count(*) FROM year") == 0


def test_no_statement_fails_or_is_wrong_beside_a_stream_of_schema_changes(start_cluster):
    rows = 10_000
    cluster, stopping = start_cluster(local_cache="2MiB"), threading.Event()
    refill = f"INSERT INTO book SELECT id, 1, repeat('x', 200) FROM generate_series(1, {rows}) id"
    changes = [f"TRUNCATE book; {refill}", "CREATE INDEX by_balance ON book (balance)", "UPDATE book SET filler = filler || filler",
               "ALTER TABLE book ALTER balance TYPE numeric", f"DELETE FROM book; {refill}", "DROP INDEX by_balance",
               "ALTER TABLE book ADD extra int DEFAULT 1", "ALTER TABLE book DROP balance; ALTER TABLE book RENAME extra TO balance",
               "DROP TABLE book; CREATE TABLE book (id bigint PRIMARY KEY, balance bigint, filler text) PARTITION BY RANGE (id);"
               "CREATE TABLE early PARTITION OF book FOR VALUES FROM (0) TO (500);"
               f"CREATE TABLE late PARTITION OF book FOR VALUES FROM (500) TO (MAXVALUE); {refill}",
               f"DROP TABLE book; CREATE TABLE book (id bigint PRIMARY KEY, balance bigint, filler text); {refill}"]

    def read(query):
        with first_reader(cluster) as connection:
            while not stopping.is_set():
                assert connection.execute(query, prepare=True).fetchone() == (rows,)

    with cluster.connect() as primary, ThreadPoolExecutor() as threads:
        fill(primary, "book", rows)
        primary.execute("CREATE FUNCTION entry() RETURNS int LANGUAGE plpgsql "
                        "AS 'BEGIN RETURN (SELECT balance FROM book WHERE id = 7); END'")
        reading = [threads.submit(read, query) for query in ["SELECT sum(balance)::int FROM book WHERE balance = 1",
                                                             "SELECT max(id) FROM book", f"SELECT {rows} * entry()"]]
        try:
            for change in 3 * changes:
                primary.execute(change)
        finally:
            stopping.set()
    for task in reading:
        task.result()


def test_a_standby_that_cannot_be_sure_refuses_and_can_still_roll_back(start_cluster):
    cluster = start_cluster()
    with first_reader(cluster) as standby:
        standby.execute("BEGIN")
        for name in "storage-0", "storage-1":
            cluster.signal(name, signal.SIGSTOP)
        with pytest.raises(errors.InsufficientResources, match="cannot make sure"):
            eventually(lambda: not standby.execute("SELECT 1"))  # Until the primary's lease is over.
        standby.execute("ROLLBACK")
        with pytest.raises(errors.InsufficientResources, match="cannot make sure"):
            standby.execute("SELECT 2 AS of_a_shape_that_has_no_plan_yet")
        for name in "storage-0", "storage-1":
            cluster.signal(name, signal.SIGCONT)
    assert one(first_reader(cluster), "SELECT 1") == 1


def test_a_snapshot_whose_table_a_new_primary_frees_fails_instead_of_reading_another(start_cluster):
    cluster = start_cluster(standbys=2)
    successor = cluster.nodes("standby")[1]["name"]
    with first_reader(cluster) as standby:
        fill(cluster.connect(), "doomed", 1000)
        standby.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert one(standby, "SELECT count(*) FROM doomed") == 1000
        cluster.sql("DROP TABLE doomed")
        frozen = standby_of(cluster)["name"]
        cluster.signal(frozen, signal.SIGSTOP)
        cluster.run("switchover", "--to", successor)
        eventually(lambda: cluster.sql("SELECT pg_database_size('spillway')")[0][0] < 200_000)
        fill(cluster.connect(), "heir", 5)
        cluster.signal(frozen, signal.SIGCONT)
        with pytest.raises(errors.SerializationFailure):
            standby.execute("SELECT count(*) FROM doomed")
        standby.execute("ROLLBACK")
        assert one(standby, "SELECT count(*) FROM heir") == 5


@pytest.mark.parametrize("zones", [None, 2], ids=["shared pool", "own pool"])
def test_readers_miss_to_memory_nodes_beside_writers_and_the_standby_still_takes_over_warm(start_cluster, zones):
    rows = 60_000
    cluster = start_cluster(local_cache="4MiB", zones=zones)
    fill(cluster.connect(), "account", rows)
    eventually(lambda: standby_of(cluster)["warm"])
    assert recovery_by_read_dsn(cluster) == "t"
    primary, standby, stopping = cluster.primary()["name"], standby_of(cluster)["name"], threading.Event()

    def pay():
        with cluster.connect() as connection:
            while not stopping.is_set():
                payer, payee = random.sample(range(1, rows + 1), 2)
                connection.execute(f"UPDATE account SET balance = balance + sign(id - {payer + payee} / 2.0), "
                                   f"filler = filler || repeat('y', 900) WHERE id IN ({payer}, {payee})")

    def read_until_dismissed():
        connection = reader(cluster)
        with pytest.raises(psycopg.OperationalError):
            while True:
                assert connection.execute("SELECT sum(balance), count(*) FROM account").fetchone() == (rows, rows)
                for id in random.sample(range(1, rows + 1), 200):
                    assert one(connection, "SELECT id FROM account WHERE id = %s", [id]) == id

    with ThreadPoolExecutor() as threads:
        paying, reading = threads.submit(pay), [threads.submit(read_until_dismissed) for _ in range(2)]
        try:
            eventually(lambda: cluster.metrics(standby)["spillway_standby_remote_reads_total"] > 20_000 or reading[0].done())
        finally:
            stopping.set()
            paying.exception()
            seen, of_primary = cluster.metrics(standby), cluster.metrics(primary)
            cluster.kill(primary)
    for task in paying, *reading:
        task.result()
    assert seen["spillway_standby_storage_reads_total"] < seen["spillway_standby_remote_reads_total"]
    assert of_primary["spillway_remote_copies_rejected_total"] == 0
    assert cluster.sql("SELECT sum(balance) FROM account") == [(rows,)]
    assert cluster.metrics(standby)["spillway_started_warm"] == 1
    assert recovery_by_read_dsn(cluster) == "f"


def test_functions_read_here_as_the_primary_has_just_defined_them_and_cannot_write(cluster):
    with cluster.connect() as primary, first_reader(cluster) as standby:
        fill(primary, "summed", 10)
        primary.execute("""CREATE SEQUENCE drawn;
            CREATE FUNCTION run(command text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
            CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN sum(scaled(balance)) FROM summed; END'""")
        for factor in range(1, 20):
            primary.execute(f"CREATE OR REPLACE FUNCTION scaled(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n * {factor}'")
            primary.execute(f"UPDATE summed SET balance = {factor}")
            assert one(standby, "SELECT total()") == 10 * factor * factor
        for command in ["DELETE FROM summed", "SELECT FROM summed FOR UPDATE", "SELECT nextval('drawn')", "DROP FUNCTION total",
                        "LOCK TABLE summed", "TRUNCATE summed", "CREATE ROLE made_on_a_standby", "CREATE TYPE pair AS (n int)"]:
            with pytest.raises(errors.ReadOnlySqlTransaction):
                standby.execute("SELECT run(%s)", [command])
        standby.execute("DO $$BEGIN DELETE FROM summed; EXCEPTION WHEN read_only_sql_transaction THEN ASSERT total() = 3610; END$$")


@pytest.mark.parametrize("isolation, volatility, claim", [
    ("read committed", "STABLE", "later = earlier"),
    ("repeatable read", "VOLATILE", "later = earlier"),
    ("read committed", "VOLATILE", "later >= earlier AND later % 1000 = 0")])
def test_a_function_keeps_to_its_snapshots_while_the_primary_rewrites_its_table(cluster, isolation, volatility, claim):
    with cluster.connect() as primary, first_reader(cluster) as standby, ThreadPoolExecutor() as pool:
        primary.execute("DROP TABLE IF EXISTS rewritten")
        fill(primary, "rewritten", 1000)
        primary.execute(f"""CREATE OR REPLACE FUNCTION read_often() RETURNS void {volatility} LANGUAGE plpgsql AS $$
            DECLARE earlier numeric := (SELECT sum(balance) FROM rewritten); later numeric; BEGIN FOR i IN 1..20 LOOP
            later := (SELECT sum(balance) FROM rewritten); ASSERT {claim}; earlier := later; END LOOP; END$$""")
        standby.execute(f"SET default_transaction_isolation = '{isolation}'")
        changes = pool.submit(lambda: [primary.execute(f"ALTER TABLE rewritten ALTER balance TYPE {kind} USING balance + 1")
                                       for kind in ["numeric", "bigint"] * 15])
        while not changes.done():
            with suppress(errors.SerializationFailure):
                standby.execute("SELECT read_often()")
        changes.result()


# It keeps the total at 100.
WIDENING = """ALTER TABLE year ADD wider bigint DEFAULT 0; UPDATE year SET wider = amount;
    ALTER TABLE year DROP amount; ALTER TABLE year RENAME wider TO amount"""
REPLACEMENT = "CREATE TABLE copied AS TABLE year; DROP TABLE year; ALTER TABLE copied RENAME TO year"


def create_years(cluster):
    cluster.sql("""DROP TABLE IF EXISTS year, late; CREATE TABLE year (id int PRIMARY KEY, amount int);
        INSERT INTO year VALUES (1, 70), (2, 30);
        CREATE OR REPLACE FUNCTION total(n int) RETURNS numeric STABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN (SELECT sum(amount) FROM year WHERE id > -n); END'""")


@pytest.mark.parametrize("change", [WIDENING, REPLACEMENT], ids=["column", "table"])
def test_a_cursor_keeps_the_schema_of_its_snapshot(cluster, change):
    create_years(cluster)
    with first_reader(cluster) as standby:
        standby.execute("BEGIN; DECLARE report NO SCROLL CURSOR FOR SELECT total(n) FROM generate_series(1, 3) n")
        assert one(standby, "FETCH report") == 100
        cluster.sql(f"{change}; INSERT INTO year VALUES (3, 5)")
        for _ in range(2):
            assert one(standby, "FETCH report") == 100
            assert one(standby, "SELECT total(1)") == 105


@pytest.mark.parametrize("query", ["SELECT array_agg(total(n) + read_late(n)) FROM generate_series(1, 2) n", "SELECT in_a_loop()"])
def test_a_volatile_function_sees_later_commits_and_its_caller_does_not(cluster, query):
    create_years(cluster)
    cluster.sql("""CREATE OR REPLACE FUNCTION read_late(n int) RETURNS int LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN (SELECT amount FROM late); END';
        CREATE OR REPLACE FUNCTION in_a_loop(OUT sums numeric[]) LANGUAGE plpgsql AS 'DECLARE t numeric; BEGIN
          FOR t IN SELECT total(n) FROM generate_series(1, 2) n LOOP
            sums = sums || (t + read_late(1)); PERFORM FROM late; END LOOP; END'""")
    with first_reader(cluster) as standby, ThreadPoolExecutor() as thread:
        with reader(cluster) as holder:
            holder.execute("SELECT pg_advisory_lock(1)")
            blockers = f"SELECT pg_blocking_pids({standby.info.backend_pid})"
            answer = thread.submit(one, standby, query)
            eventually(lambda: one(holder, blockers))
            cluster.sql(f"{WIDENING}; CREATE TABLE late AS SELECT 7 AS amount")
        assert answer.result() == [107, 107]
