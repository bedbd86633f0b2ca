"""Where payments waited during a run: by the primary's own metrics, by the kernel's, and how much CPU time the host withheld."""
import contextlib
import os
import re
import time
from pathlib import Path

WAITS = {"log": "log_batch_seconds", "miss": "miss_wait_seconds", "remote": "remote_round_trip_seconds", "lock": "lock_wait_seconds"}
COUNTS = {"commits": "commits_total", "remote_reads": "remote_reads_total", "storage_reads": "storage_reads_total",
          "repeated_reads": "repeated_reads_total", "health_changes": "remote_health_changes_total"}
# The threads that every payment needs: the role of their node, and how their names begin.
THREADS = {"workers": ("primary", "database-"), "keepers": ("storage", "storage-0"), "memory": ("memory", "memory-")}


def waits_for_a_core(nodes):
    """For each such thread, the seconds for which it has been ready and has not run."""
    waits = {}
    for kind, (role, name) in THREADS.items():
        for thread in (each for node in nodes if node["role"] == role for each in Path(f"/proc/{node['pid']}/task").glob("*")):
            with contextlib.suppress(OSError):
                if (thread / "comm").read_text().startswith(name):
                    waits[f"{kind} {thread.name}"] = int((thread / "schedstat").read_text().split()[1]) / 1e9
    return waits


def sample(cluster, primary):
    waits = waits_for_a_core(cluster.status()["nodes"])
    stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
    return cluster.metrics(primary) | waits | {"stolen_s": stolen_ticks / os.sysconf("SC_CLK_TCK"), "time": time.time()}


def quantiles_ms(growth, name):
    """The upper bounds of the buckets that hold the p99 and the longest."""
    buckets = sorted((float(match[1]), count) for series, count in growth.items()
                     if (match := re.fullmatch(rf'spillway_{name}_bucket{{le="(.+)"}}', series)))
    return [round(1000 * next(bound for bound, count in buckets if count >= share * buckets[-1][1]), 1) for share in (0.99, 1)]


def between(before, after):
    """`ready` is the mean number of threads that were waiting for a core, and `steal` that of cores withheld."""
    growth = {series: value - before.get(series, 0) for series, value in after.items()}
    ready = {kind: round(sum(value for series, value in growth.items() if series.startswith(f"{kind} ")) / growth["time"], 1) for kind in THREADS}
    return {f"{wait}_ms": quantiles_ms(growth, name) for wait, name in WAITS.items()} | {
        count: round(growth[f"spillway_{name}"]) for count, name in COUNTS.items()} | {
        "ready": ready, "steal": round(growth["stolen_s"] / growth["time"], 1)}
