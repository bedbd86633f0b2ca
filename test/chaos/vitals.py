"""Records the nodes' metrics and the machine's load once a second, so that a missed limit can be explained afterwards."""
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .recorder import in_background

_CPU_STATES = "user nice system idle iowait irq softirq steal".split()
_DISK_COUNTS = {"reads": 0, "read_sectors": 2, "writes": 4, "written_sectors": 6, "discarded_sectors": 13, "flushes": 15}


def machine_counters():
    ticks = map(int, Path("/proc/stat").read_text().split()[1:1 + len(_CPU_STATES)])
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat") if (path.parent / "device").exists()]
    return dict(zip(_CPU_STATES, ticks)) | {name: sum(int(disk[column]) for disk in disks) for name, column in _DISK_COUNTS.items()}


def _record(nodes, path, stopping):
    def ask(node):
        return {name: value for name, value in node.metrics(timeout_s=0.5).items() if not name.endswith("_bucket")}

    with open(path, "w") as file, ThreadPoolExecutor(len(nodes)) as threads:
        while not stopping.wait(-time.monotonic() % 1):
            sample = {"at": time.monotonic(), "machine": machine_counters()}
            print(json.dumps(sample | dict(zip((node.name for node in nodes), threads.map(ask, nodes)))), file=file, flush=True)


def recording(nodes, path):
    """A context that writes a line of JSON for each second. Its `at` is by the clock of the diary."""
    return in_background(_record, nodes, path)
