"""The main job as background load: stock pgbench with the yardstick's scripts, and the yardstick's audit."""
import contextlib
import itertools
import json
import math
import re
import signal
import subprocess
import sys
import threading
import time

from .checker import Violation
from .shell import ROOT

_YARDSTICK = ROOT / "bench" / "yardstick"
_SCRIPTS = {"pay": 80, "statement": 15, "receipt": 4, "resend": 1}


def any_of(dsns):
    """One connection string for all. It notices a host that has vanished, but waits for a frozen one."""
    hosts = ",".join(re.search(r"host=(\S+)", dsn)[1] for dsn in dsns)
    return f"{dsns[0]} host={hosts} connect_timeout=2 keepalives_idle=10 keepalives_interval=2"


class Pgbench:
    def __init__(self, dsn, scale, prefix, seconds, rate, clients, threads):
        wallets, merchants = 1_800_000_000 // scale, max(100, 3_000_000 // scale)
        variables = dict(wallets=wallets, merchants=merchants, opening=10**10, memo="m" * 49, regular_percent=0, regulars=1,
                         regulars_from=0, zipf_step=math.log(1 + merchants / 5) / 1e6, wallet=-1, id=0, amount=0)
        self.clients, self._prefix, self._output = clients, prefix, prefix.with_name(prefix.name + "-output")
        with open(self._output, "w") as output:
            self._process = subprocess.Popen(
                ["pgbench", "-n", "-Mprepared", f"-c{clients}", f"-j{threads}", f"-T{seconds}", "-l", f"--log-prefix={prefix}",
                 *([f"-R{rate}"] if rate else []), *(f"-D{name}={value}" for name, value in variables.items()),
                 *(f"-f{_YARDSTICK / name}.sql@{weight}" for name, weight in _SCRIPTS.items()), dsn], stdout=output, stderr=output)

    def is_running(self):
        return self._process.poll() is None

    def wait(self):
        self._process.wait(timeout=600)
        return self

    def stop(self):
        """The alarm is how pgbench learns that its time is up, so each client finishes its transaction."""
        self._process.send_signal(signal.SIGALRM)
        return self.wait()

    def logs(self):
        return list(self._prefix.parent.glob(self._prefix.name + ".*"))

    def output(self):
        return self._output.read_text(errors="replace")

    def lost_clients(self):
        """At most. Threads write their complaints into each other's, so they cannot be counted."""
        return self.clients if self._process.returncode and self.logs() else 0

    def acknowledged_payments(self):
        counts = subprocess.check_output(["awk", "$4 == 0 && $3 ~ /^[0-9]/ { n++ } END { print n + 0 }", "/dev/null", *self.logs()])
        return int(counts)


class Ledger:
    def __init__(self, dsns, scale, directory):
        self._dsns, self._scale, self._directory = dsns, scale, directory / "pgbench"
        self._directory.mkdir()
        self._runs, self._numbers = [], itertools.count()
        self.acknowledged, self._posted = 0, 0

    def load(self):
        result = self._yardstick("load")
        if "error" in result:
            raise RuntimeError(result["error"])
        self._posted = 4 * result["wallets"]

    def peak(self):
        return self._yardstick("peak")

    def start(self, seconds, rate, clients, threads=1, dsn=None):
        prefix = self._directory / str(next(self._numbers))
        self._runs.append(Pgbench(dsn or any_of(self._dsns), self._scale, prefix, seconds, rate, clients, threads))
        return self._runs[-1]

    def include(self, run):
        """Of another client, whose payments the next audit must expect."""
        self._runs.append(run)

    @contextlib.contextmanager
    def paying(self, rate, clients=8):
        """pgbench never reconnects, so a new one starts every few seconds, whatever has become of the last."""
        stopping = threading.Event()

        def keep_starting():
            while not stopping.is_set():
                self.start(3, rate, clients)
                stopping.wait(3)

        thread = threading.Thread(target=keep_starting)
        thread.start()
        try:
            yield
        finally:
            stopping.set()
            thread.join()

    def pay_flat_out(self, clients, until):
        """Logging in takes so many clients seconds, so these stay until a fault has ended them."""
        while (seconds := int(until - time.monotonic())) > 0:
            self.start(min(seconds, 300), 0, clients, threads=4).wait()
            time.sleep(0.5)

    def audit(self):
        """Covers the runs since the last audit that could read the books."""
        runs = [run.wait() for run in self._runs]
        wrong = {match for run in runs for match in re.findall(r"WRONG_\w+|expected one row|malformed variable", run.output())}
        seen_by_clients = [Violation("books", problem) for problem in sorted(wrong)]
        result = self._yardstick("audit")
        if "error" in result:
            return [*seen_by_clients, Violation("audit failed", result["error"])]
        acknowledged, posted = sum(run.acknowledged_payments() for run in runs), result["payments"] - self._posted
        in_doubt = sum(run.lost_clients() for run in runs)
        if not 0 <= posted - acknowledged <= in_doubt:
            result["wrong"].append(f"{acknowledged} payments acknowledged, {posted} posted, at most {in_doubt} in doubt")
        self.acknowledged, self._posted, self._runs = self.acknowledged + acknowledged, result["payments"], []
        return seen_by_clients + [Violation("books", problem) for problem in result["wrong"]]

    def wrong_in_books(self, dsns=None):
        """For a copy of the ledger, whose payments were posted elsewhere."""
        result = self._yardstick("audit", dsns=dsns)
        return [result["error"]] if "error" in result else result["wrong"]

    def _yardstick(self, *words, dsns=None):
        done = subprocess.run([sys.executable, _YARDSTICK / "payments", *words, "--dsn", any_of(dsns or self._dsns), "--scale", str(self._scale)],
                              capture_output=True, text=True)
        return json.loads(done.stdout.splitlines()[-1])
