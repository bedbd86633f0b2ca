"""Clients that share a gateway's link notice nothing of each other (N10, N12). Most of these have gone wrong in other proxies."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from clients.raw import SYNC, Raw, bind, execute, frame, parse, query, run
from harness import eventually, resident_bytes

from .helpers import (
    await_statement,
    call,
    connect_through,
    dsn_through,
    gateway_address,
    one,
    read_to_end,
    relay_to,
    startup_packet,
    state_of,
)

FLUSH = frame(b"H")
COPY_DONE = frame(b"c")


@pytest.mark.parametrize("number", [0, 1])
def test_a_cancel_request_works_through_any_gateway_and_hits_only_its_session(cluster, number):
    sleep = "SELECT pg_sleep(600)"
    with relay_to(gateway_address(cluster)) as relay, connect_through(cluster) as other, ThreadPoolExecutor() as pool:
        with connect_through(cluster, port=relay.port) as sleeper:
            slept = pool.submit(state_of, sleeper, sleep)
            await_statement(cluster, sleep)
            bystander = pool.submit(state_of, other, "SELECT pg_sleep(0.2)")
            relay.target = gateway_address(cluster, number)
            sleeper.cancel()
            assert (slept.result(), bystander.result()) == ("57014", None)


def test_a_cancel_request_that_has_returned_stops_no_later_statement(cluster):
    with connect_through(cluster) as connection:
        for _ in range(100):
            connection.cancel()
            assert state_of(connection, "SELECT pg_sleep(0.002)") is None


UNUSUAL_REQUESTS = {
    "syncs alone": ([SYNC * 3], 3),
    "a query while an error is skipped": ([run("SELECT 1/0") + query("SELECT 2") + SYNC], 1),
    "parse, describe and close without a sync": (
        [parse("SELECT 3", "s") + frame(b"D", b"Ss\0") + FLUSH, frame(b"C", b"Ss\0"), query("SELECT 4") + bind("s") + SYNC], 2),
    "syncs that a copy swallows": ([run("COPY copied FROM STDIN") + SYNC, frame(b"d", b"1\n") + SYNC + FLUSH, COPY_DONE + SYNC], 1),
    "copy data after its copy has failed": ([query("COPY copied FROM STDIN") + frame(b"d", b"x\n"), frame(b"d", b"1\n") + COPY_DONE], 1),
    "an empty query and a suspended portal": ([query("") + parse("SELECT generate_series(1, 3)") + bind() + execute(rows=2) + SYNC], 2),
}


@pytest.mark.parametrize("name", UNUSUAL_REQUESTS)
def test_unusual_requests_get_the_replies_that_they_get_directly(cluster, name):
    cluster.sql("CREATE TABLE IF NOT EXISTS copied (n int)")
    pieces, round_trips = UNUSUAL_REQUESTS[name]

    def replies(dsn):
        with Raw(dsn) as raw:
            for piece in [*pieces, query("SELECT 'next'")]:
                raw.send(piece)
            return [raw.answer() for _ in range(round_trips + 1)]

    through = replies(dsn_through(cluster))
    assert through == replies(cluster.status()["dsn"])
    assert through[-1] == "T D(next) C(SELECT 1) Z(I)"


def test_nothing_of_a_session_is_left_for_the_next_client(cluster):
    with Raw(dsn_through(cluster)) as first:
        first.send(query("SET search_path = elsewhere; SET default_transaction_read_only = on") + parse("SELECT 1", "mine") + SYNC)
        assert (first.outcome(), first.outcome()) == ([], [])
        with Raw(dsn_through(cluster)) as beside:
            assert beside.send(bind("mine") + SYNC).outcome() == ["26000"]
    with Raw(dsn_through(cluster)) as after:
        assert after.send(bind("mine") + SYNC).outcome() == ["26000"]
        assert "elsewhere" not in after.send(query("SHOW search_path")).answer()
        assert "D(off)" in after.send(query("SHOW transaction_read_only")).answer()


def test_the_rest_of_a_long_message_never_runs_as_another_client(cluster):
    cluster.sql("CREATE TABLE smuggled (n int)")
    hidden = query("INSERT INTO smuggled VALUES (1)") * 20_000
    for cut in (5, 100_000, len(hidden)):
        with Raw(dsn_through(cluster)) as leaver:
            leaver.send(frame(b"d", hidden + b"end")[:cut])
        with connect_through(cluster) as successor:
            assert one(successor, "SELECT count(*) FROM smuggled") == 0


def test_what_is_sent_before_the_login_has_ended_never_runs(cluster):
    with call(gateway_address(cluster)) as stranger:
        stranger.sendall(startup_packet("spillway") + query("CREATE TABLE too_early (n int)"))
        assert b"08P01" in read_to_end(stranger)
    assert cluster.sql("SELECT to_regclass('too_early')") == [(None,)]


@pytest.mark.parametrize("message", [b"Q\0\0\0\2", b"?\0\0\0\4", b"Q\x7f\xff\xff\xff"])
def test_a_malformed_message_ends_its_client_alone(cluster, message):
    with connect_through(cluster) as bystander, Raw(dsn_through(cluster)) as raw:
        bystander.execute("BEGIN")
        assert raw.send(message).outcome() in (["08P01", "closed"], ["54000", "closed"])
        assert one(bystander, "SELECT 1") == 1
    assert cluster.metrics("gateway-0")["spillway_gateway_lost_links_total"] == 0


def test_logins_that_stall_or_fail_hold_up_nobody(cluster):
    address = gateway_address(cluster)
    stalled = [call(address) for _ in range(50)]
    for caller in stalled[::2]:
        caller.sendall(startup_packet("spillway"))
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect_through(cluster, user="nobody", password="wrong")
    with connect_through(cluster, connect_timeout=5) as connection:
        assert one(connection, "SELECT 1") == 1
    for caller in stalled:
        caller.close()


def test_a_client_that_reads_nothing_costs_little_memory_and_delays_nobody(cluster):
    flood = "SELECT repeat('x', 1000) FROM generate_series(1, 10000000)"
    gateway = cluster.node("gateway-0")["pid"]
    before = resident_bytes(gateway)
    with Raw(dsn_through(cluster)) as deaf, connect_through(cluster) as other:
        deaf.send(query(flood))
        eventually(lambda: cluster.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"))
        assert [one(other, "SELECT %s::int", (n,)) for n in range(200)] == list(range(200))
        assert resident_bytes(gateway) - before < 16 << 20


def test_many_clients_each_get_their_own_answers(cluster):
    dsn = dsn_through(cluster)

    def ask(client):
        with psycopg.connect(dsn, autocommit=True) as connection:
            for size in (1, 3000, 40_000, 300_000) * 3:
                text = f"{client:04}" * size
                assert one(connection, "SELECT %s::text", (text,)) == text

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(ask, range(32)))


def test_the_primary_sees_the_real_client(cluster):
    with connect_through(cluster) as connection, Raw(dsn_through(cluster)) as raw:
        port = raw.socket.getsockname()[1]
        assert one(connection, "SELECT count(*) FROM pg_stat_activity WHERE client_port = %s", (port,)) == 1


def test_tls_ends_at_the_gateway_and_channel_binding_holds(start_cluster):
    cluster = start_cluster(gateways=1, tls=True, standbys=0)
    with connect_through(cluster, sslmode="require", channel_binding="require") as connection:
        assert connection.pgconn.ssl_in_use
        assert one(connection, "SELECT length(%s)", ("x" * 1_000_000,)) == 1_000_000
        connection.cancel()


def test_each_worker_of_the_primary_gets_equally_many_links(start_cluster):
    cluster = start_cluster(gateways=1, gateway_workers=3, database_workers=2, standbys=0)
    eventually(lambda: cluster.metrics("gateway-0")["spillway_gateway_live_links"] == 4)
    assert cluster.metrics("gateway-0")["spillway_gateway_links"] == 4
