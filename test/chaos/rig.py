"""A cluster whose nodes are started one by one, each on a host of its own, as docs/guide/operating.md tells."""
import contextlib
import dataclasses
import json
import os
import re
import subprocess
import time
import urllib.request
from typing import Callable

from harness.processes import start_node

from .connection import Connection, Lost
from .network import ADDRESSES, Network
from .shell import shell

PASSWORD = os.urandom(16).hex()
NODE_PORT, MONITOR_PORT, CLIENT_PORT, READ_PORT, _ETCD_PORT = 7000, 7001, 5433, 6433, 2379


@dataclasses.dataclass(frozen=True)
class Shape:
    scale: int  # Of the yardstick's ledger.
    memory_nodes: int
    memory_capacity: str
    local_cache: str
    log_limit: str
    database_flags: tuple = ()
    storage_flags: tuple = ()
    memory_flags: tuple = ()
    standbys: int = 1
    keepers: int = 3
    gateways: int = 0
    archives: bool = False
    uses_tls: bool = False  # Between nodes, to etcd, and for clients.
    page_stores: int = 0  # Storage nodes that keep no log, only a share of the pages.
    has_zones: bool = False  # Each database node has one, with a share of the memory nodes. The storage nodes are in three.
    cores_for: Callable = lambda role, number: None  # None: any.


class Node:
    def __init__(self, name, host, log):
        self.name, self.host, self.address, self.log = name, host, host.address, log
        self.command, self.disk, self.process, self.zone = None, None, None, None

    def start(self, *flags):
        if self.process is None:
            with open(self.log, "a") as log:
                self.process = start_node([*self.host.prefix, *map(str, self.command), *flags], stdout=log, stderr=log)

    def signal(self, number):
        if self.process:
            self.process.send_signal(number)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def exit_status(self):
        """None unless it has ended by itself."""
        return self.process and self.process.poll()

    def fetch(self, path, timeout_s=2):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://{self.address}:{MONITOR_PORT}{path}", timeout=timeout_s) as page:
                return page.read().decode()
        except OSError:
            return None

    def metrics(self, timeout_s=2):
        """Summed over labels. Empty if the node does not answer."""
        sums = {}
        for name, value in re.findall(r"^(?:spillway_)?(\w+)(?:\{.*\})? (\S+)$", self.fetch("/metrics", timeout_s) or "", re.MULTILINE):
            sums[name] = sums.get(name, 0) + float(value)
        return sums


class Rig:
    def __init__(self, spillway, directory, shape, disk_type):
        self.shape, self.network, self.nodes = shape, Network(), []
        self.spillway, self._directory, self._disk_type = spillway, directory, disk_type
        self.emptied = None  # The storage node whose disk was wiped since the cluster was last whole.
        self.rolled_back, self.has_wiped_etcd = None, False  # Likewise.
        self._processes_when_whole = []
        self._config = directory / "nodes" / "spillway.toml"
        self._config.parent.mkdir()
        self._keys = self._config.parent / "keys"
        shell(spillway, "credentials", "--to", self._keys)
        (self._keys / "secret").unlink()  # Every node and command must do with the rights of its own role.
        self._secret = self._keys / "administrator.key"
        self.archive = self._config.parent / "archive"
        (directory / "logs").mkdir()
        self._certificate, self._key = self._make_certificate() if shape.uses_tls else (None, None)
        self.credential_flags = ["--secret-file", self._secret] + shape.uses_tls * [
            "--tls-certificate", self._certificate, "--tls-key", self._key, "--tls-authority", self._certificate]
        self.etcd = self._add_etcd()
        self.choose_cluster_id()
        self.storage = [self.add_keeper() for _ in range(shape.keepers)]
        self.page_stores = [self.add_page_store() for _ in range(shape.page_stores)]
        self.memory = [self.add_memory() for _ in range(shape.memory_nodes)]
        self.databases = [self._add_database() for _ in range(1 + shape.standbys)]
        self.gateways = [self._add_gateway() for _ in range(shape.gateways)]  # They count with the clients, not with `nodes`.
        self.dsns, self.gateway_dsns = list(map(self._dsn_of, self.databases)), list(map(self._dsn_of, self.gateways))
        self.read_dsns = [f"{dsn} port={READ_PORT}" for dsn in self.dsns]

    def __enter__(self):
        for node in self.storage:
            shell(*node.host.prefix, *node.command, "--create", self.keepers())
        for node in self.nodes + self.gateways:
            node.start()
        return self

    def __exit__(self, *_):
        for node in self.gateways:
            node.kill()
        for node in list(self.nodes):
            self.retire(node)
        self.network.close()

    def add_memory(self):
        return self._add("memory", "--capacity", self.shape.memory_capacity, *self.shape.memory_flags)

    def add_page_store(self):
        return self._add_storage("--keepers", self.keepers())

    def replace_keeper(self, old, new=None):
        """Only the machines and their settings. Telling the cluster is the caller's business."""
        new = new or self.add_keeper()
        self.exchange_keeper(old, new)
        self.retire(old)
        return new

    def exchange_keeper(self, old, new):
        """The same, but the old machine is kept for later."""
        self.storage[self.storage.index(old)] = new
        for node in self.page_stores:
            node.command[node.command.index("--keepers") + 1] = self.keepers()

    def choose_cluster_id(self):
        """For all nodes that start from now on."""
        tls = self.shape.uses_tls * f'tls-certificate = "{self._certificate}"\ntls-key = "{self._key}"\ntls-authority = "{self._certificate}"\n'
        self._config.write_text(f'cluster = "{os.urandom(8).hex()}"\netcd = "{self.etcd.address}:{_ETCD_PORT}"\n'
                                f'secret-file = "{self._secret}"\n{tls}')

    def retire(self, node):
        node.kill()
        self.nodes.remove(node)
        if node.disk:
            node.disk.close()

    def operate(self, command, *arguments):
        """An operator's command. Exit status 124 means that it hung."""
        return subprocess.run(["timeout", "180", *self.command_line(command, *arguments)], capture_output=True, text=True)

    def command_line(self, command, *arguments):
        return [self.spillway, command, "--config", self._config, *arguments]

    def start_backup_servers(self, count=2):
        """Returns them, and the place that names them all. Retire them before asking whether the cluster is whole."""
        servers = [self._new_node("backup") for _ in range(count)]
        for node in servers:
            node.directory = self._config.parent / node.name
            node.command = self.command_line("backup-server", "--listen", f"{node.address}:{NODE_PORT}", "--dir", node.directory, "--workers=2",
                                             "--secret-file", self._keys / "backup.key")
            node.start()
        return servers, "spillway://" + ",".join(f"{node.address}:{NODE_PORT}" for node in servers)

    @contextlib.contextmanager
    def restored(self, backup, *flags):
        """Yields the connection string of a small cluster of its own."""
        copy = self._directory / "restored"
        shell(self.spillway, "restore", "--from", backup, "--dir", copy, "--memory-nodes=0", "--standbys=0", "--database-workers=2", *flags)
        try:
            yield shell(self.spillway, "up", "--dir", copy).splitlines()[-1]
        finally:
            shell(self.spillway, "down", "--dir", copy)
        shell("rm", "-rf", copy)

    def verify_restored(self):
        return subprocess.run(["timeout", "180", self.spillway, "verify", "--dir", self._directory / "restored"], capture_output=True, text=True)

    def keepers(self):
        return ",".join(f"{node.address}:{NODE_PORT}" for node in self.storage)

    def majority(self):
        return len(self.storage) // 2 + 1

    def leader(self):
        for node, dsn in zip(self.databases, self.dsns):
            try:
                Connection(dsn).close()
                return node
            except Lost:
                pass
        return None

    def missing(self):
        """What keeps the cluster from being whole."""
        return [node.name for node in self.nodes + self.gateways if node is not self.etcd and node.fetch("/health") is None] + (
            [] if self.leader() else ["a primary"])

    def wait_until_whole(self, timeout_s=120):
        deadline = time.monotonic() + timeout_s
        while (missing := self.missing()) and time.monotonic() < deadline:
            if any(node.exit_status() is not None for node in self.nodes + self.gateways):
                break
            self._give_operators_word_if_needed()
            time.sleep(0.1)
        if not missing:
            self.rolled_back, self.has_wiped_etcd = None, False
            self.emptied, self._processes_when_whole = None, [node.process for node in self.storage]
        return missing

    def _give_operators_word_if_needed(self):
        """The one case in which the cluster need not recover by itself (H3): most keepers have restarted, and one has an empty disk, or etcd has."""
        stayed_up = sum(node.process in self._processes_when_whole for node in self.storage)
        if (self.emptied is None and not self.has_wiped_etcd) or 2 * stayed_up > len(self.storage):
            return
        troubles = [json.loads(node.fetch("/status") or "{}").get("trouble", "") for node in self.databases]
        excuses = self.has_wiped_etcd * ["etcd has no record"]
        excuses += [f"{self.emptied.address}:{NODE_PORT} has another directory"] if self.emptied else []
        if not any(excuse in trouble for excuse in excuses for trouble in troubles):
            return
        others = [node for node in self.storage if node not in (self.emptied, self.rolled_back)]
        self.emptied, self.has_wiped_etcd = None, False
        for node in others:
            for flags in [], ["--trust-disk"]:  # It counts again only after a start without it.
                node.kill()
                node.start(*flags)
                while node.exit_status() is None and node.fetch("/status") is None:
                    time.sleep(0.1)
            (node.disk.data / "remove-to-trust-disk").unlink()

    def _new_node(self, role):
        number = len(list(self._directory.glob(f"logs/{role}-*")))
        node = Node(f"{role}-{number}", self.network.add_host(), self._directory / "logs" / f"{role}-{number}.log")
        node.log.touch()
        self.nodes.append(node)
        return node

    def _add(self, role, *flags):
        node = self._new_node(role)
        node.command = [self.spillway, role, "--config", self._config, "--name", node.name, "--secret-file", self._keys / f"{role}.key",
                        "--listen", f"{node.address}:{NODE_PORT}", *flags]
        number = int(node.name.removeprefix(f"{role}-"))
        if self.shape.has_zones:
            node.zone = f"zone-{number % (3 if role == 'storage' else 1 + self.shape.standbys)}"
            node.command += ["--zone", node.zone]
        if cores := self.shape.cores_for(role, number):
            node.command += ["--cores", ",".join(map(str, cores))]
        return node

    def _add_storage(self, *flags):
        node = self._add("storage", "--log-limit", self.shape.log_limit, *self.shape.storage_flags, *flags)
        node.disk = self._disk_type(self._config.parent / node.name)
        node.command += ["--dir", node.disk.data]
        return node

    def add_keeper(self):
        return self._add_storage(*self.shape.archives * ["--archive", self.archive])

    def _add_database(self):
        node = self._add("database", "--local-cache", self.shape.local_cache, *self.shape.database_flags)
        node.command += ["--readers", f"{node.address}:{READ_PORT}"]
        node.command += ["--clients", f"{node.address}:{CLIENT_PORT}", "--dir", self._config.parent / node.name,
                         "--password-file", self._write_secret("password", PASSWORD)]
        return self._with_client_certificate(node)

    def _add_gateway(self):
        node = self._add("gateway", "--workers", 2, "--drain-timeout", 2, "--hold-timeout", 600)
        node.command += ["--clients", f"{node.address}:{CLIENT_PORT}"]
        self.nodes.remove(node)
        return self._with_client_certificate(node)

    def _with_client_certificate(self, node):
        if self.shape.uses_tls:
            node.command += ["--client-tls-certificate", self._certificate, "--client-tls-key", self._key]
        return node

    def _dsn_of(self, node):
        return f"host={node.address} port={CLIENT_PORT} user=spillway password={PASSWORD} dbname=spillway" + (
            self.shape.uses_tls * f" sslmode=verify-full sslrootcert={self._certificate}")

    def _add_etcd(self):
        node = self._new_node("etcd")
        self.etcd_directory = self._config.parent / node.name
        url = f"{'https' if self.shape.uses_tls else 'http'}://{node.address}:{_ETCD_PORT}"
        node.command = ["etcd", "--data-dir", self.etcd_directory, "--logger=zap", "--log-level=error",
                        "--listen-client-urls", url, "--advertise-client-urls", url]
        if self.shape.uses_tls:
            node.command += ["--client-cert-auth", "--cert-file", self._certificate, "--key-file", self._key,
                             "--trusted-ca-file", self._certificate]
        return node

    def _make_certificate(self):
        """One for all. It is its own authority, and names every host that there may be."""
        certificate, key = self._config.with_name("node.pem"), self._config.with_name("node.key")
        shell("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-out", certificate, "-keyout", key,
              "-subj", "/CN=chaos", "-addext", "subjectAltName=" + ",".join(f"IP:{address}" for address in ADDRESSES))
        return certificate, key

    def _write_secret(self, name, text):
        path = self._config.parent / name
        path.write_text(text + "\n")
        path.chmod(0o600)
        return path
