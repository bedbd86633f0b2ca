"""The load generator sends what the yardstick sends, lives through failovers, and notices a server that lies."""
import contextlib
import json
import re
import signal
import socket
import socketserver
import subprocess
import threading
from collections import Counter
from pathlib import Path

import psycopg
import pytest

from harness import ROOT, SPILLWAY, eventually
from postgres import Postgres

SCALE = 2**20  # 1,716 wallets.
YARDSTICK = ROOT / "bench" / "yardstick" / "payments"


def yardstick(command, dsn, *flags):
    subprocess.run([YARDSTICK, command, f"--dsn={dsn}", f"--scale={SCALE}", *flags], check=True, capture_output=True)


@contextlib.contextmanager
def generator(dsn, **flags):
    flags = {"dsn": dsn, "scale": SCALE, "clients": 8, "threads": 2, "warmup": 0, "seconds": 1} | flags
    with subprocess.Popen([SPILLWAY.parent / "load_generator", *(f"--{name.replace('_', '-')}={value}" for name, value in flags.items())],
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def outcome(process):
    *seconds, summary = map(json.loads, process.stdout)
    return summary | {"exit": process.wait(), "seconds": seconds}


def run(dsn, **flags):
    with generator(dsn, **flags) as process:
        return outcome(process)


class LoggingPostgres(Postgres):
    SETTINGS = Postgres.SETTINGS | {"log_statement": "all", "log_parameter_max_length": 0}

    def take_executed_statements(self):
        log = Path(self.directory, "log")
        texts = re.findall(r"execute \w+: (.*(?:\n\t.*)*)", log.read_text())
        log.write_text("")
        return Counter(" ".join(text.split()) for text in texts)


@pytest.fixture(scope="module")
def shared_postgres():
    with LoggingPostgres() as server:
        yield server


@pytest.fixture
def postgres(shared_postgres):
    yardstick("load", shared_postgres.dsn)
    shared_postgres.take_executed_statements()
    return shared_postgres


@contextlib.contextmanager
def tampering(server, request=lambda sent: sent, reply=lambda answered: answered):
    """Gives the connection string of a proxy that rewrites what passes. An empty reply cuts the connection."""
    port = int(psycopg.conninfo.conninfo_to_dict(server.dsn)["port"])

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", port)) as behind, behind.makefile("rb") as answers:
                while sent := self.request.recv(65536):
                    behind.sendall(request(sent))
                    answered = header = b""
                    while not header.startswith(b"Z") and (header := answers.read(5)):
                        answered += header + answers.read(int.from_bytes(header[1:]) - 4)
                    if not (answered := reply(answered)):
                        return
                    self.request.sendall(answered)

    class Proxy(socketserver.ThreadingTCPServer):
        request_queue_size = 64

    with Proxy(("127.0.0.1", 0), Relay) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.02]).start()
        try:
            yield f"{server.dsn} port={proxy.server_address[1]} sslmode=disable"
        finally:
            proxy.shutdown()


def first_commits_get(answer, count):
    left = iter(range(count))
    return lambda answered: answer if b"COMMIT" in answered and next(left, None) is not None else answered


def replacing(old, new):
    assert len(old) >= len(new)
    return lambda message: message.replace(old, new.ljust(len(old)))


def test_it_sends_the_statements_of_the_yardstick_in_their_shares(postgres):
    theirs, ours = Counter(), Counter()
    while len(theirs.keys() - {"SELECT 1;"}) < 8:
        yardstick("run", postgres.dsn, "--clients=4", "--threads=1", "--warmup=0", "--seconds=1", "--rate=1000")
        theirs += postgres.take_executed_statements()
    while ours["COMMIT;"] < 8000:
        assert run(postgres.dsn)["exit"] == 0
        ours += postgres.take_executed_statements()
    assert ours.keys() | {"SELECT 1;"} == theirs.keys() | {"SELECT 1;"}
    counts = [sum(count for text, count in ours.items() if word in text) for word in ("COMMIT", "AS spent", "AS paid", "AS posted")]
    for count, share in zip(counts, (0.80, 0.15, 0.04, 0.01), strict=True):
        assert abs(count - share * sum(counts)) < 6 * (share * (1 - share) * sum(counts)) ** 0.5  # Six standard deviations.


@pytest.mark.slow
@pytest.mark.parametrize("fault, tls, depth", [(signal.SIGKILL, True, 1), (signal.SIGSTOP, None, 1), (signal.SIGSTOP, True, 8)])
def test_it_goes_on_through_a_failover_and_counts_the_wait(start_cluster, fault, tls, depth):
    cluster = start_cluster(tls=tls)
    yardstick("load", cluster.dsn)
    first, loaded = cluster.primary()["name"], cluster.counters()["commits"]
    with generator(cluster.dsn, rate=500, clients=100 // depth, depth=depth, seconds=8, timeout_ms=1000) as process:
        eventually(lambda: cluster.counters()["commits"] > loaded + 50)
        cluster.signal(first, fault)
        result = outcome(process)
    assert (result["exit"], result["wrong"]) == (0, {}), result
    assert cluster.primary()["name"] != first and result["reconnects"] > 0 and result["in_doubt"] > 0
    assert result["max_ms"] >= (1000 if fault == signal.SIGSTOP else 50)
    assert cluster.sql("SELECT count(*) - 4 * (SELECT count(*) FROM wallet) FROM payment") == [(result["payments"],)]
    assert [line["second"] for line in result["seconds"]] == list(range(1, 9))

    refused = run(cluster.dsn + " password=wrong", timeout_ms=1000)
    assert refused["exit"] == 2 and "28P01" in refused["error"]


def test_latency_counts_from_when_a_payment_was_due(postgres):
    """One connection answers each in a millisecond or so, but falls ever further behind this rate."""
    result = run(postgres.dsn, clients=1, rate=1_000_000)
    assert result["exit"] == 0 and result["p50_ms"] > 400
    assert result["tps"] + result["unsent"] == pytest.approx(1_000_000, rel=0.01)


def test_a_payment_whose_answer_is_lost_is_posted_once(postgres):
    with tampering(postgres, reply=first_commits_get(b"", 3)) as dsn:
        result = run(dsn, clients=20, timeout_ms=60_000)
    assert (result["exit"], result["in_doubt"], result["already_posted"]) == (0, 3, 3), result


def test_it_goes_on_if_it_then_loses_the_connection_at_the_rollback(postgres):
    lose_commits = first_commits_get(b"", 3)
    with tampering(postgres, reply=lambda answered: b"" if b"ROLLBACK" in answered else lose_commits(answered)) as dsn:
        result = run(dsn, timeout_ms=60_000)
    assert (result["exit"], result["already_posted"]) == (0, 3), result


def test_with_a_depth_it_sends_so_many_before_the_first_reply(postgres):
    syncs = []

    def count(sent):
        syncs.append(sent.count(b"S\0\0\0\4"))
        return sent

    with tampering(postgres, request=count) as dsn, generator(dsn, clients=1, depth=20):
        eventually(lambda: max(syncs, default=0) > 1)
    assert max(syncs) == 20


@pytest.mark.parametrize("flags", [{}, {"rate": 2000}])
def test_with_a_depth_it_sends_again_what_a_failed_payment_has_taken_with_it(postgres, flags):
    with psycopg.connect(postgres.dsn) as connection:
        connection.execute("""CREATE OR REPLACE FUNCTION hiccup() RETURNS trigger LANGUAGE plpgsql AS $$
                              BEGIN IF random() < 0.05 THEN RAISE serialization_failure; END IF; RETURN NEW; END $$;
                              CREATE TRIGGER hiccup BEFORE UPDATE ON merchant FOR EACH ROW EXECUTE FUNCTION hiccup()""")
    result = run(postgres.dsn, depth=16, timeout_ms=60_000, **flags)
    assert (result["exit"], result["in_doubt"], list(result["errors"])) == (0, 0, ["40001"]), result


REFUSAL = b"E\0\0\0\x0cC53200\0\0" + b"Z\0\0\0\x05I"
LIES = {
    "refused payment was posted": {"reply": first_commits_get(REFUSAL, 1)},
    "payment did not change its three rows": {"reply": replacing(b"UPDATE 1", b"UPDATE 0")},
    "payment posted twice": {"reply": replacing(b"INSERT 0 0", b"INSERT 0 1")},
    "acknowledged payment is missing": {"request": replacing(b"AND id = $2", b"AND -id= $2")},
    "balance differs from payments": {"request": replacing(b"(SELECT sum(amount)", b"(SELECT max(amount)")},
    "wallets differ from payments": {"request": replacing(b"balance = balance - $1", b"balance=balance-2*$1")},
    "merchants differ from payments": {"request": replacing(b"balance + $1", b"balance - $1")},
    "posted payments differ from acknowledged ones": {"request": replacing(b"COMMIT;", b"ABORT;"),
                                                      "reply": lambda answered: answered.replace(b"\x0dROLLBACK", b"\x0bCOMMIT")},
}


@pytest.mark.parametrize("complaint", LIES)
def test_a_wrong_answer_is_noticed(postgres, complaint):
    with tampering(postgres, **LIES[complaint]) as dsn:
        result = eventually(lambda: (found := run(dsn, timeout_ms=60_000))["wrong"] and found)  # One in 100 is a resend.
    assert result["exit"] == 1 and complaint in result["wrong"], result


@pytest.mark.parametrize("addition, flags, complaint", [
    ("", {"scale": 1024}, "give the --scale"),
    (" sslmode=require", {}, "has no TLS"),
    (" dbname=missing", {}, "3D000"),
    (" nonsense", {}, "--dsn"),
])
def test_a_mistake_is_named(postgres, addition, flags, complaint):
    result = run(postgres.dsn + addition, **flags)
    assert result["exit"] == 2 and complaint in result["error"]
