"""Separate nodes and three backup servers, set up as docs/guide/backup.md tells. Each node has an address of its own."""
import json
import os
import socket

import psycopg

from . import pauses
from .cluster import SPILLWAY, read_metrics, run_spillway
from .ports import PortBlock
from .processes import start_node
from .texts import noise
from .waiting import eventually

KEEPERS, SERVERS, DATABASE, ETCD = (1, 2, 3), (51, 52, 53), 40, 99


class Machines:
    def __init__(self, directory, cleanup):
        self.directory, self._cleanup, self._ports = directory, cleanup, cleanup.enter_context(PortBlock())
        self.config, self.processes = directory / "spillway.toml", {}
        pauses.owners.add(self)
        self.servers = "spillway://" + self.addresses(SERVERS)
        run_spillway("credentials", "--to", directory / "keys")
        self.choose_cluster_id()
        self.start_etcd()
        for number in SERVERS:
            self.start("backup-server", number)
        for number in SERVERS:  # A test may rewrite the configuration at once, and a server that read it just then would have no key.
            eventually(lambda: self._listens(number))

    def choose_cluster_id(self):
        self._cluster = os.urandom(8).hex()
        self.config.write_text(f"""
            cluster = "{self._cluster}"
            etcd = "{self.address(ETCD)}"
            secret-file = "{self.key('administrator')}"
            encrypt-loopback = true
            [database]
            secret-file = "{self.key('database')}"
            no-password = true
            local-cache = "64MiB"
            workers = 2
            [storage]
            secret-file = "{self.key('storage')}"
            log-limit = "256MiB"
            archive = "{self.servers}/archive"
            [backup-server]
            secret-file = "{self.key('backup')}"
            workers = 2
        """)

    def key(self, role):
        return self.directory / "keys" / f"{role}.key"

    def address(self, number, port=0):
        return f"127.0.2.{number}:{self._ports.first + port}"

    def addresses(self, numbers):
        return ",".join(map(self.address, numbers))

    def disk(self, number):
        return self.directory / (str(number) if number in SERVERS else f"{self._cluster}-{number}")

    def run_on(self, number, role, *flags, check=True):
        return run_spillway(*self._words(role, number, flags), check=check)

    def start(self, role, number, *flags):
        self._start(number, [SPILLWAY, *self._words(role, number, flags)])

    def start_etcd(self):
        self._start(ETCD, ["etcd", "--data-dir", self.directory / "etcd", "--logger=zap", "--log-level=error",
                           "--listen-peer-urls", f"http://{self.address(ETCD, 1)}", "--listen-client-urls", f"http://{self.address(ETCD)}",
                           "--advertise-client-urls", f"http://{self.address(ETCD)}"])

    def start_memory_node(self, number):
        self._start(number, [SPILLWAY, "memory", "--config", self.config, "--secret-file", self.key("memory"),
                             "--listen", self.address(number), "--capacity", "64MiB"])

    def start_database_node(self, number, *flags):
        self.start("database", number, "--clients", self.address(number, 2), *flags)

    def start_cluster(self, stores):
        for number in KEEPERS + stores:
            self.start("storage", number, *(["--keepers", self.addresses(KEEPERS)] if number in stores else []))
        self.start("database", DATABASE, "--clients", self.address(DATABASE, 2))

    def node_pids(self):
        return [process.pid for process in list(self.processes.values()) if process.returncode is None]

    def kill(self, *numbers):
        for number in numbers:
            self.processes[number].kill()
            self.processes[number].wait()

    def operate(self, command, *flags, check=True):
        return run_spillway(command, "--config", self.config, *flags, check=check)

    def status(self):
        return json.loads(self.operate("status", "--json", check=False).stdout)

    def wait_until_healthy_with(self, nodes):
        eventually(lambda: (status := self.status())["health"] == "healthy" and len(status["nodes"]) == nodes, tolerate=ValueError)

    def metrics(self, number):
        return read_metrics(f"http://{self.address(number, 1)}/metrics")

    def sql(self, text):
        host, port = self.address(DATABASE, 2).split(":")
        with eventually(lambda: psycopg.connect(host=host, port=port, user="spillway", autocommit=True),
                        tolerate=psycopg.OperationalError) as connection:
            cursor = connection.execute(text)
            return cursor.fetchall() if cursor.description else None

    def _listens(self, number):
        host, port = self.address(number).split(":")
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0

    def _words(self, role, number, flags):
        return [role, "--config", self.config, "--listen", self.address(number), "--dir", self.disk(number), *flags]

    def _start(self, number, words):
        self.processes[number] = process = self._cleanup.enter_context(start_node(words))
        self._cleanup.callback(process.kill)


def create_cluster(machines, stores=()):
    for number in KEEPERS:
        machines.run_on(number, "storage", "--create", machines.addresses(KEEPERS))
    machines.start_cluster(stores)
    machines.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text)")


def add_rows(machines, first, end):
    for start in range(first, end, 5000):
        machines.sql(f"INSERT INTO entry SELECT id, {noise(3000)} FROM generate_series({start}, {min(end, start + 5000) - 1}) id")
