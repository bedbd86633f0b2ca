"""Nobody gets in who does not belong, and nobody does more than they may."""
import contextlib
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors
from psycopg.conninfo import make_conninfo

from chaos.connection import Connection
from harness import eventually

from .tools import parts


def log_in(dsn, user, password, **options):
    return psycopg.connect(make_conninfo(dsn, user=user, password=password, **options), autocommit=True)


def refusal(dsn, user, password):
    with pytest.raises(psycopg.OperationalError) as raised:
        log_in(dsn, user, password)
    return str(raised.value)


def test_a_wrong_password_and_an_unknown_user_look_alike(dsn):
    wrong = refusal(dsn, "spillway", "guess")
    assert "password authentication failed" in wrong
    assert refusal(dsn, "nobody", "guess") == wrong.replace("spillway", "nobody")


def test_the_life_of_a_user(dsn, connection):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE USER ada PASSWORD 'draft'")
    assert "failed" in refusal(dsn, "ada", "draft")

    connection.execute("CREATE USER ada PASSWORD 'first' IN ROLE pg_write_all_data; CREATE TABLE hers (n int)")
    with log_in(dsn, "ada", "first") as ada:
        ada.execute("INSERT INTO hers VALUES (1)")
        hashed = ada.pgconn.encrypt_password("zwölf".encode(), b"ada", b"scram-sha-256").decode()
        ada.execute(f"ALTER USER ada PASSWORD '{hashed}'")
        for forbidden in "CREATE USER eve PASSWORD 'x'", "ALTER USER spillway PASSWORD 'x'", "DROP USER ada":
            with pytest.raises(errors.InsufficientPrivilege):
                ada.execute(forbidden)
    assert "failed" in refusal(dsn, "ada", "first")

    connection.execute("REVOKE pg_write_all_data FROM ada")
    with log_in(dsn, "ada", "zwölf") as ada, pytest.raises(errors.InsufficientPrivilege):
        ada.execute("DELETE FROM hers")
    connection.execute("DROP USER ada")
    assert "failed" in refusal(dsn, "ada", "zwölf")


def test_two_users_with_one_oid_do_not_see_each_others_statements(dsn, connection):
    twins = "till59225", "till128991"
    for name in twins:
        connection.execute(f"CREATE USER {name} PASSWORD 'secret'")
    assert connection.execute("SELECT count(DISTINCT oid) FROM pg_roles WHERE rolname IN (%s, %s)", twins).fetchone() == (1,)
    with log_in(dsn, twins[0], "secret") as first, log_in(dsn, twins[1], "secret") as second:
        first.execute("SELECT 1 AS private")
        for view in "pg_stat_activity", "pg_stat_statements":
            for viewer, count in (second, 0), (connection, 1):
                assert viewer.execute(f"SELECT count(*) FROM {view} WHERE query LIKE 'SELECT % AS private'").fetchone() == (count,)
    connection.execute(f"DROP USER {', '.join(twins)}")


@pytest.mark.parametrize("change", ["DROP USER mallory", "REVOKE pg_write_all_data FROM mallory"])
def test_a_user_that_loses_its_rights_loses_its_sessions(dsn, connection, change):
    connection.execute("CREATE TABLE t (n int PRIMARY KEY); DROP USER IF EXISTS mallory, bystander")
    for name in "mallory", "bystander":
        connection.execute(f"CREATE USER {name} PASSWORD 'x' IN ROLE pg_read_all_data, pg_write_all_data")
    idle, holding, busy = (log_in(dsn, "mallory", "x") for _ in range(3))
    bystander = log_in(dsn, "bystander", "x")
    holding.execute("BEGIN; INSERT INTO t VALUES (1)")
    with ThreadPoolExecutor() as threads:
        running = threads.submit(busy.execute, "INSERT INTO t VALUES (2); COMMIT; SELECT pg_sleep(3600); INSERT INTO t VALUES (3)")
        eventually(lambda: connection.execute("SELECT * FROM t").fetchall())
        connection.execute(change)
        assert isinstance(running.exception(), psycopg.OperationalError)

    connection.execute("INSERT INTO t VALUES (1); DELETE FROM t WHERE n = 1")  # The lock is free, though its holder has said nothing.
    for session, text in (idle, "INSERT INTO t VALUES (4)"), (holding, "COMMIT"):
        with pytest.raises(psycopg.OperationalError):
            session.execute(text)
    assert bystander.execute("SELECT * FROM t").fetchall() == [(2,)]


def test_a_change_that_takes_no_right_away_ends_no_session(dsn, connection):
    connection.execute("CREATE USER grace PASSWORD 'x' IN ROLE pg_write_all_data")
    with log_in(dsn, "grace", "x") as grace:
        for change in ["BEGIN; DROP USER grace; ROLLBACK", "BEGIN; SAVEPOINT s; DROP USER grace; ROLLBACK TO s; COMMIT",
                       "GRANT pg_write_all_data TO grace", "ALTER USER grace PASSWORD 'y'"]:
            connection.execute(change)
            grace.execute("SELECT 1")


WRITES = ["INSERT INTO t DEFAULT VALUES", "UPDATE t SET id = 2", "DELETE FROM t", "TRUNCATE t", "DROP TABLE t",
          "CREATE TABLE u (n int)", "CREATE INDEX ON t (id)", "ALTER TABLE t ADD COLUMN n int", "COPY t FROM STDIN",
          "SELECT * FROM t FOR UPDATE", "SELECT nextval('t_id_seq')", "SELECT setval('t_id_seq', 9)",
          "EXPLAIN ANALYZE DELETE FROM t", "GRANT pg_write_all_data TO auditor", "UPDATE t SET id = 2 FROM t AS u",
          "WITH gone AS (DELETE FROM t RETURNING id) SELECT * FROM gone", "WITH unread AS (DELETE FROM t) SELECT 1",
          "DECLARE c CURSOR WITH HOLD FOR WITH gone AS (DELETE FROM t RETURNING id) SELECT * FROM gone",
          "COPY (WITH gone AS (DELETE FROM t RETURNING id) SELECT * FROM gone) TO STDOUT",
          "WITH held AS (SELECT * FROM t FOR UPDATE) SELECT * FROM held"]
TRICKS = ["", "BEGIN READ WRITE;", "SET TRANSACTION READ WRITE;", "RESET transaction_read_only;", "RESET ALL;",
          "SET default_transaction_read_only = off; COMMIT;", "SELECT set_config('transaction_read_only', 'off', true);",
          "SET ROLE spillway;", "SET SESSION AUTHORIZATION spillway;"]


def test_a_read_only_user_finds_no_way_to_write(dsn, connection):
    connection.execute("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
    connection.execute("CREATE USER auditor PASSWORD 'looks' IN ROLE pg_read_all_data")
    with log_in(dsn, "auditor", "looks") as auditor:
        for trick in TRICKS:
            for write in WRITES:
                with pytest.raises(psycopg.Error) as raised:
                    auditor.execute(trick + write)
                assert raised.value.sqlstate in ("25006", "42501", "0A000", "55P02"), trick + write
                auditor.execute("ROLLBACK")
        assert auditor.execute("SELECT * FROM t").fetchall() == [(1,)]


def test_users_survive_a_failover_and_no_secret_or_row_is_logged(start_cluster):
    cluster = start_cluster()
    cluster.sql("CREATE USER ada PASSWORD 'secret-password'")
    cluster.sql("CREATE TABLE t (note text PRIMARY KEY)")
    with pytest.raises(errors.UniqueViolation):
        cluster.sql("INSERT INTO t VALUES ('secret-row'), ('secret-row')")
    refusal(cluster.dsn, "secret-typed-as-a-name", "secret-guess")
    leader = cluster.primary()["name"]
    shown = cluster.fetch(leader, "/metrics") + str(cluster.status()["nodes"])

    cluster.kill(leader)
    eventually(lambda: log_in(cluster.dsn, "ada", "secret-password"), tolerate=psycopg.OperationalError).close()

    shown += "".join(log.read_text() for log in (cluster.directory / "logs").iterdir())
    assert "wrong user or password" in shown
    assert "secret-" not in shown and parts(cluster.dsn)["password"] not in shown
    assert (cluster.directory / "password").stat().st_mode & 0o777 == 0o600


def test_tls_with_a_verified_certificate_and_channel_binding(start_cluster):
    cluster = start_cluster(tls="true")
    assert "sslmode=verify-full" in cluster.dsn
    with cluster.connect(channel_binding="require") as connection:
        assert connection.pgconn.ssl_in_use
        large = "0123456789" * 300_000
        assert connection.execute("SELECT %s", [large]).fetchone() == (large,)

    # Plain text that follows the request for TLS must not be taken as if it had come through it.
    login = cluster.login()
    with socket.create_connection((login["host"], login["port"]), timeout=120) as meddler:
        startup = struct.pack("!I", 3 << 16) + b"user\0spillway\0\0"
        meddler.sendall(struct.pack("!III", 8, 80877103, len(startup) + 4) + startup)
        assert b"SCRAM" not in meddler.makefile("rb").read()


def test_over_tls_libpq_gets_the_end_of_a_result_of_any_size(start_cluster):
    """It would hang on those that end in the second half of a large record."""
    cluster = start_cluster(tls="true", standbys=0)
    cluster.sql("SELECT 1")
    for rows, width in [(45, 714), (41, 783), (35, 921)] + [(40, width) for width in range(300, 1300, 10)]:
        with contextlib.closing(Connection(cluster.dsn)) as connection:
            assert connection.run([f"SELECT repeat('x', {width}) FROM generate_series(1, {rows})"]) == [rows * [[width * "x"]]]


def test_strangers_who_leave_in_the_middle_of_a_tls_handshake_hold_no_worker(start_cluster):
    cluster = start_cluster(tls="true", standbys=0)
    login = cluster.login()
    for _ in range(10):  # More than there are workers.
        with socket.create_connection((login["host"], login["port"]), timeout=60) as stranger:
            stranger.sendall(struct.pack("!II", 8, 80877103))
            assert stranger.recv(1) == b"S"
            stranger.shutdown(socket.SHUT_WR)
            assert stranger.recv(1) == b""
    assert cluster.sql("SELECT 1") == [(1,)]
