import threading

import psycopg
import pytest
from psycopg import errors
from psycopg.conninfo import make_conninfo

from . import samples
from .tools import parts

SAMPLE_TYPES = "int8 int2 int4 bool numeric text varchar bpchar bytea uuid date timestamp timestamptz interval".split()


@pytest.fixture
def table(connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, note text)")


@pytest.mark.parametrize("placeholder, binary", [("%t", False), ("%b", True), ("%s", False)])
def test_every_type_survives_the_round_trip(connection, placeholder, binary):
    connection.execute(samples.TABLE)
    connection.cursor().executemany(f"INSERT INTO sample VALUES ({', '.join([placeholder] * 14)})", samples.ROWS)
    assert connection.execute("SELECT * FROM sample ORDER BY id", binary=binary).fetchall() == samples.ROWS


@pytest.mark.parametrize("options", ["", "(FORMAT binary)"])
def test_copy_in_and_out(connection, options):
    connection.execute(samples.TABLE)
    with connection.cursor().copy(f"COPY sample FROM STDIN {options}") as copy:
        copy.set_types([name.replace("bpchar", "text") for name in SAMPLE_TYPES])
        for row in samples.ROWS:
            copy.write_row(row)
    with connection.cursor().copy(f"COPY (SELECT * FROM sample ORDER BY id) TO STDOUT {options}") as copy:
        copy.set_types([name.replace("bpchar", "text") for name in SAMPLE_TYPES])
        assert list(copy.rows()) == samples.ROWS


def test_an_error_names_its_constraint(connection, table):
    with pytest.raises(errors.UniqueViolation) as raised:
        connection.execute("INSERT INTO t VALUES (1), (1)")
    assert raised.value.diag.constraint_name == "t_pkey"


def test_nested_transactions_and_statements_that_it_prepares_by_itself(connection, table):
    with connection.transaction():
        for id in range(20):
            with connection.transaction(force_rollback=id % 2 == 1):
                connection.execute("INSERT INTO t VALUES (%s)", [id], prepare=True)
    assert connection.execute("SELECT count(*) FROM t WHERE id = ANY(%s)", [[1, 2, 4]]).fetchone() == (2,)


def test_a_failed_pipeline_leaves_nothing(connection, table):
    with pytest.raises(errors.UniqueViolation), connection.pipeline():
        for id in 1, 2, 1, 3:
            connection.execute("INSERT INTO t VALUES (%s)", [id])
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)


def test_a_server_side_cursor(connection, table):
    connection.cursor().executemany("INSERT INTO t VALUES (%s)", [[id] for id in range(250)])
    with connection.transaction(), connection.cursor("walk") as cursor:
        cursor.execute("SELECT id FROM t WHERE id >= %s ORDER BY id", [10])
        assert [id for id, in cursor] == list(range(10, 250))


def test_a_wait_for_a_lock_ends_by_timeout_or_by_cancel(dsn, connection, table):
    connection.execute("BEGIN; INSERT INTO t VALUES (1)")
    for setting, error in ("lock_timeout", errors.LockNotAvailable), ("statement_timeout", errors.QueryCanceled):
        with psycopg.connect(dsn, options=f"-c {setting}=50ms") as waiter, pytest.raises(error):
            waiter.execute("INSERT INTO t VALUES (1)")

    with psycopg.connect(dsn, autocommit=True) as waiter:
        finished = threading.Event()

        def keep_cancelling():  # A request that arrives before the statement does is lost.
            while not finished.wait(0.05):
                waiter.cancel()

        canceller = threading.Thread(target=keep_cancelling)
        canceller.start()
        try:
            with pytest.raises(errors.QueryCanceled):
                waiter.execute("INSERT INTO t VALUES (1)")
        finally:
            finished.set()
            canceller.join()


@pytest.mark.parametrize("attributes", ["any", "read-write", "primary"])
def test_a_list_of_hosts_finds_the_leader_behind_a_standby(dsn, standby_port, attributes):
    leader_port = parts(dsn)["port"]
    hosts = make_conninfo(dsn, host="127.0.0.1,127.0.0.1", port=f"{standby_port},{leader_port}")
    with psycopg.connect(hosts, target_session_attrs=attributes) as connection:
        assert connection.info.port == int(leader_port)


def test_the_session_authorization_can_be_reset(connection):
    user = connection.execute("SELECT session_user").fetchone()
    connection.execute("SET SESSION AUTHORIZATION DEFAULT; RESET SESSION AUTHORIZATION")
    assert connection.execute("SELECT session_user").fetchone() == user


@pytest.mark.parametrize("kind, number", [("INNER", 1), ("LEFT", 1), ("RIGHT", 2)])
def test_a_column_of_using_is_described_as_that_of_the_side_shown(connection, table, kind, number):
    connection.execute("CREATE TABLE u (other int, id int)")
    assert connection.execute(f"SELECT id FROM t {kind} JOIN u USING (id)").pgresult.ftablecol(0) == number
