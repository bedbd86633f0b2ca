"""The table of limits: one fault at a time under a steady load, and what must hold around it."""
import contextlib
import statistics
import time
from typing import Callable, NamedTuple

from . import faults
from .history import ACKNOWLEDGED
from .network import CLIENTS
from .rig import CLIENT_PORT


class Finding(NamedTuple):
    name: str
    value: float
    limit: str
    holds: bool


def at_most(name, value, limit):
    return Finding(name, round(value, 2), f"<= {limit:g}", bool(value <= limit))


def at_least(name, value, limit):
    return Finding(name, round(value, 2), f">= {limit:g}", bool(value >= limit))


def waits(limit_s):
    def judge(seen):
        # pgbench stops on time, so a backlog that is still there would hide the longest waits.
        return [at_most("longest wait, s", max(second.max_ms for second in seen.timeline if second.at >= 0) / 1000, limit_s),
                at_most("wait at the end, s", seen.seconds(seen.length_s - 2, seen.length_s - 1)[0].max_ms / 1000, 1)]
    return judge


def is_felt(seen):
    """Or the load has not met the fault, and a short wait proves nothing."""
    return [at_least("longest wait, as proof of the fault, s", max(second.max_ms for second in seen.timeline if second.at >= 0) / 1000, 1)]


def no_errors(seen):
    conflicts = ("40001", "40P01")
    errors = sum(bool(transaction.message) and transaction.sqlstate not in conflicts for transaction in seen.transactions)
    return [at_most("client errors", errors + seen.lost_clients, 0)]


def p99_recovers(seen):
    """Normal is the main job's 10 ms, or half as much again as before the fault if that is more."""
    before, after = (statistics.median(second.p99_ms for second in seen.seconds(*span)) for span in ((-5, 0), (10, 15)))
    return [at_most("p99 after 10 s, ms", after, round(max(10, 1.5 * before), 1))]


def refills(seen):
    last = seen.length_s - 1
    return [at_least("misses served by memory nodes at the end, %", _remote_percent(seen, last - 3, last), 90)]


def spares_storage(seen):
    return [at_least("misses served by memory nodes meanwhile, %", _remote_percent(seen, 0, 12), 98)]


def is_warm_again(seen):
    return [at_least("misses served by memory nodes from 4 s on, %", _remote_percent(seen, 4, 7), 90)]


def catches_up(seen):
    """Or the waits of the rest of its way would go unseen."""
    def is_whole(sample):
        return sample.get("storage_node_voting") == 3 and sample["storage_node_lag_bytes"] < 16 * 2**20
    behind = [second for second, sample in enumerate(seen.samples) if not is_whole(sample)]
    return [at_most("caught up and voting, at s", max(behind, default=0) + 1, seen.length_s)]


def fails_over(seen):
    first = int(min(seen.first_commit_s, seen.length_s - 8))
    before, after = (statistics.mean(second.tps for second in seen.seconds(*span)) for span in ((-5, 0), (first + 4, first + 5)))
    return [at_most("standby's first commit, s", seen.first_commit_s, 5),
            at_least("throughput within 5 s of that, %", 100 * after / before, 90),
            at_least("misses served by memory nodes, %", _remote_percent(seen, 0, first + 6), 90)]


def moves_once(seen):
    return [at_most("takeovers by the standby", seen.growth("takeovers_total", 0, seen.length_s), 1),
            at_least("it still leads at the end", seen.samples[-1].get("leading", 0), 1)]


def keeps_its_pace(p99_ms, first, end):
    def judge(seen):
        before, during = (statistics.mean(second.tps for second in seen.seconds(*span)) for span in ((-5, 0), (first, end)))
        return [at_least("throughput meanwhile, %", 100 * during / before, 95),
                at_most("p99 meanwhile, ms", statistics.median(second.p99_ms for second in seen.seconds(first, end)), p99_ms)]
    return judge


def weathers_the_storm(seen):
    evictions = seen.growth("evictions_total", 0, 20) / 20
    return [at_least("evictions a second", evictions, 50_000),
            at_least("checkpoint's advance, MiB", seen.growth("checkpoint", 0, 20) / 2**20, 1)]


def pushes_back(seen):
    before = statistics.mean(second.tps for second in seen.seconds(-5, 0))
    slowed_at = next((second.at for second in seen.timeline if second.at >= 0 and second.tps < 0.9 * before), 0)
    refusals = [transaction.end for transaction in seen.transactions if (transaction.sqlstate or "").startswith("53")]
    reads = [transaction for transaction in seen.transactions if transaction.outcome == ACKNOWLEDGED
             and refusals and min(refusals) < transaction.start < max(refusals) and not transaction.appends()]
    return [at_most("from slower commits to class 53, s", min(refusals, default=999) - slowed_at, 5),
            at_most("largest log, % of its limit", 100 * max(sample["log_bytes"] for sample in seen.samples) / seen.log_limit, 100),
            at_least("reads answered meanwhile", len(reads), 1)]


def refuses_without_a_majority(seen):
    answered = [transaction for transaction in seen.transactions if transaction.sqlstate]
    refusals = [transaction.end for transaction in answered if transaction.sqlstate.startswith("53") and "storage" in transaction.message]
    commits = [transaction.end for transaction in seen.transactions
               if transaction.outcome == ACKNOWLEDGED and transaction.appends() and transaction.start > 1]
    return [at_most("first error of class 53, s", min(refusals, default=999), 5),
            at_most("longest wait for an error, s", max((transaction.end - transaction.start for transaction in answered), default=999), 5),
            at_most("service is back by itself, at s", min(commits, default=999), seen.length_s)]


def _remote_percent(seen, first, last):
    remote, storage = (seen.growth(name, first, last) for name in ("remote_reads_total", "storage_reads_total"))
    return 100 * remote / max(1, remote + storage)


@contextlib.contextmanager
def _wiped(node):
    with faults.killed(node):
        node.disk.replace()
    yield


@contextlib.contextmanager
def _restarted(*nodes):
    with faults.killed(*nodes):
        time.sleep(1)
    yield


def _pool_of(rig, node):
    return [memory for memory in rig.memory if memory.zone == node.zone]


@contextlib.contextmanager
def _lossy(rig, node, percent):
    others = [other.address for other in rig.nodes if other is not node]
    with rig.network.losing([node.address], others, percent), rig.network.losing(others, [node.address], percent):
        yield


def _hidden_from_clients(rig, node):
    return rig.network.losing([CLIENTS], [node.address], port=CLIENT_PORT)


class Scenario(NamedTuple):
    fault: Callable  # Of the rig and its primary.
    held_s: int
    length_s: int  # Watched, from the beginning of the fault.
    judges: list
    saturated: bool = False
    deposes: bool = False
    shape: tuple = ()  # Pairs of what differs from the standard rig.


_UNNOTICED = [waits(1), no_errors]
_TWO_POOLS = (("has_zones", True), ("memory_nodes", 32))
_HANDS_OVER = {"held_s": 12, "length_s": 15, "judges": [fails_over, moves_once], "deposes": True, "shape": _TWO_POOLS}
SCENARIOS = {
    "memory-killed": Scenario(lambda rig, _: faults.killed(rig.memory[0]), 15, 22, [*_UNNOTICED, p99_recovers]),
    "memory-frozen": Scenario(lambda rig, _: faults.frozen(rig.memory[1]), 20, 27, [*_UNNOTICED, p99_recovers]),
    "memory-cut-off": Scenario(lambda rig, _: faults.cut_off(rig, rig.memory[2]), 15, 22, [*_UNNOTICED, p99_recovers]),
    "memory-slowed": Scenario(lambda rig, _: faults.slowed(rig.memory[3], megabits=8), 15, 22, [*_UNNOTICED, p99_recovers]),
    "memory-killed-at-saturation": Scenario(lambda rig, _: faults.killed(rig.memory[4]), 15, 22, [waits(60), no_errors], saturated=True),
    "all-memory-restarted": Scenario(lambda rig, _: _restarted(*rig.memory), 0, 90, [waits(60), no_errors, refills]),
    "all-memory-restarted-with-its-pages": Scenario(lambda rig, _: _restarted(*rig.memory), 0, 20, [waits(5), no_errors, is_warm_again],
                                                    shape=(("memory_flags", ("--keep-memory",)),)),
    "storage-killed": Scenario(lambda rig, _: faults.killed(rig.storage[0]), 10, 25, [*_UNNOTICED, catches_up]),
    "storage-frozen": Scenario(lambda rig, _: faults.frozen(rig.storage[1]), 20, 40, [*_UNNOTICED, catches_up]),
    "storage-wiped": Scenario(lambda rig, _: _wiped(rig.storage[2]), 0, 75, [*_UNNOTICED, catches_up]),
    "storage-majority-killed": Scenario(lambda rig, _: faults.killed(*rig.storage[:2]), 12, 20, [refuses_without_a_majority]),
    "holders-silent": Scenario(lambda rig, primary: faults.silent_holders(rig, primary, count=8), 10, 20, [waits(3), is_felt, no_errors]),
    "etcd-killed": Scenario(lambda rig, _: faults.killed(rig.etcd), 8, 12, _UNNOTICED),
    "primary-killed": Scenario(lambda _, primary: faults.killed(primary), 12, 15, [fails_over], deposes=True),
    "primary-frozen": Scenario(lambda _, primary: faults.frozen(primary), 20, 23, [fails_over], deposes=True),
    "primary-cut-off": Scenario(lambda rig, primary: faults.cut_off(rig, primary), 12, 15, [fails_over], deposes=True),
    "three-memory-killed": Scenario(lambda rig, primary: faults.killed(*_pool_of(rig, primary)[:3]), 12, 15,
                                    [*_UNNOTICED, spares_storage, p99_recovers], shape=_TWO_POOLS),
    "memory-stutters": Scenario(lambda rig, primary: faults.stuttering(_pool_of(rig, primary)[0], running_s=0.015, stopped_s=0.015), 15, 17,
                                [*_UNNOTICED, spares_storage, p99_recovers], shape=_TWO_POOLS),
    "pool-killed": Scenario(lambda rig, primary: faults.killed(*_pool_of(rig, primary)), **_HANDS_OVER),
    "pool-cut-off": Scenario(lambda rig, primary: faults.cut_off(rig, *_pool_of(rig, primary)), **_HANDS_OVER),
    "primary-hidden-from-clients": Scenario(_hidden_from_clients, **_HANDS_OVER),
    "primary-loses-5-percent": Scenario(lambda rig, primary: _lossy(rig, primary, 5), **_HANDS_OVER),
    "primary-loses-1-percent": Scenario(lambda rig, primary: _lossy(rig, primary, 1), 12, 15, [*_UNNOTICED, keeps_its_pace(40, 0, 12)], shape=_TWO_POOLS),
    "eviction-storm": Scenario(lambda rig, _: faults.slowed(*rig.memory[5:7], megabits=8), 20, 25, [*_UNNOTICED, weathers_the_storm]),
    "flushers-stalled": Scenario(lambda rig, _: faults.flushers_stalled(*rig.storage), 40, 45, [pushes_back]),
}
