"""What the scoreboard measures. A stage runs bench/main_job/run or bench/workloads/run, which load fresh data and check
the answers, and picks its figures from each line of JSON that they print."""
from argparse import Namespace
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from table import Figure

Result = dict[str, Any]
Samples = Iterator[tuple[Figure, float]]

STAGE_NAMES = ["main", "tls", "crowd", "load-generator", "audit", "batches", "ledgers", "workloads"]
SATURATED_WORKERS = 4
PAYMENTS_IN_A_BATCH = {"multi-row-batch": 100, "mixed-batch": 100, "pipelined-batch": 50}
PLAIN_WORKLOAD_OF = {"pay-changing-length": "pay"}
FLAT_OUT = Figure("Flat out")


@dataclass(frozen=True)
class Stage:
    name: str
    program: str
    workloads: list[str]
    read: Callable[[Result], Samples]
    flags: tuple[str, ...] = ()
    has_peer: bool = False  # PostgreSQL runs it too.
    is_short: bool = False  # The short form has it too.


def read_rates(result: Result) -> Samples:
    yield FLAT_OUT, result["closed_loop_tps"]
    if "peak_tps" in result:
        yield Figure("Peak"), result["peak_tps"]
    yield Figure("Loading", "s", is_cost=True), result["load_s"]


def read_cpu(result: Result) -> Samples:
    costs, rate = result["flat_out_per_transaction"], result["closed_loop_tps"]
    if not costs:  # PostgreSQL tells none.
        return
    for role, name in ("primary", "the primary"), ("memory", "memory nodes"), ("storage", "storage nodes"):
        yield Figure(f"CPU of {name}", "us", is_cost=True), costs.get(f"{role}_cpu_us", 0)
    yield Figure("The primary was busy on", "cores"), costs["primary_cpu_us"] * rate / 1e6


def read_rates_and_cpu(result: Result) -> Samples:
    yield from read_rates(result)
    yield from read_cpu(result)


def read_variant(name: str) -> Callable[[Result], Samples]:
    return lambda result: iter([(Figure(name, plain=FLAT_OUT), result["tps"])])


def read_light_client(result: Result) -> Samples:
    yield Figure("Load generator", plain=FLAT_OUT), result["tps"]
    yield Figure("CPU of the load generator", "us", is_cost=True), result["client_cpu_us"]


def read_audit(result: Result) -> Samples:
    yield Figure("Audit", "s", is_cost=True), result["audit_s"]


def read_batches(result: Result) -> Samples:
    if size := PAYMENTS_IN_A_BATCH.get(result["workload"]):
        yield Figure(f"Batches of {size}", "payments a second"), size * result["tps"]


def read_workloads(kind: str) -> Callable[[Result], Samples]:
    def read(result: Result) -> Samples:
        name = result["workload"]
        if name.startswith("load ") and name != "load payments":
            yield Figure(name.replace("load", "Loading", 1), "s", is_cost=True), result["seconds"]
        elif "tps" in result and name not in PAYMENTS_IN_A_BATCH:
            plain = Figure(f"{kind} {PLAIN_WORKLOAD_OF[name]}") if name in PLAIN_WORKLOAD_OF else None
            yield Figure(f"{kind} {name}", plain=plain), result["tps"]
    return read


def main_job_stages(cores: int, seeks_peak: bool) -> list[Stage]:
    """Idle workers spin, so CPU time is measured with few enough to be saturated. On few cores `spillway up` gives no more."""
    rates = ["uniform" if seeks_peak else "uniform-flat-out"]
    if cores * 7 // 16 <= SATURATED_WORKERS:
        return [Stage("main", "main_job", rates, read_rates_and_cpu, ("--curve",), has_peer=True, is_short=True)]
    return [Stage("main", "main_job", rates, read_rates, ("--curve",), has_peer=True, is_short=True),
            Stage("main", "main_job", ["uniform-flat-out"], read_cpu, (f"--up-flag=--database-workers={SATURATED_WORKERS}",),
                  is_short=True)]


def outlasting_logins(args: Namespace, least_seconds: int) -> tuple[str, ...]:
    """pgbench's clock runs while its clients log in, which takes seconds with TLS or a crowd. A short run would time nothing else."""
    return "--warmup=0", f"--seconds={max(args.warmup + args.seconds, least_seconds)}"


def all_stages(cores: int, args: Namespace) -> list[Stage]:
    # Workloads share one load of the data, and add to it. So they get 8 times the scaled size, and never need storage.
    room = (f"--up-flag=--remote-memory={16 * 2**20 // args.scale}MiB",)
    return [
        *main_job_stages(cores, not args.no_peak),
        Stage("tls", "main_job", ["uniform-flat-out"], read_variant("With TLS"),
              ("--up-flag=--tls", *outlasting_logins(args, max(args.clients, args.new_clients or 0) // 25))),
        Stage("crowd", "main_job", ["uniform-flat-out"], read_variant(f"{args.crowd:,} clients"),
              (f"--clients={args.crowd}", *outlasting_logins(args, args.crowd // 250))),
        Stage("load-generator", "main_job", ["load-generator"], read_light_client),
        Stage("audit", "main_job", ["audit"], read_audit, has_peer=True),
        Stage("batches", "workloads", list(PAYMENTS_IN_A_BATCH), read_batches, room, has_peer=True),
        Stage("ledgers", "workloads", ["cards", "invoices", "orders", "payroll"], read_workloads("Ledger"), room, has_peer=True),
        Stage("workloads", "workloads", ["payments", "bank", "documents", "pgbench"], read_workloads("Workload"), room, has_peer=True),
    ]
