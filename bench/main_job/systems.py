"""The systems that the main job is run on. Each is a context manager that leaves nothing behind."""
import json
import shutil
import subprocess
import tempfile
import urllib.request
from collections import Counter

import postgres
from harness import peak_resident_bytes, resident_bytes
from harness.processes import cpu_seconds


class Spillway:
    clients = 512

    def __init__(self, binary, parent, port, flags):
        self._binary, self._flags = binary, [f"--port={port}", *flags]
        self.directory = tempfile.mkdtemp(prefix="spillway-bench-", dir=parent)

    def __enter__(self):
        try:
            self.start_missing_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self._run("down", check=False)
        shutil.rmtree(self.directory)

    def start_missing_nodes(self):
        self.dsn = self._run("up", *self._flags).splitlines()[-1]
        self.nodes = self._status()["nodes"]

    def _run(self, command, *flags, check=True):
        return subprocess.run([self._binary, command, "--dir", self.directory, *flags],
                              check=check, stdout=subprocess.PIPE, text=True).stdout

    def _status(self):
        return json.loads(self._run("status", "--json"))

    def addresses(self):
        """Of a cluster that has a gateway."""
        status = self._status()
        return {"direct": status["dsn"], "gateway": status["gateway_dsn"]}

    def primary_metrics(self):
        """Summed over their labels."""
        primary = next(node for node in self.nodes if node["role"] == "primary")
        totals = Counter()
        with urllib.request.urlopen(primary["metrics_url"], timeout=10) as page:
            for line in page.read().decode().splitlines():
                if line.startswith("spillway_"):
                    series, value = line.removeprefix("spillway_").rsplit(" ", 1)
                    totals[series.split("{")[0]] += float(value)
        return totals

    def totals(self):
        """What has been spent since the start."""
        metrics = self.primary_metrics()
        totals = Counter(commits=metrics["commits_total"], remote_reads=metrics["remote_reads_total"],
                         storage_reads=metrics["storage_reads_total"],
                         remote_bytes=metrics["remote_sent_bytes_total"] + metrics["remote_received_bytes_total"])
        for node in self.nodes:
            if node["role"] in ("primary", "memory", "storage"):
                totals[f"{node['role']}_cpu_us"] += 1e6 * cpu_seconds(node["pid"])
        return totals

    def standing(self):
        """What should stay flat under a steady load, and what cannot."""
        counters = self._status()["counters"]
        return {"lag_mib": counters["checkpoint_lag_bytes"] >> 20, "data_by_minute_mib": counters["data_bytes"] >> 20,
                "storage_reads": counters["storage_reads"]} | {
            f"{role}_mib": max(resident_bytes(node["pid"]) >> 20 for node in self.nodes if node["role"] == role)
            for role in ("primary", "storage")}

    def footprint(self):
        counters = self._status()["counters"]
        largest = {f"{role}_peak_mib": max((peak_resident_bytes(node["pid"]) >> 20 for node in self.nodes
                                            if node["role"] == role), default=0)
                   for role in ("primary", "memory", "storage")}
        return largest | {"data_mib": counters["data_bytes"] >> 20,
                          "data_to_cache": round(counters["data_bytes"] / counters["local_cache_bytes"], 1)}


class Postgres(postgres.Postgres):
    """PostgreSQL 15 at its best: all data in RAM, one disk, no replica."""
    clients = 64
    SETTINGS = dict(shared_buffers="16GB", full_page_writes="off", max_wal_size="16GB", checkpoint_timeout="30min",
                    max_connections=600)

    def totals(self):
        return Counter()

    def footprint(self):
        return {}


def make_system(name, args):
    if name == "postgres":
        return Postgres(args.dir, args.port)
    remote_memory = f"--remote-memory={4 * 2**20 // args.scale}MiB"  # Twice the scaled size: the data grows.
    flags = {"spillway": [remote_memory],
             "all-local": ["--memory-nodes=0", f"--local-cache={6 * 2**20 // args.scale}MiB"],
             "no-memory-nodes": ["--memory-nodes=0"]}[name]
    return Spillway(args.binary, args.dir, args.port, [f"--scale={args.scale}", "--slow-storage", *flags, *args.up_flag])
