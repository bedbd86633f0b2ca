"""The work that runs beside payments. A job is a context manager that prepares, yields the work that is to be timed,
and cleans up, so that it can be done again and again. None of them changes the books."""
import contextlib
import functools
import itertools
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import eventually

FLOOD_CLIENTS, FLOOD_UNIT = 64, 10_000


class Failed(Exception):
    pass


def at_once(works):
    with ThreadPoolExecutor(len(works)) as threads:
        for doing in [threads.submit(work) for work in works]:
            doing.result()


def fetch_until(urls, end):
    fetched = 0
    for url in itertools.cycle(urls):
        if time.time() >= end:
            return fetched
        with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=30) as page:  # A node may refuse a flood.
            page.read()
            fetched += 1


class Jobs:
    def __init__(self, cluster, args, scratch):
        self._cluster, self._args, self._scratch = cluster, args, scratch
        self._wallets = 1_800_000_000 // args.scale
        self._numbers = itertools.count(1)
        self._loaded_at = self._sql("SELECT now()")
        self._copied = []  # Conditions that find the rows of each COPY that are still there.

    def _sql(self, text):
        """psql gives way, as the senders of the floods do."""
        done = subprocess.run(["chrt", "--idle", "0", "psql", "-XqAt", "-v", "ON_ERROR_STOP=1", self._cluster.dsn, "-c", text],
                              capture_output=True, text=True)
        if done.returncode:
            raise Failed(done.stderr.strip().splitlines()[0])
        return done.stdout.strip()

    def _command(self, *words):
        done = self._cluster.run(*words, check=False)
        if done.returncode:
            raise Failed((done.stdout + done.stderr).strip().splitlines()[-1])

    @contextlib.contextmanager
    def _statements(self, *texts):
        """Their sessions are opened beforehand. Starting thirty programs on the primary's cores is no part of the job."""
        def execute(session, text):
            try:
                session.execute(text)
            except psycopg.Error as error:
                raise Failed(str(error).splitlines()[0]) from error

        with contextlib.ExitStack() as sessions:
            works = [functools.partial(execute, sessions.enter_context(self._cluster.connect()), text) for text in texts]
            yield lambda: at_once(works)

    def nothing(self):
        return contextlib.nullcontext(lambda: time.sleep(self._args.seconds))

    def reports(self):
        """Each computes for a few seconds, on rows that are in the cache."""
        rounds = self._args.report_rows // max(100, 3_000_000 // self._args.scale)
        report = f"SELECT count(*), max(balance % day) FROM merchant, generate_series(1, {rounds}) day WHERE (id + day) % 7 <> 0"
        return self._statements(*[report] * self._args.reports)

    def joins(self):
        """Reports that look wallets up by key, and so wait for pages between their slices."""
        return self._statements(*(f"SELECT sum(balance % 7) FROM generate_series(1, {self._args.report_rows // 100}) n "
                                  f"JOIN wallet ON id = (n::bigint * 7919 + {report * 104729}) % {self._wallets}"
                                  for report in range(self._args.reports)))

    def scans(self):
        """The yardstick's audit reads both large tables in this way, and two sorts of all wallets spill beside it."""
        scans = ["SELECT sum(balance), sum(id * balance) FROM wallet", "SELECT sum(amount), sum(wallet * amount) FROM payment",
                 "SELECT merchant, sum(amount) FROM payment GROUP BY merchant ORDER BY merchant"]
        sorts = [f"SELECT id FROM wallet ORDER BY balance OFFSET {self._wallets - 1}",
                 f"SELECT substr(profile, 1, 100) FROM wallet ORDER BY balance DESC OFFSET {self._wallets - 1}"]

        def scan(place, text):
            time.sleep(place / 50)  # Or they would go in step, and share their fetches.
            self._sql(text)

        return contextlib.nullcontext(lambda: at_once([functools.partial(scan, *job) for job in enumerate(sorts + scans * self._args.audits)]))

    def update(self):
        """These rows share their leaves with the payments that are posted meanwhile."""
        return self._statements(f"UPDATE payment SET memo = '{next(self._numbers):04}' || substr(memo, 5) "
                                f"WHERE wallet < {self._args.rows // 4} AND posted_at < '{self._loaded_at}'")

    @contextlib.contextmanager
    def copy(self):
        """The rows belong to wallets that were closed, since the traffic checks the sum of every open wallet's payments."""
        wallets = self._args.rows // 4
        first, path = self._wallets + next(self._numbers) * wallets, self._scratch / "rows"
        with open(path, "w") as rows:
            subprocess.run(["awk", f'BEGIN {{ for (n = 0; n < {4 * wallets}; n++) '
                            f'printf "%.0f\\t%d\\t%d\\t%d\\t%048d\\n", {first} + int(n / 4), n, n % 100, 1 + n % 9999, n }}'], stdout=rows, check=True)

        def work():
            self._sql(f"\\copy payment (wallet, id, merchant, amount, memo) FROM '{path}'")
            self._copied.append(f"wallet >= {first} AND wallet < {first + wallets}")

        yield work
        path.unlink()

    def delete(self):
        if not self._copied:
            with self.copy() as work:
                work()
        return self._statements(f"DELETE FROM payment WHERE {self._copied.pop(0)}")

    def delete_what_was_copied(self):
        self._sql(f"DELETE FROM payment WHERE wallet >= {self._wallets}")

    @contextlib.contextmanager
    def index(self):
        yield lambda: self._sql("CREATE INDEX payment_by_merchant ON payment (merchant, posted_at)")
        self._sql("DROP INDEX IF EXISTS payment_by_merchant")

    def alter(self):
        """On each table a change of the catalog alone and one that checks every row, and a rewrite of the hottest table."""
        n = next(self._numbers)
        changes = [f"{table} {change}" for table in ("wallet", "merchant")
                   for change in (f"ADD COLUMN note_{n} text", f"ADD CONSTRAINT {table}_{n} CHECK (id >= 0)")]
        changes.append(f"merchant ADD COLUMN sample_{n} double precision DEFAULT random()")
        return contextlib.nullcontext(lambda: [self._sql(f"ALTER TABLE {change}") for change in changes])

    def rewrite(self):
        return self._statements(f"ALTER TABLE wallet ADD COLUMN sample_{next(self._numbers)} double precision DEFAULT random()")

    @contextlib.contextmanager
    def backup(self):
        place = self._cluster.directory / "working-day-backup"
        yield lambda: self._command("backup", "--to", place)
        shutil.rmtree(place, ignore_errors=True)

    def verify(self):
        return contextlib.nullcontext(lambda: self._command("verify"))

    def refill(self):
        """A memory node is killed and comes back empty. It is over when the cluster is healthy and no page is left to move."""
        primary, victim = self._cluster.primary()["name"], self._cluster.nodes("memory")[0]["name"]

        def is_settled():
            return self._cluster.metrics(primary).get("spillway_refill_under_way", 0) == 0 and \
                all(node["state"] == "up" for node in self._cluster.nodes("memory"))

        def work():
            self._cluster.signal(victim, signal.SIGKILL)
            time.sleep(1)
            self._cluster.up()
            time.sleep(1)
            eventually(is_settled, timeout_s=600)

        return contextlib.nullcontext(work)

    def logins(self):
        """The floods come from this machine, so their senders give way to the cluster and to pgbench."""
        script = self._cluster.directory / "login.sql"
        script.write_text("SELECT 1;")

        def work():
            done = subprocess.run(["chrt", "--idle", "0", "pgbench", "-nC", f"-c{FLOOD_CLIENTS}", f"-j{FLOOD_CLIENTS}", f"-T{self._args.seconds}",
                                   f"-f{script}", self._cluster.dsn], capture_output=True, text=True)
            if done.returncode:
                raise Failed(done.stderr.strip().splitlines()[0])
            return int(re.search(r"actually processed: (\d+)", done.stdout)[1]) / FLOOD_UNIT

        return contextlib.nullcontext(work)

    @contextlib.contextmanager
    def metrics(self):
        """Half of the senders ask the primary, and the rest ask the storage nodes and two memory nodes."""
        primary = [self._cluster.primary()["metrics_url"]]
        others = [node["metrics_url"] for node in self._cluster.nodes("storage") + self._cluster.nodes("memory")[-2:]]
        with multiprocessing.Pool(FLOOD_CLIENTS, os.sched_setscheduler, [0, os.SCHED_IDLE, os.sched_param(0)]) as senders:
            def work():
                end = time.time() + self._args.seconds
                return sum(senders.starmap(fetch_until, [(primary, end), (others, end)] * (FLOOD_CLIENTS // 2), 1)) / FLOOD_UNIT

            yield work

    @contextlib.contextmanager
    def all(self):
        with contextlib.ExitStack() as jobs:
            works = [jobs.enter_context(getattr(self, name)()) for name in reversed(SINGLE_JOBS)]
            yield lambda: at_once(works)


SINGLE_JOBS = ["reports", "scans", "logins", "metrics", "refill", "backup", "verify", "update", "copy", "delete", "index", "alter"]
USUAL_JOBS = ["nothing", *SINGLE_JOBS, "all"]
FLOODS = ["logins", "metrics"]  # These last a fixed time, and their work returns how many units of requests were answered.
