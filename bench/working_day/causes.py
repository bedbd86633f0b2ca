"""Where payments waited during a run, by the primary's own metrics, and how much CPU time the host withheld."""
import os
import re
from pathlib import Path

WAITS = {"log": "log_batch_seconds", "remote": "remote_round_trip_seconds", "lock": "lock_wait_seconds"}
COUNTS = {"commits": "commits_total", "remote_reads": "remote_reads_total", "storage_reads": "storage_reads_total",
          "repeated_reads": "repeated_reads_total", "health_changes": "remote_health_changes_total"}


def sample(cluster, primary):
    stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
    return cluster.metrics(primary) | {"stolen_s": stolen_ticks / os.sysconf("SC_CLK_TCK")}


def quantiles_ms(growth, name):
    """The upper bounds of the buckets that hold the p99 and the longest."""
    buckets = sorted((float(match[1]), count) for series, count in growth.items()
                     if (match := re.fullmatch(rf'spillway_{name}_bucket{{le="(.+)"}}', series)))
    return [round(1000 * next(bound for bound, count in buckets if count >= share * buckets[-1][1]), 1) for share in (0.99, 1)]


def between(before, after):
    growth = {series: value - before.get(series, 0) for series, value in after.items()}
    return {f"{wait}_ms": quantiles_ms(growth, name) for wait, name in WAITS.items()} | {
        count: round(growth[f"spillway_{name}"]) for count, name in COUNTS.items()} | {"stolen_s": round(growth["stolen_s"], 1)}
