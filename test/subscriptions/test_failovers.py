"""N20: each transaction once, whole and in order, while either side fails."""
import os
import re
import subprocess
import time

import psycopg
import pytest

from harness import ROOT, Background, eventually
from postgres import Publisher

from . import ledger
from .pair import Pair, run_on

pytestmark = pytest.mark.slow


def fail_over(cluster):
    cluster.kill(cluster.primary()["name"])
    cluster.sql("SELECT 1")
    cluster.up()


def test_a_copy_in_parts_survives_a_failover(any_pair, start_cluster):
    source_dsn = any_pair.source_dsn
    with Pair(source_dsn, start_cluster(), any_pair.name + "_large") as pair:
        pair.both(ledger.SCHEMA)
        pair.source(ledger.open_accounts(filler_bytes=1900))
        # One part waits for this key, so the copy is certain to be unfinished.
        pair.target("CREATE FUNCTION waits(id int) RETURNS bool LANGUAGE sql AS "
                    "'SELECT CASE WHEN id = 19999 THEN pg_advisory_xact_lock(1) IS NOT NULL ELSE true END';"
                    "ALTER TABLE account ADD CHECK (waits(id)); CREATE ROLE clerk; ALTER TABLE account OWNER TO clerk")
        writers = Background(lambda: ledger.keep_transferring(pair.source_dsn, writers.stopping), count=2)
        with writers, psycopg.connect(pair.target_dsn, autocommit=True) as holder:
            holder.execute("SELECT pg_advisory_lock(1)")
            pair.subscribe()
            eventually(lambda: pair.target("SELECT count(*) FROM account")[0][0] > 0)
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
                pair.target("INSERT INTO account VALUES (0, 0, 0)")
            eventually(lambda: "is copying; it has 2 of 3 tables" in pair.cluster.run("status").stdout)
            fail_over(pair.cluster)
            pair.catch_up()
            assert pair.target(ledger.IS_BALANCED) == [(True,)]
        pair.catch_up()
        assert pair.target(ledger.SUMS) == pair.source(ledger.SUMS)


def test_the_stream_survives_failovers_on_both_sides(start_cluster):
    publisher, subscriber = start_cluster(), start_cluster()
    with Pair(publisher.dsn, subscriber, "books") as pair:
        pair.both(ledger.SCHEMA)
        pair.source(ledger.open_accounts())
        pair.subscribe()
        pair.catch_up()
        writers = Background(lambda: ledger.keep_transferring(pair.source_dsn, writers.stopping), count=3)
        with writers:
            for cluster in subscriber, publisher, subscriber, publisher:
                fail_over(cluster)
                (entries,), = pair.source("SELECT count(*) FROM entry")
                while pair.target("SELECT count(*) FROM entry")[0][0] < entries + 200:
                    assert pair.target(ledger.IS_BALANCED) == [(True,)]
        pair.catch_up()
        assert pair.target(ledger.SUMS) == pair.source(ledger.SUMS)


class Application(Background):
    """It does as the words say that the guide's commands write into a file."""

    def __init__(self, places, directory):
        super().__init__(self._work)
        self._places, self._order, self._done = places, directory / "order", directory / "done"
        self.commits, self.longest_pause_s = 0, 0
        self._order.write_text("POSTGRES")
        for word in "paused", *places:
            (directory / word).write_text(f"echo {word} >next; mv next order; until grep -qs {word} done; do sleep 0.01; done")

    def _work(self):
        place, session, last_commit = None, None, time.monotonic()
        while not self.stopping.wait(0.001):
            if (order := self._order.read_text().strip()) != place:
                place = order
                session = session and session.close()
                session = place in self._places and psycopg.connect(self._places[place], autocommit=True)
                self._done.write_text(place)
            if session:
                ledger.transfer(session)
                self.commits += 1
                self.longest_pause_s = max(self.longest_pause_s, time.monotonic() - last_commit)
                last_commit = time.monotonic()


@pytest.mark.timing
def test_the_guide_moves_a_ledger_that_trades(start_cluster, tmp_path):
    cluster = start_cluster()
    steps = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/guide/moving-in.md").read_text(), re.DOTALL)
    script = "echo step; read\n".join(steps)
    with Publisher() as postgres:
        places = {"POSTGRES": postgres.dsn, "SPILLWAY": cluster.dsn}
        run_on(postgres.dsn, ledger.SCHEMA + ";" + ledger.open_accounts(filler_bytes=1000))
        commands = {"PAUSE": "sh paused", "RESUME": "sh POSTGRES", "SWITCH": "sh SPILLWAY"}
        with Application(places, tmp_path) as application, subprocess.Popen(
                ["bash", "-euo", "pipefail", "-c", script], env=os.environ | places | commands, cwd=tmp_path, text=True,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
            for step, _ in enumerate(line for line in shell.stdout if line == "step\n"):
                if step in (1, 2):  # During the copy, and during the stream.
                    fail_over(cluster)
                print(file=shell.stdin, flush=True)
            assert shell.wait() == 0
            commits = application.commits
            eventually(lambda: application.commits > commits + 200)
        assert application.longest_pause_s < 5
        assert cluster.sql("SELECT count(*) FROM entry") == [(2 * application.commits,)]
        assert cluster.sql(ledger.IS_BALANCED) == [(True,)]
        eventually(lambda: run_on(postgres.dsn, ledger.SUMS) == cluster.sql(ledger.SUMS))
        print("longest pause", application.longest_pause_s)
