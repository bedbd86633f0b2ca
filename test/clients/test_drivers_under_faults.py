"""R21: stock drivers meet a failover or an outage between two of their messages, and are judged by what their application was told.

Each program in tills/ reads the number of a payment, tries to post it, and prints "committed" with the legs that it believes to be
stored, or "failed" with a SQLSTATE. One copy runs for each place, and all wait at theirs for the same fault.
With EVERY_PLACE=1, as in `make driver-test`, no place is left out."""
import contextlib
import itertools
import math
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import eventually

from .relay import Relay

PROGRAMS = Path(__file__).with_name("tills")
JARS = ":".join(f"/usr/share/java/{name}.jar" for name in ("postgresql", "HikariCP", "slf4j-api", "slf4j-nop"))
PYTHON = ["/usr/bin/python3", "-B"]
DRIVERS = {
    "dbd_pg": ["perl", PROGRAMS / "dbd_pg.pl"],
    "odbc": [*PYTHON, PROGRAMS / "odbc.py"],
    "jdbc_in_hikari": ["java", "-Xmx48m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", JARS + ":.", "Pooled"],
    "psycopg_nested_blocks": [*PYTHON, PROGRAMS / "with_psycopg.py", "nested_blocks"],
    "psycopg_pipeline": [*PYTHON, PROGRAMS / "with_psycopg.py", "pipeline"],
    "psycopg_block_in_pipeline": [*PYTHON, PROGRAMS / "with_psycopg.py", "block_in_pipeline"],
    "asyncpg": [*PYTHON, PROGRAMS / "with_asyncpg.py"],
    "active_record": ["ruby", PROGRAMS / "active_record.rb"],
}
PLACES_OF_A_SAMPLE = 6
AT_ONCE = 24
LONGER_THAN_A_REFUSAL_S = 8
payments = itertools.count(1)


class Till:
    def __init__(self, command, login, directory):
        self.relay = Relay((login["host"], login["port"]))
        environment = os.environ | {"PGHOST": "127.0.0.1", "PGPORT": str(self.relay.port), "PGSSLMODE": "disable",
                                    "PGUSER": login["user"], "PGPASSWORD": login["password"], "PGDATABASE": login["dbname"]}
        self._process = subprocess.Popen(command, env=environment, cwd=directory, text=True,
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.attempts = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.relay.close()
        with self._process:
            self._process.kill()

    def await_login(self):
        assert self._process.stdout.readline() == "ready\n"

    def pay(self):
        payment = next(payments)
        print(payment, file=self._process.stdin, flush=True)
        self.attempts.append((payment, self._process.stdout.readline().split()))


@contextlib.contextmanager
def failover(cluster):
    eventually(lambda: [node["state"] for node in cluster.nodes("standby")] == ["up"])
    old = cluster.primary()["name"]
    cluster.kill(old)
    eventually(lambda: any(node["name"] != old for node in cluster.nodes("primary")))
    yield
    cluster.up()


@contextlib.contextmanager
def outage(cluster):
    keepers = [node["name"] for node in cluster.nodes("storage")][:2]
    for name in keepers:
        cluster.signal(name, signal.SIGSTOP)
    try:
        time.sleep(1)  # Until the lease has run out. A till that it still serves is judged all the same.
        yield
    finally:
        for name in keepers:
            cluster.signal(name, signal.SIGCONT)
    eventually(lambda: cluster.sql("UPDATE heartbeat SET beats = beats + 1 RETURNING 1"), tolerate=psycopg.OperationalError)


def complaints_about(till, stored, retryable):
    """The first attempt has met the fault, and the second came afterwards."""
    farewells = till.relay.farewells
    for payment, told in till.attempts:
        legs = sorted(number for of_payment, number in stored if of_payment == payment)
        if told[:1] == ["committed"]:
            if legs != [int(number) for number in told[1:]]:
                yield f"it was told {told}, and the legs {legs} are stored"
        elif told[:1] != ["failed"]:
            yield f"it says {told}"
        elif legs and not ("08007" in farewells and len(legs) == till.legs):
            yield f"it was told {told}, and the legs {legs} are stored"
        elif not farewells and (told[1:] != [retryable] or payment == till.attempts[-1][0]):
            yield f"it was told {told}, so it cannot retry on its connection"


def meet(cluster, fault, tills):
    has_gateway = bool(cluster.nodes("gateway"))
    with ThreadPoolExecutor(len(tills)) as threads:
        try:
            attempts = {till: threads.submit(till.pay) for till in tills}
            eventually(lambda: all(till.relay.has_stopped.is_set() or attempt.done() for till, attempt in attempts.items()))
            with fault(cluster):
                for till in tills:
                    till.relay.may_go_on.set()
                # A gateway holds a commit that is in doubt until the log is back, so such a till hears nothing before that.
                end = time.monotonic() + LONGER_THAN_A_REFUSAL_S if has_gateway and fault is outage else math.inf
                eventually(lambda: time.monotonic() > end
                           or all(till.relay.has_refusal.is_set() or attempt.done() for till, attempt in attempts.items()))
        finally:
            for till in tills:
                till.relay.may_go_on.set()
                till.relay.may_hear_refusal.set()
    for till in tills:
        till.pay()


@pytest.mark.slow
@pytest.mark.parametrize("fault, retryable", [(failover, "40001"), (outage, "53000")], ids=["failover", "outage"])
@pytest.mark.parametrize("driver", DRIVERS)
def test_the_application_learns_what_became_of_its_payment(start_cluster, tmp_path, driver, fault, retryable):
    cluster = start_cluster(gateways=1) if fault is failover else start_cluster(standbys=0)
    cluster.sql("CREATE TABLE leg (payment int, number int, id bigint PRIMARY KEY GENERATED ALWAYS AS (payment * 10 + number) STORED);"
                "CREATE TABLE heartbeat (beats int); INSERT INTO heartbeat VALUES (0)")
    if driver == "jdbc_in_hikari":
        subprocess.run(["javac", "-cp", JARS, "-d", tmp_path, PROGRAMS / "Pooled.java"], check=True)
    login = cluster.login()
    with Till(DRIVERS[driver], login, tmp_path) as rehearsal:
        rehearsal.await_login()
        rehearsal.relay.arm(None)
        rehearsal.pay()
        verdict, *legs = rehearsal.attempts[0][1]
        assert verdict == "committed"
        places = range(rehearsal.relay.count)
    if not os.environ.get("EVERY_PLACE"):
        places = sorted({len(places) - 1 - step * len(places) // PLACES_OF_A_SAMPLE for step in range(PLACES_OF_A_SAMPLE)})

    complaints = []
    for first in range(0, len(places), AT_ONCE):
        with contextlib.ExitStack() as stack:
            tills = {place: stack.enter_context(Till(DRIVERS[driver], login, tmp_path)) for place in places[first:first + AT_ONCE]}
            for place, till in tills.items():
                till.legs = len(legs)
                till.await_login()
                till.relay.arm(place)
            meet(cluster, fault, list(tills.values()))
        stored = cluster.sql("SELECT payment, number FROM leg")
        complaints += [f"With the fault before message {place}, {complaint}:\n" + "\n".join(till.relay.transcript)
                       for place, till in tills.items() for complaint in complaints_about(till, stored, retryable)]
    assert not complaints, "\n\n".join(complaints)
