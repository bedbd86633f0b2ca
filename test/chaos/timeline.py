"""Throughput and latency, second by second, from pgbench's logs. With a rate, latency counts from when a transaction was due."""
import multiprocessing
import subprocess
from typing import NamedTuple

import numpy


class Second(NamedTuple):
    at: int  # When it began. The fault is at 0.
    tps: int
    p99_ms: float
    max_ms: float


def _read_log(path, once_sent):
    latency = "$3 - $7" if once_sent else "$3"
    columns = subprocess.check_output(["awk", f"$3 ~ /^[0-9]/ {{ print {latency}, $5, $6 }}", path])
    micros, seconds, fraction = numpy.fromstring(columns, dtype=numpy.int64, sep=" ").reshape(-1, 3).T
    return seconds + fraction / 1e6, (micros / 1e3).astype(numpy.float32)


def read_latencies(logs, once_sent=False):
    """When each transaction ended, by the wall clock, and how many milliseconds it took.

    With `once_sent`, its wait for a free connection is left out."""
    with multiprocessing.Pool(8) as pool:
        return tuple(map(numpy.concatenate, zip(*pool.starmap(_read_log, [(log, once_sent) for log in logs]))))


def read_timeline(logs, fault_time, first, last):
    """A transaction belongs to the second in which it ended. `fault_time` is by the wall clock, as the logs are."""
    ends, latencies = read_latencies(logs)
    seconds = numpy.floor(ends - fault_time).astype(numpy.int16)
    parts = ((at, latencies[seconds == at]) for at in range(first, max(last, int(seconds.max())) + 1))
    return [Second(at, len(part), round(float(numpy.percentile(part, 99)), 1), round(float(part.max()), 1)) if len(part)
            else Second(at, 0, 0, 0) for at, part in parts]
