import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import psycopg

from . import pauses
from .ports import PortBlock
from .waiting import eventually

ROOT = Path(__file__).resolve().parents[2]
SPILLWAY = Path(os.environ.get("SPILLWAY", ROOT / "build" / "spillway"))

# Flags of `spillway up`. Small enough for several clusters at once on two cores.
SMALL = dict(memory_nodes=2, local_cache="16MiB", remote_memory="256MiB", log_limit="256MiB", database_workers=3)

# With THROUGH_GATEWAY=1, every cluster has a gateway, and `dsn`, connect() and login() lead there.
THROUGH_GATEWAY = bool(os.environ.get("THROUGH_GATEWAY"))
if THROUGH_GATEWAY:
    SMALL |= dict(gateways=1)

# A cluster hides the death of a node from its clients, so the logs are searched for one.
BUG = re.compile(r"^.*(Sanitizer|runtime error:|check failed|terminate called)(.*\n){1,80}", re.IGNORECASE | re.MULTILINE)


def run_spillway(*arguments, check=True):
    done = subprocess.run([SPILLWAY, *map(str, arguments)], capture_output=True, text=True, timeout=300)
    assert not check or done.returncode == 0, f"spillway {arguments[0]}: {done.stderr}"
    return done


def read_metrics(url):
    """By name with labels, as Prometheus writes them."""
    with urllib.request.urlopen(url, timeout=30) as page:
        samples = (line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line[:1] != "#")
    return {series: float(value) for series, value in samples}


class Cluster:
    """A cluster in a temporary directory: `with Cluster(standbys=2, slow_storage=True) as cluster`.

    The keywords are flags of `spillway up`; None leaves one out."""

    def __init__(self, **flags):
        self._ports = PortBlock()
        self._flags = SMALL | {"port": self._ports.first} | flags
        if self._flags.get("gateways"):
            self._flags.setdefault("gateway_workers", 2)
        self.directory = Path(tempfile.mkdtemp(prefix="spillway-test-"))
        self.dsn = None
        pauses.owners.add(self)

    def __enter__(self):
        try:
            self.up(*self.flags())
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, failure=None, *_):
        self.run("down", check=False)
        if failure or "PYTEST_CURRENT_TEST" in os.environ:
            print(self.logs())  # pytest shows it only if the test has failed.
        bugs = [match[0] for log in self.directory.glob("logs/*.log") if (match := BUG.search(log.read_text(errors="replace")))]
        shutil.rmtree(self.directory)
        self._ports.release()
        assert not bugs, "\n".join(bugs)

    def flags(self):
        return [f"--{name.replace('_', '-')}={value}" for name, value in self._flags.items() if value is not None]

    def run(self, command, *arguments, check=True):
        return run_spillway(command, "--dir", self.directory, *arguments, check=check)

    def up(self, *flags):
        self.dsn = self.run("up", *flags).stdout.splitlines()[-1]

    def id(self):
        return json.loads((self.directory / "cluster.json").read_text())["cluster"]

    def etcd_url(self):
        return self.node("etcd-0")["metrics_url"].removesuffix("/metrics")

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def counters(self):
        return self.status()["counters"]

    def nodes(self, role):
        return [node for node in self.status()["nodes"] if node["role"] == role]

    def node(self, name):
        return next(node for node in self.status()["nodes"] if node["name"] == name)

    def primary(self):
        return eventually(lambda: self.nodes("primary"))[0]

    def signal(self, name, number):
        os.kill(int((self.directory / "run" / f"{name}.pid").read_text()), number)

    def node_pids(self):
        """Of those that are running. A pid file outlasts its node, whose number may have gone to another process."""
        pids = []
        with contextlib.suppress(FileNotFoundError):
            for pid_file in self.directory.glob("run/*.pid"):
                with contextlib.suppress(OSError, ValueError):
                    pid = int(pid_file.read_text())
                    if any(file.readlink() == pid_file for file in Path(f"/proc/{pid}/fd").iterdir()):
                        pids.append(pid)
        return pids

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        eventually(lambda: self.node(name)["pid"] is None)

    def fetch(self, name, path):
        with urllib.request.urlopen(self.node(name)["metrics_url"].replace("/metrics", path), timeout=30) as page:
            return page.read().decode()

    def metrics(self, name):
        return read_metrics(self.node(name)["metrics_url"])

    def logs(self):
        logs = sorted((self.directory / "logs").glob("*.log"))
        return "\n".join(line for log in logs if not log.name.startswith("etcd")
                         for line in log.read_text(errors="replace").splitlines()[-40:])

    def connect(self, **options):
        """In autocommit mode, to whichever node leads. It waits for a failover to end."""
        return eventually(lambda: self.try_to_connect(**options), tolerate=psycopg.OperationalError)

    def try_to_connect(self, **options):
        """Each host in turn, as libpq does. psycopg 3.1.7 would spend its whole timeout on a frozen first one."""
        *ports, last_port = psycopg.conninfo.conninfo_to_dict(self.dsn)["port"].split(",")
        options = {"autocommit": True, "host": "127.0.0.1"} | options
        for port in ports:
            with contextlib.suppress(psycopg.OperationalError):
                return psycopg.connect(self.dsn, port=port, **options)
        return psycopg.connect(self.dsn, port=last_port, **options)

    def sql(self, text, parameters=None):
        """On a connection of its own. Returns the rows, if the statement has any."""
        with self.connect() as connection:
            cursor = connection.execute(text, parameters)
            return cursor.fetchall() if cursor.description else None

    def login(self):
        """For clients that cannot read a libpq string: host, port, user, password and dbname of the primary, or of the first gateway."""
        settings = psycopg.conninfo.conninfo_to_dict(self.dsn)
        host, port = (self.nodes("gateway") or [self.primary()])[0]["client_address"].rsplit(":", 1)
        return {"host": host, "port": int(port)} | {key: settings[key] for key in ("user", "password", "dbname")}


class ClusterWithoutIoUring(Cluster):
    def run(self, command, *arguments, check=True):
        return subprocess.run([SPILLWAY.parent / "without_io_uring", SPILLWAY, command, "--dir", self.directory, *arguments],
                              capture_output=True, text=True, check=check)
