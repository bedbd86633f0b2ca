"""No statement keeps a worker to itself, outlives its timeout or holds up a switchover."""
import concurrent.futures
import contextlib
import os
import random
import signal
import time
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, Writers, eventually

from .fuzzer import ALLOWANCE_S, CLUSTER_FLAGS, Stopwatch, cpu_seconds, find_late
from .statements import Generator

READER = dict(user="reader", password="secret")
ADD_READER = "CREATE USER reader PASSWORD 'secret' IN ROLE pg_read_all_data"

# Each of these took between minutes and hours, and could not be stopped.
ONCE_QUADRATIC = {
    "ltrim": ("ltrim(repeat('a', 20000000), repeat('b', 20000000) || 'a')", ""),
    "rtrim": ("rtrim(repeat('é', 2000000), repeat('è', 2000000) || 'é')", ""),
    "strpos": ("strpos(repeat('a', 20000000) || 'b', repeat('a', 10000000) || 'b')", 10000001),
    "replace": ("length(replace(repeat('a', 20000000) || 'b', repeat('a', 10000000) || 'b', ''))", 10000000),
    "split_part": ("split_part(repeat('a', 20000000) || 'bc', repeat('a', 10000000) || 'b', 2)", "c"),
    "like": ("repeat('a', 2000000) LIKE '%' || repeat('a', 1000000) || 'b'", False),
    "ilike": ("repeat('a', 2000000) || 'bc' ILIKE '%' || repeat('A', 1000000) || 'B%'", True),
}

ENDLESS_LIKE = "SELECT repeat('a', 2000000) LIKE '%a' || repeat('_', 1000000) || 'b'"
ENDLESS = {
    "like": ENDLESS_LIKE,
    "one row": "SELECT " + ", ".join(["md5(x)"] * 1500) + " FROM (SELECT repeat('a', 30000000 + (random() * 0)::int) x) t",
    "array": "SELECT ('a' || repeat(' ', 4000000))::bpchar = ANY (('{' || repeat('1,', 100000) || '1}')::bpchar[])",
    "planner": "SELECT coalesce(" + ",".join(f"sum(i + {n})" for n in range(60000)) + ") FROM generate_series(1, 9000000) i",
    "recursion": "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT (SELECT max(i) FROM generate_series(n, 90000) i) / 90000 "
                 "FROM r) SELECT count(*) FROM r",
    "sets and windows": "SELECT count(*) FROM (SELECT rank() OVER (), generate_series(1, i) FROM generate_series(1, 9000000) i) s",
    "patterns": "SELECT count(*) FROM generate_series(1, 900000000) i WHERE 'a' ~ ANY (ARRAY[i::text, 'b'])",
    "catalog": "SELECT 1 FROM " + ", ".join(f"pg_type {name}" for name in "abcdefg") +
               " WHERE " + " + ".join(f"{name}.typlen" for name in "abcdefg") + " = 9999",
}


@pytest.fixture(scope="module")
def lone_worker():
    with Cluster(**CLUSTER_FLAGS) as cluster:
        cluster.sql(ADD_READER)
        yield cluster


def start_computing(pool, cluster, connection, statement):
    """Returns its future once the primary has worked on it for a while."""
    pid = cluster.primary()["pid"]
    before = cpu_seconds(pid)
    answer = pool.submit(connection.execute, statement)
    eventually(lambda: cpu_seconds(pid) > before + 0.5)
    return answer


@pytest.mark.parametrize("name", ONCE_QUADRATIC)
def test_searching_and_trimming_take_linear_time(lone_worker, name):
    expression, expected = ONCE_QUADRATIC[name]
    with lone_worker.connect(**READER) as connection:
        connection.execute("SET statement_timeout = '100s'")
        assert connection.execute(f"SELECT {expression}").fetchall() == [(expected,)]


@pytest.mark.parametrize("extended", [False, True])
@pytest.mark.parametrize("name", ENDLESS)
def test_a_timeout_ends_a_long_computation(lone_worker, name, extended):
    # The parser's trees for that one take all of a reader's share of memory, so it might not last until its timeout.
    login = {} if name == "planner" else READER
    overrun, state = Stopwatch(lone_worker, **login).overrun(ENDLESS[name], 400, extended)
    assert state == "57014"
    assert overrun < ALLOWANCE_S


def test_a_timeout_ends_a_statement_whose_key_is_computed_ahead_of_its_turn(lone_worker):
    lookup = "SELECT 1 FROM keyed WHERE id = (repeat('a', %s) LIKE '%%a' || repeat('_', %s) || 'b')::int"
    with lone_worker.connect() as connection:
        connection.execute("CREATE TABLE keyed (id int PRIMARY KEY)")
        connection.execute(lookup, (100000, 100000), prepare=True)
        connection.execute("SET statement_timeout = '1s'")
        with pytest.raises(psycopg.errors.QueryCanceled), connection.pipeline():
            connection.execute(lookup, (100000, 100000), prepare=True)
            connection.execute(lookup, (2000000, 1000000), prepare=True)


def test_a_cancel_does_not_wait_for_the_parser(lone_worker):
    pid = lone_worker.primary()["pid"]
    stopwatch = Stopwatch(lone_worker)

    # On a busy machine the parser may be done before we have looked, so one success is enough.
    def is_answered_while_the_parser_goes_on():
        with concurrent.futures.ThreadPoolExecutor() as pool, lone_worker.connect() as connection:
            answer = pool.submit(connection.execute, "SELECT 1 IN (" + "1," * 100000 + "1)")
            while not stopwatch.is_parsing() and not answer.done():
                time.sleep(0.001)
            connection.cancel()
            failure = answer.exception()
            answered_at = cpu_seconds(pid)
            eventually(lambda: not stopwatch.is_parsing())
            return isinstance(failure, psycopg.errors.QueryCanceled) and cpu_seconds(pid) > answered_at + 0.05

    eventually(is_answered_while_the_parser_goes_on)


@pytest.mark.parametrize("statement, state", [
    ("SELECT " + "/*" * 400000, "54001"),
    ("SELECT 1 " + "/**/" * 400000, "54001"),
    ("SELECT quote_ident(repeat('ab', 9000000)) ~ '(a|b)*a.{900}c'", "54000"),
], ids=["nested comments", "adjacent comments", "regular expression"])
def test_what_a_library_could_not_be_stopped_in_is_refused(lone_worker, statement, state):
    assert Stopwatch(lone_worker, **READER).overrun(statement, 100_000)[1] == state


@pytest.mark.parametrize("statement", [ENDLESS_LIKE, "SELECT md5(repeat('a', 3000000));" * 15000], ids=["like", "many statements"])
def test_others_are_served_beside_a_long_computation_until_it_is_cancelled(lone_worker, statement):
    with concurrent.futures.ThreadPoolExecutor() as pool, lone_worker.connect(**READER) as connection:
        answer = start_computing(pool, lone_worker, connection, statement)
        assert lone_worker.sql("SELECT 1") == [(1,)]
        connection.cancel()
        assert isinstance(answer.exception(timeout=60), psycopg.errors.QueryCanceled)
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_a_short_text_that_is_slow_to_scan_is_parsed_on_a_thread(lone_worker):
    stopwatch = Stopwatch(lone_worker)

    def is_seen_on_a_thread():
        with concurrent.futures.ThreadPoolExecutor() as pool, lone_worker.connect(**READER) as connection:
            answer = pool.submit(connection.execute, "SELECT " + "/*" * 3000 + "*/" * 3000)
            while not answer.done():
                if stopwatch.is_parsing():
                    return True

    eventually(is_seen_on_a_thread)


def test_a_crowd_of_regular_expressions_does_not_go_ahead_of_short_work(lone_worker):
    """They all arrive while the primary is paused, the short statement in their midst. The server's own clock gives the order."""
    pid = lone_worker.primary()["pid"]
    condition = "EXISTS (SELECT FROM pg_am WHERE amname !~ '[^a]{900}')"
    with contextlib.ExitStack() as stack:
        *crowd, short = [stack.enter_context(lone_worker.connect(**READER)).pgconn for _ in range(61)]
        os.kill(pid, signal.SIGSTOP)
        try:
            for number, client in enumerate(crowd):
                client.send_query(f"SELECT extract(epoch FROM clock_timestamp()) AS c{number} WHERE {condition}".encode())
                if number == len(crowd) // 2:
                    short.send_query(b"SELECT extract(epoch FROM clock_timestamp())")
        finally:
            os.kill(pid, signal.SIGCONT)
        results = [client.get_result() for client in [*crowd, short]]
        assert not any(result.error_message for result in results), results[0].error_message
        *others, own = [float(result.get_value(0, 0)) for result in results]
        for client in [*crowd, short]:
            assert client.get_result() is None
    assert sum(other < own for other in others) < len(crowd) / 4


def test_a_switchover_goes_through_beside_a_long_computation(start_cluster):
    cluster = start_cluster(database_workers=1)
    cluster.sql(ADD_READER)
    old = cluster.primary()["name"]
    with concurrent.futures.ThreadPoolExecutor() as pool, cluster.connect(**READER) as connection:
        answer = start_computing(pool, cluster, connection, ENDLESS_LIKE)
        with Writers(cluster) as writers:
            cluster.run("switchover")
            assert cluster.primary()["name"] != old
            writers.make_progress()
        assert isinstance(answer.exception(timeout=60), psycopg.OperationalError)


def test_the_log_has_a_thread_that_runs_no_statements(lone_worker):
    pid = lone_worker.primary()["pid"]
    threads = {(thread / "comm").read_text().strip(): thread for thread in Path(f"/proc/{pid}/task").iterdir()}

    def runs(name):
        return int((threads[name] / "schedstat").read_text().split()[2])

    # Only the heartbeats that renew the lease wake it.
    before = runs("reserved")
    eventually(lambda: runs("reserved") > before + 10)
    with concurrent.futures.ThreadPoolExecutor() as pool, lone_worker.connect(**READER) as connection:
        before = cpu_seconds(f"{pid}/task/{threads['database-0'].name}")
        start_computing(pool, lone_worker, connection, ENDLESS_LIKE)
        assert cpu_seconds(f"{pid}/task/{threads['database-0'].name}") > before + 0.25
        connection.cancel()


def test_the_watchdog_ignores_a_pause_that_is_longer_than_its_limit(start_cluster):
    cluster = start_cluster(**CLUSTER_FLAGS)
    pid = cluster.primary()["pid"]
    with concurrent.futures.ThreadPoolExecutor() as pool, cluster.connect() as connection:
        start_computing(pool, cluster, connection, ENDLESS_LIKE)
        cluster.signal("database-0", signal.SIGSTOP)
        time.sleep(11)
        cluster.signal("database-0", signal.SIGCONT)
        eventually(lambda: cluster.sql("SELECT 1"), tolerate=psycopg.Error)
        connection.cancel()
    assert cluster.primary()["pid"] == pid


@pytest.mark.parametrize("part", range(4))
def test_the_fuzzer_finds_no_statement_that_outlives_its_timeout(part):
    choices = random.Random(1)
    statements = Generator(choices).every_form(part, parts=4)
    assert list(find_late(statements, choices, longest_timeout_ms=300)) == []
