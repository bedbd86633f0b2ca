"""Runs the scenarios on the standard rig, under open-loop pgbench and beside the recording clients."""
import dataclasses
import itertools
import math
import os
import threading
import time

from . import vitals
from .connection import Connection, Lost, Refused
from .crowd_scenarios import BEFORE_S, CROWD_SCENARIOS, Crowd, is_right
from .disks import Directory
from .ledger import any_of
from .rig import Rig, Shape
from .scenarios import SCENARIOS, at_most
from .timeline import Second, read_timeline
from .trial import Trial

_CORES = sorted(os.sched_getaffinity(0))
_WORKERS = max(2, len(_CORES) * 7 // 16)
_CLIENTS, _THREADS, _LOG_LIMIT = 512, max(1, len(_CORES) // 4), 4 * 2**30
_WARM_UP_S, _SETTLE_S, _BEFORE_S, _PATIENCE_S = 10, 2, 5, 4

SHARE_OF_THE_PEAK = 0.8


def standard_rig(scale):
    """What `spillway up --scale 256 --remote-memory 16GiB --slow-storage` starts, at any scale."""
    return Shape(scale, memory_nodes=16, memory_capacity=f"{2**18 // scale}MiB", local_cache=f"{2**16 // scale}MiB",
                 log_limit=f"{_LOG_LIMIT >> 20}MiB", database_flags=("--workers", _WORKERS),
                 storage_flags=("--slow-pages-per-second", 30_000), cores_for=_cores_for)


def _cores_for(role, number):
    """As src/cli/local/core_plan.cc has it."""
    if len(_CORES) < 16:
        return None
    eighth = len(_CORES) // 8
    *shared_with_clients, log_writer = _CORES[:-2 * eighth]
    database = [*(_CORES[worker * len(shared_with_clients) // _WORKERS] for worker in range(_WORKERS)), log_writer]
    return {"database": database, "memory": [_CORES[number % eighth - 2 * eighth]], "storage": _CORES[-eighth:]}[role]


@dataclasses.dataclass
class Observation:
    """Times are in seconds since the fault began."""
    length_s: int
    timeline: list = None
    samples: list = dataclasses.field(default_factory=list)  # Of the metrics, once a second from 0.
    transactions: list = None
    first_commit_s: float = math.inf
    lost_clients: int = 0
    log_limit: int = _LOG_LIMIT

    def seconds(self, first, end):
        return [second for second in self.timeline if first <= second.at < end]

    def growth(self, metric, first, last):
        return self.samples[last].get(metric, 0) - self.samples[first].get(metric, 0)


class Experiment:
    def __init__(self, rig, trial, scenario, rate):
        self._rig, self._trial, self._scenario, self._rate = rig, trial, scenario, None if scenario.saturated else rate
        self._primary = rig.leader()
        self._standby = next(node for node in rig.databases if node is not self._primary)
        self._seen, self._runs = Observation(scenario.length_s), []
        self.lag_bytes = self.worst_lag_bytes = self._began = None

    def run(self):
        self._start_load(self._primary, _SETTLE_S + _BEFORE_S + _PATIENCE_S + self._scenario.length_s)
        time.sleep(_SETTLE_S)
        self._wait_for_the_worst_lag()
        self._began, wall_clock = time.monotonic(), time.time()
        self._trial.note("the fault")
        watchers = [threading.Thread(target=watch) for watch in [self._sample] + self._scenario.deposes * [self._follow_the_failover]]
        for watcher in watchers:
            watcher.start()
        with self._scenario.fault(self._rig, self._primary):
            time.sleep(self._scenario.held_s)
        for watcher in watchers:
            watcher.join()
        return self._gather(wall_clock)

    def _start_load(self, node, seconds):
        dsn = self._rig.dsns[self._rig.databases.index(node)]
        self._runs.append(self._trial.ledger.start(seconds, self._rate, _CLIENTS, _THREADS, dsn))

    def _wait_for_the_worst_lag(self):
        """The lag is a sawtooth. Learns its height, and waits for it to come back there."""
        self.worst_lag_bytes, learnt = 0, time.monotonic() + _BEFORE_S
        while True:
            self.lag_bytes = self._primary.metrics().get("checkpoint_lag_bytes", 0)
            self.worst_lag_bytes = max(self.worst_lag_bytes, self.lag_bytes)
            if time.monotonic() > learnt + (0 if self.lag_bytes >= 0.9 * self.worst_lag_bytes else _PATIENCE_S - 1):
                return
            time.sleep(0.05)

    def _sample(self):
        leader = self._standby if self._scenario.deposes else self._primary
        for second in range(self._scenario.length_s + 1):
            time.sleep(max(0, self._began + second - time.monotonic()))
            storage, sample = self._rig.storage[2].metrics(), leader.metrics()
            checkpoint = storage.get("log_end_bytes", 0) - sample.get("checkpoint_lag_bytes", 0)
            self._seen.samples.append(sample | {"checkpoint": checkpoint, "log_bytes": storage.get("log_bytes", 0)})

    def _follow_the_failover(self):
        """Stands in for clients that reconnect, which pgbench's do not."""
        while (waited := time.monotonic() - self._began) < self._scenario.held_s:
            try:
                connection = Connection(self._rig.dsns[self._rig.databases.index(self._standby)])
                connection.run(["UPDATE merchant SET profile = 'after a failover at ' || now()::text WHERE id = 0"])
                self._seen.first_commit_s = time.monotonic() - self._began
                connection.close()
                return self._start_load(self._standby, math.ceil(self._scenario.length_s - waited))
            except (Lost, Refused):
                time.sleep(0.02)

    def _gather(self, wall_clock):
        seen, logs = self._seen, [log for run in self._runs for log in run.wait().logs()]
        seen.timeline = read_timeline(logs, wall_clock, -_BEFORE_S, seen.length_s)
        seen.lost_clients = sum(run.lost_clients() for run in self._runs)
        seen.transactions = [dataclasses.replace(transaction, start=transaction.start - self._began, end=transaction.end - self._began)
                             for transaction in self._trial.history_so_far() if transaction.end > self._began]
        return seen


def _judge(rig, trial, name, findings):
    findings.append(at_most("nodes that did not recover", len(rig.wait_until_whole(timeout_s=300)), 0))
    for finding in findings:
        if not finding.holds:
            trial.fail(f"{name}: {finding.name}", f"{finding.value}, not {finding.limit}")


def _measure_with_a_crowd(rig, trial, name, rate):
    scenario, peak, primary = CROWD_SCENARIOS[name], rate / SHARE_OF_THE_PEAK, rig.leader()
    trial.note(f"begin {name}")
    crowd = Crowd(rig.spillway, any_of(rig.dsns), rig.shape.scale, scenario.length_s, round(peak / 2), _THREADS, scenario.flags)
    trial.ledger.include(crowd)
    crowd.read_until(0)
    trial.note("the fault")
    with scenario.fault(primary):
        crowd.read_until(scenario.held_s)
    findings = scenario.judge(crowd.wait(), peak) + is_right(crowd)
    _judge(rig, trial, name, findings)
    return {"name": name, "rate": round(peak / 2), "held_s": scenario.held_s, "findings": findings, "lag_mib": 0, "worst_lag_mib": 0,
            "timeline": [Second(at, line["tps"], line["p99_ms"], line["max_ms"]) for at, line in crowd.seconds.items() if at >= -BEFORE_S]}


def _measure(rig, trial, name, rate):
    scenario = SCENARIOS[name]
    if rig.shape.has_zones:
        _await_a_warm_standby(rig)
    trial.note(f"begin {name}")
    experiment = Experiment(rig, trial, scenario, rate)
    seen = experiment.run()
    findings = [finding for judge in scenario.judges for finding in judge(seen)]
    _judge(rig, trial, name, findings)
    return {"name": name, "rate": None if scenario.saturated else rate, "held_s": scenario.held_s, "findings": findings,
            "lag_mib": experiment.lag_bytes // 2**20, "worst_lag_mib": experiment.worst_lag_bytes // 2**20,
            "storage_reads": [round(seen.growth("storage_reads_total", at, at + 1)) for at in range(seen.length_s)],
            "timeline": [second for second in seen.timeline if second.at < seen.length_s]}


def _await_a_warm_standby(rig, timeout_s=300):
    deadline = time.monotonic() + timeout_s
    while not any(node.metrics().get("standby_warm") for node in rig.databases) and time.monotonic() < deadline:
        time.sleep(0.2)


def _loaded(rig, directory):
    if missing := rig.wait_until_whole():
        raise RuntimeError(f"the cluster did not start: {missing}")
    trial = Trial(rig.dsns, rig.shape.scale, directory)
    trial.load()
    return trial


def find_peak(spillway, directory, scale):
    with Rig(spillway, directory, standard_rig(scale), Directory) as rig:
        return _loaded(rig, directory).ledger.peak()


def _changes_of_shape(name):
    return SCENARIOS[name].shape if name in SCENARIOS else ()


def loads(names, per_load):
    """Groups the faults that can follow each other on one rig."""
    for _, group in itertools.groupby(names, _changes_of_shape):
        alike = list(group)
        yield from (alike[first:first + per_load] for first in range(0, len(alike), per_load))


def run(spillway, directory, scale, rate, names):
    shape = dataclasses.replace(standard_rig(scale), **dict(_changes_of_shape(names[0])))
    with Rig(spillway, directory, shape, Directory) as rig:
        trial = _loaded(rig, directory)
        with vitals.recording(rig.databases + rig.storage, directory / "vitals.jsonl"):
            trial.ledger.start(_WARM_UP_S, None, _CLIENTS, _THREADS).wait()
            with trial.recording(seed=1, large_commits=False):
                results = [(_measure if name in SCENARIOS else _measure_with_a_crowd)(rig, trial, name, rate) for name in names]
        trial.judge()
    return trial, results
