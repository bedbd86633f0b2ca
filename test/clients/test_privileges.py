"""Least privilege as clients and operators meet it (docs/guide/privileges.md). test/differential compares the rules themselves."""
import base64
import itertools
import re
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors
from psycopg.conninfo import make_conninfo

from harness import eventually
from harness.cluster import THROUGH_GATEWAY
from harness.wire import Wire

from .raw import frame
from .test_access import log_in, refusal
from .test_dump import new_database
from .tools import parts, psql, run

LEDGER = """
CREATE SCHEMA books AUTHORIZATION migrator;
GRANT USAGE ON SCHEMA books TO posting;
SET ROLE migrator;
ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT INSERT ON TABLES TO posting;
ALTER DEFAULT PRIVILEGES REVOKE USAGE ON TYPES FROM PUBLIC;
CREATE TYPE books.rail AS ENUM ('card');
CREATE TABLE books.wallet (id serial PRIMARY KEY, holder text, balance int);
CREATE TABLE books.entry (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, wallet int REFERENCES books.wallet, amount int);
CREATE VIEW books.total AS SELECT sum(entry.amount) AS sum FROM books.entry;
INSERT INTO books.wallet VALUES (DEFAULT, 'Ada', 0);
GRANT SELECT (id, balance), UPDATE (balance) ON books.wallet TO posting;
GRANT USAGE ON SEQUENCE books.wallet_id_seq TO posting;
GRANT SELECT ON books.total TO posting WITH GRANT OPTION;
SET ROLE posting;
GRANT SELECT ON books.total TO "the board";
"""
ROLES = """CREATE ROLE migrator CREATEDB; CREATE ROLE posting; CREATE ROLE "the board" NOINHERIT;
CREATE ROLE cashier LOGIN PASSWORD 'x' IN ROLE posting CONNECTION LIMIT 50;"""
POST = "INSERT INTO books.entry (wallet, amount) VALUES (1, 5)"


def make_ledger(dsn, name="ledger", script=LEDGER):
    if "cashier" not in psql(dsn, "TABLE pg_user"):
        psql(dsn, ROLES)
    ledger = new_database(dsn, name)
    psql(ledger, script)
    return ledger


def test_insert_alone_makes_a_table_append_only(dsn):
    with log_in(make_ledger(dsn), "cashier", "x") as cashier:
        cashier.execute(f"{POST}; UPDATE books.wallet SET balance = balance + 5 WHERE id = 1")
        with cashier.cursor().copy("COPY books.entry (wallet, amount) FROM STDIN") as copy:
            copy.write_row((1, 2))
        assert cashier.execute("TABLE books.total").fetchall() == [(7,)]
        for statement in [
                "TABLE books.entry", "UPDATE books.entry SET amount = 0", "DELETE FROM books.entry", "TRUNCATE books.entry",
                "DROP TABLE books.entry", "DROP SCHEMA books CASCADE", "ALTER TABLE books.entry DROP amount", f"{POST} RETURNING id",
                f"{POST} ON CONFLICT (id) DO UPDATE SET amount = 0", "COPY books.entry TO STDOUT", "COPY books.wallet (holder) TO STDOUT",
                "EXPLAIN ANALYZE DELETE FROM books.entry", "DECLARE c CURSOR WITH HOLD FOR TABLE books.entry", "CREATE TABLE mine ()",
                "SELECT FROM books.wallet a, books.wallet b WHERE a.ctid = b.ctid", "SELECT setval('books.wallet_id_seq', 1)",
                "LOCK books.entry; SELECT", "ALTER TABLE books.entry OWNER TO cashier", "SET ROLE migrator", "GRANT migrator TO cashier",
                "SELECT set_config('role', 'spillway', false)", "SET SESSION AUTHORIZATION spillway", "ALTER ROLE cashier SUPERUSER",
                "TABLE pg_shadow", "TABLE pg_authid", "DROP DATABASE postgres", "ALTER DATABASE ledger SET search_path = books"]:
            with pytest.raises(errors.InsufficientPrivilege):
                cashier.execute(statement)


def test_a_role_that_the_user_may_not_take_gives_nothing(dsn):
    ledger = make_ledger(dsn)
    for setting in "role=migrator", "session_authorization=spillway":
        with pytest.raises(psycopg.OperationalError, match="permission denied to set role"):
            log_in(ledger, "cashier", "x", options=f"-c {setting}")
    psql(ledger, "ALTER ROLE cashier SET role = migrator")
    with log_in(ledger, "cashier", "x") as cashier:
        assert cashier.execute("SELECT current_user").fetchone() == ("cashier",)
    psql(ledger, "GRANT migrator TO posting")
    for options, role in ("", "migrator"), ("-c role=posting", "posting"), ("-c role=cashier", "cashier"):
        with log_in(ledger, "cashier", "x", options=options) as cashier:
            assert cashier.execute("SELECT current_user").fetchone() == (role,)
    psql(ledger, "ALTER ROLE cashier RESET role")
    with log_in(ledger, "cashier", "x") as cashier:
        cashier.execute("SET ROLE migrator; TABLE books.entry")
        psql(ledger, "REVOKE migrator FROM posting")
        with pytest.raises(errors.InsufficientPrivilege):
            cashier.execute("TABLE books.entry")
        cashier.execute("DISCARD ALL")
        cashier.execute(POST)


def test_a_bound_statement_in_an_old_snapshot_notices_a_revoke(dsn):
    ledger = make_ledger(dsn)
    with log_in(ledger, "cashier", "x", sslmode="disable") as cashier:
        wire = Wire(cashier)
        wire.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert wire.parse(POST, "post").bind("", "post").execute().bind("later", "post").sync() == []
        psql(ledger, "REVOKE INSERT ON books.entry FROM posting")
        assert wire.execute("later").sync() == ["42501"]
        wire.query("ROLLBACK")
        psql(ledger, "GRANT INSERT ON books.entry TO posting")
        assert wire.bind("", "post").execute().sync() == []
        wire.close()


def test_no_payment_begins_after_a_revoke_is_acknowledged_even_across_a_failover(start_cluster):
    cluster = start_cluster()
    cluster.sql(ROLES + LEDGER)
    revoked, stop, outcomes = threading.Event(), threading.Event(), []

    def keep_posting():
        while not stop.is_set():
            try:
                with log_in(cluster.dsn, "cashier", "x") as cashier:
                    while not stop.is_set():
                        is_late = revoked.is_set()
                        cashier.execute(POST, prepare=True)
                        outcomes.append("late" if is_late else "posted")
            except errors.InsufficientPrivilege:
                outcomes.append("refused")
            except psycopg.OperationalError:
                stop.wait(0.05)

    with ThreadPoolExecutor() as threads:
        cashiers = [threads.submit(keep_posting) for _ in range(4)]
        try:
            eventually(lambda: outcomes.count("posted") > 100)
            cluster.sql("REVOKE INSERT ON books.entry FROM posting")
            revoked.set()
            cluster.kill(cluster.primary()["name"])
            refusals = outcomes.count("refused")
            eventually(lambda: outcomes.count("refused") > refusals + 20)
        finally:
            stop.set()
    assert [cashier.result() for cashier in cashiers] and "late" not in outcomes


def outcome(session, statement):
    try:
        with session.transaction(force_rollback=True):
            cursor = session.execute(statement)
            while cursor.nextset():
                pass
            return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("roles", ["", "IN ROLE pg_monitor", "IN ROLE pg_read_all_data", "IN ROLE pg_write_all_data"])
def test_a_new_user_may_do_just_what_it_may_in_postgres(dsn, postgres_dsn, roles):
    statements = [
        "TABLE s.t", "TABLE s.t_id_seq", "INSERT INTO s.t DEFAULT VALUES", "UPDATE s.t SET id = 1", "DELETE FROM s.t",
        "DELETE FROM s.t WHERE id = 1", "SELECT setval('s.t_id_seq', 5)", "TRUNCATE s.t", "LOCK s.t", "ALTER TABLE s.t ADD n int",
        "CREATE INDEX ON s.t (id)", "DROP TABLE s.t", "ALTER SEQUENCE s.t_id_seq RESTART", "REFRESH MATERIALIZED VIEW s.m",
        "CREATE TABLE s.u ()", "CREATE TABLE u ()", "CREATE TABLE open.u (id int REFERENCES s.t)", "CREATE TEMP TABLE u ()",
        "CREATE TABLE open.u (); SELECT tableowner::text FROM pg_tables WHERE tablename = 'u'", "SHOW transaction_read_only",
        "SELECT has_sequence_privilege('s.t_id_seq', 'USAGE')"]
    user, outcomes = f"newcomer_{len(roles)}", []
    for server in dsn, postgres_dsn:
        database = new_database(server, user)
        psql(database, f"""CREATE USER {user} PASSWORD 'x' {roles}; CREATE SCHEMA s; CREATE TABLE s.t (id serial PRIMARY KEY);
            CREATE MATERIALIZED VIEW s.m AS SELECT 1; CREATE SCHEMA open; GRANT ALL ON SCHEMA open TO PUBLIC""")
        with log_in(database, user, "x") as session:
            outcomes.append({statement: outcome(session, statement) for statement in statements})
    assert outcomes[0] == outcomes[1]


def test_no_name_is_looked_up_in_a_schema_without_usage(dsn, postgres_dsn):
    statements = [
        "CREATE AGGREGATE a(int) (sfunc = shut.f, stype = int)", "CREATE AGGREGATE a(int) (sfunc = f, finalfunc = shut.g, stype = int)",
        "CREATE TABLE u (m shut.mood)", "CREATE DOMAIN d AS shut.mood", "CREATE TYPE c AS (m shut.mood)",
        "CREATE FUNCTION h(shut.mood) RETURNS int LANGUAGE sql AS 'SELECT 1'", "DO 'DECLARE m shut.mood; BEGIN END'",
        "CREATE FUNCTION h(shut.t.n%TYPE) RETURNS int LANGUAGE sql AS 'SELECT 1'", "SELECT 'shut.t'::regclass",
        "SELECT to_regclass('shut.absent')", "SELECT 'shut.mood'::regtype", "SELECT 'shut.f'::regproc",
        "SELECT 'shut.g(int)'::regprocedure", "SELECT has_table_privilege('shut.t', 'SELECT')", "CREATE TABLE u (LIKE shut.t)",
        "CREATE TABLE u (n int DEFAULT shut.g(1))", "CREATE TABLE u (); CREATE TRIGGER t AFTER INSERT ON u EXECUTE FUNCTION shut.fire()"]
    for server in dsn, postgres_dsn:
        database = new_database(server, "shut")
        psql(database, """CREATE USER outsider PASSWORD 'x'; GRANT CREATE ON SCHEMA public TO outsider; CREATE SCHEMA shut;
            CREATE TABLE shut.t (n int); GRANT SELECT ON shut.t TO PUBLIC; CREATE TYPE shut.mood AS ENUM ();
            CREATE FUNCTION f(int, int) RETURNS int LANGUAGE sql AS 'SELECT 1';
            CREATE FUNCTION shut.f(int, int) RETURNS int LANGUAGE sql AS 'SELECT 1';
            CREATE FUNCTION shut.g(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
            CREATE FUNCTION shut.fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'""")
        with log_in(database, "outsider", "x") as outsider:
            assert [statement for statement in statements if outcome(outsider, statement) != "42501"] == []


def test_what_keeps_a_role_from_logging_in(dsn, connection):
    private = new_database(dsn, "private")
    connection.execute("CREATE ROLE visitor LOGIN PASSWORD 'x' CONNECTION LIMIT 1; REVOKE CONNECT ON DATABASE private FROM PUBLIC;"
                       "CREATE DATABASE back_door ALIAS_OF private")
    for database in private, make_conninfo(dsn, dbname="back_door"):
        assert "permission denied for database" in refusal(database, "visitor", "x")
    with log_in(dsn, "visitor", "x") as visitor:
        assert "too many clients" in refusal(dsn, "visitor", "x")
        connection.execute("ALTER ROLE visitor NOLOGIN CONNECTION LIMIT -1")
        with pytest.raises(psycopg.OperationalError):
            visitor.execute("SELECT")
    assert "not permitted to log in" in refusal(dsn, "visitor", "x")
    for change in "LOGIN VALID UNTIL '2020-01-01'", "VALID UNTIL 'infinity' PASSWORD NULL":
        connection.execute(f"ALTER ROLE visitor {change}")
        assert "password authentication failed" in refusal(dsn, "visitor", "x")
    connection.execute("ALTER ROLE visitor PASSWORD 'x'; GRANT CONNECT ON DATABASE private TO visitor")
    log_in(private, "visitor", "x").close()


def test_changes_and_refusals_are_logged_without_their_constants(cluster, dsn):
    ledger = make_ledger(dsn)
    psql(ledger, "SET ROLE migrator; ALTER TABLE books.wallet /* hush */ ALTER holder SET DEFAULT $$hush$$")
    with log_in(ledger, "cashier", "x") as cashier:
        for _ in range(30):
            with pytest.raises(errors.InsufficientPrivilege):
                cashier.execute("UPDATE books.wallet SET holder = 'hush' WHERE holder = %s", ["hush"])
    refusal(ledger, "cashier", "hush")
    path = cluster.directory / "logs" / f"{cluster.primary()['name']}.log"
    eventually(lambda: re.search(r'audit: refusal 28P01, user "cashier", address 127', path.read_text()))
    gateway = r", gateway 127\.0\.0\.1" if THROUGH_GATEWAY else ""
    log, place = path.read_text(), rf'database "ledger", address 127\.0\.0\.1:\d+{gateway}, session \d+'
    assert re.search(rf'audit: change, user "spillway", role "migrator", {place}: ALTER TABLE books.wallet ALTER holder SET DEFAULT', log)
    assert re.search(r'audit: change, .*: GRANT SELECT ON books.total TO "the board"', log)
    assert len(re.findall(rf'audit: refusal 42501, user "cashier", role "cashier", {place}: UPDATE books.wallet SET holder', log)) == 30
    assert "hush" not in log


def test_the_log_has_all_of_a_long_grant_and_the_true_role_of_a_refusal(cluster, dsn, connection):
    connection.execute("CREATE USER climber PASSWORD 'x'; CREATE ROLE summit; CREATE TABLE rope ()")
    connection.execute(f"GRANT SELECT ON {'rope, ' * 10_000} rope TO climber")
    connection.execute(f"DO 'BEGIN GRANT SELECT ON {'rope, ' * 1000} rope TO summit; END'")
    with log_in(dsn, "climber", "x") as climber, pytest.raises(errors.InsufficientPrivilege):
        climber.execute("SET ROLE summit")
    path = cluster.directory / "logs" / f"{cluster.primary()['name']}.log"
    eventually(lambda: "SET ROLE summit" in path.read_text())
    assert re.findall(r'audit: refusal 42501, user "climber", role "(\w+)"', path.read_text()) == ["climber"]
    assert re.findall(r"audit: (\w+), .* rope TO (\w+)", path.read_text()) == [
        ("continued", "climber"), ("continued", "climber"), ("change", "summit"), ("committed", "summit")]


def test_the_log_has_all_of_a_long_refusal(cluster, dsn, connection):
    connection.execute("CREATE USER prowler PASSWORD 'x'; CREATE TABLE vault (n int); GRANT SELECT ON vault TO prowler")
    statement = f"/* {'x' * 2000} */ SELECT {'n, ' * 1000} n FROM vault AS "
    with log_in(dsn, "prowler", "x") as prowler:
        prowler.execute(statement + "prepared", prepare=True)
        connection.execute("REVOKE SELECT ON vault FROM prowler")
        for text, prepare in (statement + "prepared", True), ("SELECT 1; " * 200 + statement + "simple; SELECT 2", False):
            with pytest.raises(errors.InsufficientPrivilege):
                prowler.execute(text, prepare=prepare)
        connection.execute("""CREATE FUNCTION pry() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN DELETE FROM vault; EXCEPTION WHEN OTHERS THEN RETURN 0; END'""")
        prowler.execute(f"WITH vault AS (SELECT pry() AS n FROM generate_series(1, 9)) {statement} caught")
        with pytest.raises(errors.InsufficientPrivilege):
            prowler.execute(statement + "last")
    path = cluster.directory / "logs" / f"{cluster.primary()['name']}.log"
    eventually(lambda: re.findall(r"audit: refusal 42501, .* FROM vault AS (\w+)", path.read_text()) == [
        "prepared", "simple", "caught", "last"])


def test_each_change_is_logged_with_its_outcome(cluster, connection):
    connection.execute("BEGIN; CREATE TABLE o_kept (); SAVEPOINT s; CREATE TABLE o_undone (); ROLLBACK TO s; COMMIT")
    with pytest.raises(errors.UndefinedTable):
        connection.execute("CREATE TABLE o_dragged (); DROP TABLE o_absent")
    with cluster.connect() as leaver:
        leaver.execute("BEGIN; CREATE TABLE o_left ()")
        leaver.close()
    path = cluster.directory / "logs" / f"{cluster.primary()['name']}.log"
    eventually(lambda: re.findall(r"audit: (?!change)([^,]*),.* TABLE o_(\w+)", path.read_text()) == [
        ("rolled back", "undone"), ("committed", "kept"), ("rolled back", "dragged"), ("failed 42P01", "absent"), ("rolled back", "left")])


def guess_from(address, dsn):
    """Gives a wrong password for the administrator, and returns the SQLSTATE."""
    server = parts(dsn)
    with socket.create_connection((server["host"], server["port"]), 60, (address, 0)) as link, link.makefile("rb") as replies:
        def ask(message):
            link.sendall(message)
            return replies.read(struct.unpack("!xI", replies.read(5))[0] - 4)

        ask(frame(b"", struct.pack("!I", 3 << 16) + b"user\0spillway\0\0"))
        nonce = ask(frame(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", 11) + b"n,,n=,r=abc"))[4:].split(b",")[0]
        return re.search(rb"\0C(.{5})", ask(frame(b"p", b"c=biws," + nonce + b",p=" + base64.b64encode(bytes(32)))))[1].decode()


def test_guessing_is_slow_and_keeps_no_other_address_out(dsn):
    began, stop, states = time.monotonic(), threading.Event(), []

    def keep_guessing():
        while not stop.wait(0.05):
            states.append(guess_from("127.0.0.9", dsn))

    with ThreadPoolExecutor(30) as threads:
        guessers = [threads.submit(keep_guessing) for _ in range(30)]
        try:
            eventually(lambda: "53300" in states)  # So its queue is full, and whoever shared that would be refused too.
            for _ in range(20):
                psycopg.connect(dsn).close()
        finally:
            stop.set()
    assert [guesser.result() for guesser in guessers]
    assert states.count("28P01") <= 11 + 4 * (time.monotonic() - began)


def dump_of_rights(dsn):
    lines = run("pg_dump", "--schema-only", dsn).replace("postgres", "spillway").splitlines()
    return [line for line in lines if re.search("GRANT|REVOKE|OWNER TO|AUTHORIZATION", line)]


def test_psql_and_pg_dump_show_rights_as_for_postgres(dsn, postgres_dsn):
    ours, theirs = make_ledger(dsn), make_ledger(postgres_dsn)
    assert dump_of_rights(ours) == dump_of_rights(theirs)
    for command in r"\dp books.*", r"\ddp", r"\du (cashier|migrator|posting|the*)", r"\dn+", r"\dT+ books.*", r"\dt books.*":
        assert psql(ours, command) == psql(theirs, command), command


def test_a_dump_carries_roles_and_rights_both_ways(start_cluster, postgres_dsn):
    dsn = start_cluster(standbys=0).dsn
    source = make_ledger(postgres_dsn)
    expected = dump_of_rights(source)
    for origin, destination in itertools.pairwise([postgres_dsn, dsn, postgres_dsn]):
        roles = run("pg_dumpall", "--roles-only", f"--dbname={origin}")
        database = run("pg_dump", source)
        psql(origin, 'DROP DATABASE ledger; DROP ROLE cashier, posting, migrator, "the board"')
        psql(destination, re.sub(r"(?m)^(CREATE|ALTER) ROLE (postgres|spillway)\b.*| GRANTED BY \w+", "", roles))
        source = make_ledger(destination, script=database)
        assert dump_of_rights(source) == expected
        with log_in(source, "cashier", "x") as cashier:
            cashier.execute(POST)
