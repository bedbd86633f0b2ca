"""What clients of a gateway see when the primary changes (N11, N16)."""
import asyncio
import contextlib
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import pytest

from clients.raw import SYNC, Raw, bind, execute, frame, parse, query
from harness import Background, eventually, is_running

from .helpers import Fault, answer_of, await_statement, connect_through, dsn_through, one, state_of

pytestmark = pytest.mark.slow

# Without a unique key, so that a payment which ran twice shows.
PAYMENT = """\\set account random(1, 20)
\\startpipeline
BEGIN;
INSERT INTO posting VALUES (:account);
UPDATE account SET balance = balance + 1 WHERE id = :account;
COMMIT;
\\endpipeline
"""


@pytest.fixture
def ledger(cluster):
    cluster.sql("DROP TABLE IF EXISTS posting, account; CREATE TABLE posting (account int);"
                "CREATE TABLE account (id int PRIMARY KEY, balance bigint CHECK (balance >= 0));"
                "INSERT INTO account SELECT generate_series(1, 20), 0")


def postings(cluster):
    return cluster.sql("SELECT count(*) FROM posting")[0][0]


def await_more_postings(cluster):
    goal = postings(cluster) + 200
    eventually(lambda: postings(cluster) >= goal)


@pytest.mark.parametrize("kind", Fault.KINDS)
def test_pgbench_sees_no_error_and_each_payment_runs_once(cluster, ledger, tmp_path, kind):
    (tmp_path / "pay.sql").write_text(PAYMENT)
    command = ["pgbench", "-n", "-Mprepared", "-c16", "-T600", f"-f{tmp_path}/pay.sql", dsn_through(cluster)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as pgbench:
        try:
            await_more_postings(cluster)
            with Fault(cluster, kind):
                await_more_postings(cluster)
            await_more_postings(cluster)
        finally:
            pgbench.send_signal(signal.SIGALRM)  # Its time is up.
        report, errors = pgbench.communicate()
    assert (pgbench.returncode, errors) == (0, "")
    assert "failed transactions: 0 " in report
    acknowledged = int(re.search(r"actually processed: (\d+)", report)[1])
    assert cluster.sql("SELECT count(*), (SELECT sum(balance) FROM account) FROM posting") == [(acknowledged, acknowledged)]


@pytest.mark.parametrize("kind", Fault.KINDS)
def test_an_interactive_transaction_learns_its_true_outcome(cluster, ledger, kind):
    committed, errors = [], []

    def post():
        with connect_through(cluster) as connection:
            while not clients.stopping.is_set():
                try:
                    with connection.transaction():
                        connection.execute("INSERT INTO posting VALUES (1)")
                        connection.execute("UPDATE account SET balance = balance + 1 WHERE id = 1")
                    committed.append(1)
                except psycopg.Error as error:
                    errors.append(error.sqlstate)
                    if connection.broken:
                        return

    with (clients := Background(post, 8)):
        await_more_postings(cluster)
        with Fault(cluster, kind):
            await_more_postings(cluster)
    assert set(errors) <= (set() if kind == "switchover" else {"40001"})
    assert cluster.sql("SELECT count(*), (SELECT sum(balance) FROM account) FROM posting") == [(len(committed), len(committed))]


def test_a_session_keeps_its_settings_statements_identity_and_cancel_key(cluster):
    cluster.sql("CREATE SCHEMA vault; CREATE TABLE vault.secret AS SELECT 42 AS n; CREATE ROLE clerk;"
                "GRANT USAGE ON SCHEMA vault TO clerk; GRANT SELECT ON vault.secret TO clerk")
    facts = ("SELECT pg_backend_pid(), current_user, current_setting('search_path'), current_setting('TimeZone'),"
             " current_setting('lock_timeout'), current_setting('statement_timeout'), current_setting('transaction_read_only')")
    with connect_through(cluster, options="-c lock_timeout=7s") as session, Raw(dsn_through(cluster)) as raw, ThreadPoolExecutor() as pool:
        for text in ("SET search_path = vault", "SET lock_timeout = '1s'", "RESET lock_timeout", "SET ROLE clerk",
                     "BEGIN; SET LOCAL statement_timeout = '9s'; COMMIT", "BEGIN; SET TimeZone = 'Asia/Tokyo'; ROLLBACK",
                     "SET default_transaction_read_only = on", "PREPARE reveal AS SELECT n FROM secret"):
            session.execute(text)
        before = session.execute(facts).fetchone()
        raw.send(query("SET search_path = vault") + parse("SELECT n FROM secret", "named") + parse("SELECT 'unnamed'") + SYNC)
        assert (raw.outcome(), raw.outcome()) == ([], [])

        for kind in ("kill", "switchover"):
            with Fault(cluster, kind):
                assert session.execute(facts).fetchone() == before
                assert one(session, "EXECUTE reveal") == 42
                assert answer_of(raw.send(bind("named") + execute() + bind() + execute() + SYNC)) == (
                    "2 D(42) C(SELECT 1) 2 D(unnamed) C(SELECT 1) Z(I)")
        slept = pool.submit(state_of, session, "SELECT pg_sleep(600)")
        await_statement(cluster, "SELECT pg_sleep(600)")
        session.cancel()
        assert slept.result() == "57014"


def test_a_session_that_loses_what_it_holds_is_closed(cluster, ledger):
    holdings = ["SELECT pg_advisory_lock(1)", "CREATE TEMP TABLE mine (n int)", "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "LISTEN news"]
    with contextlib.ExitStack() as stack:
        holders = [stack.enter_context(Raw(dsn_through(cluster))) for _ in range(len(holdings) + 2)]
        *sessions, copier, former_holder = holders
        for holder, text in zip(sessions, holdings, strict=True):
            assert holder.send(query(text)).outcome() == []
        assert copier.send(query("COPY posting FROM STDIN") + frame(b"d", b"1\n")).outcome(until=b"G") == []
        assert former_holder.send(query("SELECT pg_advisory_lock(2); SELECT pg_advisory_unlock(2)")).outcome() == []
        with Fault(cluster, "kill"):
            assert [holder.outcome() for holder in [*sessions, copier]] == [["57P01", "closed"]] * 5
            assert former_holder.send(query("SELECT 1")).outcome() == []
    assert postings(cluster) == 0


def test_no_statement_of_a_lost_transaction_runs_outside_it(cluster, ledger):
    insert = query("INSERT INTO posting VALUES (1)")
    with contextlib.ExitStack() as stack:
        going_on, committing, rewinding, waiting = (stack.enter_context(Raw(dsn_through(cluster))) for _ in range(4))
        for session in (going_on, committing, rewinding, waiting):
            assert session.send(query("BEGIN; INSERT INTO posting VALUES (0); SAVEPOINT here")).outcome() == []
        assert going_on.send(query("UPDATE account SET balance = 1 WHERE id = 1")).outcome() == []
        blocked = "UPDATE account SET balance = 2 WHERE id = 1"
        waiting.send(query(blocked))
        await_statement(cluster, blocked)
        with Fault(cluster, "kill"):
            assert answer_of(waiting) == "E(40001) Z(E)"
            assert answer_of(going_on.send(insert)) == "E(40001) Z(E)"
            assert answer_of(going_on.send(insert)) == "E(25P02) Z(E)"
            assert answer_of(committing.send(query("COMMIT"))) == "E(40001) Z(I)"
            assert answer_of(rewinding.send(query("ROLLBACK TO here"))).endswith("Z(E)")
            for session in (going_on, rewinding, waiting):
                assert answer_of(session.send(query("COMMIT"))) == "E(40001) Z(I)"
    assert cluster.sql("SELECT count(*), (SELECT sum(balance) FROM account) FROM posting") == [(0, 0)]


def test_a_result_that_had_partly_left_is_not_sent_again(cluster):
    with Raw(dsn_through(cluster)) as reader:
        reader.send(query("SELECT n FROM generate_series(1, 100000000) n"))
        eventually(lambda: cluster.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"))
        with Fault(cluster, "kill"):
            description, *rows, error, end = reader.answer().split()
    assert description == "T"
    assert rows == [f"D({n})" for n in range(1, len(rows) + 1)]
    assert (error, end) == ("E(08007)", "closed")


def test_asyncpg_goes_on_after_a_parse_without_a_sync(cluster):
    async def story():
        login = cluster.login()
        connection = await asyncpg.connect(database=login.pop("dbname"), **login)
        statement = await connection.prepare("SELECT $1::int + 1")
        with Fault(cluster, "kill"):
            assert await statement.fetchval(1) == 2
        await connection.close()

    asyncio.run(story())


def test_a_user_who_was_revoked_meanwhile_is_not_resumed_even_if_it_may_log_in_again(cluster):
    cluster.sql("CREATE ROLE leaver LOGIN PASSWORD 'before'; CREATE ROLE returner LOGIN PASSWORD 'before'")
    cluster.sql("CREATE ROLE stayer PASSWORD 'before'; ALTER ROLE stayer LOGIN; ALTER ROLE stayer NOLOGIN; ALTER ROLE stayer LOGIN")
    with contextlib.ExitStack() as stack:
        stayer, *revoked = (stack.enter_context(connect_through(cluster, user=user, password="before"))
                            for user in ("stayer", "leaver", "returner"))
        cluster.signal("gateway-0", signal.SIGSTOP)
        try:
            with Fault(cluster, "kill"), psycopg.connect(cluster.status()["dsn"], autocommit=True) as administrator:
                administrator.execute("ALTER ROLE leaver NOLOGIN")
                administrator.execute("ALTER ROLE returner NOLOGIN")
                administrator.execute("ALTER ROLE returner LOGIN PASSWORD 'after'; ALTER ROLE stayer PASSWORD 'after'")
        finally:
            cluster.signal("gateway-0", signal.SIGCONT)
        assert state_of(stayer, "SELECT 1") is None
        for session in revoked:
            assert state_of(session, "SELECT 1") in ("57P01", "closed")
            assert session.closed


def test_new_clients_are_held_while_there_is_no_primary(cluster):
    for node in cluster.nodes("standby") + cluster.nodes("primary"):
        cluster.kill(node["name"])
    with ThreadPoolExecutor() as pool:
        newcomer = pool.submit(connect_through, cluster, connect_timeout=60)
        eventually(lambda: cluster.metrics("gateway-0")["spillway_gateway_held_clients"] == 1)
        cluster.up()
        with newcomer.result() as connection:
            assert one(connection, "SELECT 1") == 1


def test_clients_outlive_a_restart_of_all_nodes_but_not_a_log_that_has_gone_back(start_cluster, tmp_path):
    cluster = start_cluster(gateways=1, log_limit="64MiB")
    disks = [path for path in cluster.directory.iterdir() if path.name not in ("logs", "run") and path.is_dir()]

    def kill_all_but_the_gateway():
        for node in cluster.status()["nodes"]:
            if node["role"] != "gateway":
                cluster.signal(node["name"], signal.SIGKILL)
                eventually(lambda pid=node["pid"]: not is_running(pid))

    cluster.sql("CREATE TABLE posting (account int)")
    with Raw(dsn_through(cluster)) as payer:
        kill_all_but_the_gateway()
        subprocess.run(["cp", "--archive", "--sparse=always", *disks, tmp_path], check=True)
        cluster.up()
        assert answer_of(payer.send(query("INSERT INTO posting VALUES (1)"))) == "C(INSERT 0 1) Z(I)"

        kill_all_but_the_gateway()
        for disk in disks:
            shutil.rmtree(disk)
            shutil.move(tmp_path / disk.name, disk)
        cluster.up()
        assert payer.outcome() == ["57P01", "closed"]
    assert postings(cluster) == 0


def test_a_session_whose_temporary_table_is_gone_outlives_a_switchover(cluster):
    with connect_through(cluster) as client:
        client.execute("CREATE TEMPORARY TABLE staging (amount int) ON COMMIT DROP")
        with Fault(cluster, "switchover"):
            assert state_of(client, "SELECT 1") is None
