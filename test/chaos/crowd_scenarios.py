"""The rows of the table of limits that need clients who time out and reconnect, which pgbench's do not."""
import contextlib
import itertools
import json
import resource
import statistics
import subprocess
from collections.abc import Callable
from typing import NamedTuple

from . import faults
from .scenarios import at_least, at_most

CLIENTS, BEFORE_S, _WARM_UP_S, _BURST_S = 5000, 5, 3, 10


class Crowd:
    """A run of the load generator, with TLS. The ledger can audit it like one of pgbench."""

    def __init__(self, spillway, dsn, scale, seconds, rate, threads, flags):
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        command = [spillway.with_name("load_generator"), "--dsn", dsn + " sslmode=require", "--scale", scale, "--clients", CLIENTS,
                   "--storms", "--threads", threads, "--rate", rate, "--warmup", _WARM_UP_S, "--seconds", BEFORE_S + seconds, *flags]
        self._process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)
        self.seconds, self.summary = {}, {}  # By when they began. The fault is at 0.

    def read_until(self, at):
        for line in map(json.loads, self._process.stdout):
            if "second" not in line:
                self.summary = line
                continue
            self.seconds[line["second"] - 1 - BEFORE_S] = line
            if line["second"] - BEFORE_S == at:
                return

    def wait(self):
        self.read_until(None)
        self._process.wait()
        return self

    def column(self, name, first, end):
        return [self.seconds[at][name] if at in self.seconds else 0 for at in range(first, end)]

    def output(self):
        return json.dumps(self.summary)

    def acknowledged_payments(self):
        return self.summary.get("payments", 0)

    def lost_clients(self):
        return self.summary.get("in_doubt", 0)


def is_right(crowd):
    return [at_most("wrong answers, and failures of the generator", len(crowd.summary.get("wrong", {})) + ("error" in crowd.summary), 0)]


def all_get_in(crowd, _peak):
    connected = crowd.column("connected", 1, 20)
    all_in = next((at for at, count in enumerate(connected, 2) if count == CLIENTS), 999)
    gains = [later - earlier for earlier, later in itertools.pairwise([0, *connected]) if later < CLIENTS]
    return [at_most("all are in again, at s", all_in, 10), at_least("fewest logins in a second", min(gains, default=CLIENTS), 1)]


def rides_out_the_overload(crowd, peak):
    after = (_BURST_S + 5, _BURST_S + 8)
    normal_p99_ms = round(max(10, 1.5 * statistics.median(crowd.column("p99_ms", -BEFORE_S, 0))), 1)
    return [at_least("served meanwhile, % of the peak", 100 * statistics.mean(crowd.column("tps", 0, _BURST_S)) / peak, 80),
            at_least("load carried 5 s afterwards, %", 200 * statistics.mean(crowd.column("tps", *after)) / peak, 95),
            at_most("p99 then, ms", statistics.median(crowd.column("p99_ms", *after)), normal_p99_ms)]


class CrowdScenario(NamedTuple):
    """The crowd offers half of the peak."""
    fault: Callable  # Of the primary.
    held_s: int
    length_s: int
    judge: Callable  # Of the crowd and the peak.
    flags: tuple = ()


_BURST_FROM_S = _WARM_UP_S + BEFORE_S
CROWD_SCENARIOS = {
    "login-storm": CrowdScenario(faults.killed, 20, 20, all_get_in, ("--timeout-ms", 2000)),
    "overload": CrowdScenario(contextlib.nullcontext, _BURST_S, 20, rides_out_the_overload,
                              ("--timeout-ms", 150, "--give-up-ms", 1000, "--burst", 4,
                               "--burst-from", _BURST_FROM_S, "--burst-to", _BURST_FROM_S + _BURST_S)),
}
