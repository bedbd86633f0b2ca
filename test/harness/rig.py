"""A cluster whose nodes are started one by one, as docs/guide/operating.md tells, each at an address of its own."""
import contextlib
import ctypes
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import psycopg

from . import pauses
from .cluster import SPILLWAY, read_metrics, run_spillway
from .ports import PortBlock
from .processes import start_node
from .waiting import eventually

_CLONE_NEWNET, _FIRST_GROUP = 0x40000000, 47000
_private_networks = []


@contextlib.contextmanager
def private_network():
    """This thread, and whatever it starts, gets a loopback of its own, on which Rig.cut may drop packets."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as outer:
        assert libc.unshare(_CLONE_NEWNET) == 0
        _private_networks.append(outer)
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            _private_networks.pop()
            assert libc.setns(outer.fileno(), _CLONE_NEWNET) == 0


def filter_packets(on_departure, on_arrival=""):
    """Within a private_network: these rules of nft replace all earlier ones."""
    assert _private_networks, "this would change the machine's own firewall"
    chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0;\n{rules}}}\n"
                     for hook, rules in (("output", on_departure), ("input", on_arrival)))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"flush ruleset\ntable ip cuts {{\n{chains}}}\n")


class Rig:
    """Node N listens on 127.0.1.N, and has the default name, such as storage-127.0.1.2."""

    def __init__(self, shares_session=False):
        self._shares_session = shares_session  # With the test, so that priorities count between their processes.
        self.directory = Path(tempfile.mkdtemp(prefix="spillway-test-"))
        self._ports, self._id = PortBlock(), os.urandom(8).hex()
        self._commands, self.processes, self.data = {}, {}, {}
        self.access = ["--cluster", self._id, "--etcd", self.address(99)]
        pauses.owners.add(self)

    def __enter__(self):
        self._commands[99] = ["etcd", "--data-dir", self.directory / "etcd", "--logger=zap", "--log-level=error",
                              "--listen-peer-urls", f"http://{self.address(99, 1)}", "--heartbeat-interval=40", "--election-timeout=200",
                              "--listen-client-urls", f"http://{self.address(99)}", "--advertise-client-urls", f"http://{self.address(99)}"]
        self.start(99)
        return self

    def __exit__(self, *_):
        for number in list(self.processes):
            self.kill(number)
        for number in self._commands.keys() - {99}:
            print("\n".join(self.log(number).splitlines()[-12:]))
        shutil.rmtree(self.directory)
        self._ports.release()

    def address(self, number, offset=0):
        return f"127.0.1.{number}:{self._ports.first + offset}"

    def _define(self, role, number, *flags):
        self.data.setdefault(number, self.directory / str(number))
        self._commands[number] = [SPILLWAY, role, *self.access, "--listen", self.address(number), "--dir", self.data[number], *flags]

    def add_keepers(self, numbers, *flags):
        for number in numbers:
            self._define("storage", number, *flags)
            subprocess.run([*self._commands[number], "--create", ",".join(map(self.address, numbers))], check=True, capture_output=True)
            self.start(number)

    def add_storage(self, number, *flags):
        self._define("storage", number, *flags)
        self.start(number)

    def add_database(self, number, *flags, cache="8MiB"):
        self._define("database", number, "--clients", self.address(number, 2), "--local-cache", cache, "--workers", "2", "--no-password", *flags)
        self.start(number)

    def start(self, number, *flags):
        with open(self.directory / f"{number}.log", "a") as log:  # The group tells Rig.cut who has sent a packet.
            self.processes[number] = start_node([*self._commands[number], *flags], stderr=log, start_new_session=not self._shares_session,
                                                group=_FIRST_GROUP + number if os.geteuid() == 0 else None)

    def node_pids(self):
        return [process.pid for process in list(self.processes.values()) if process.returncode is None]

    def kill(self, number, how=signal.SIGKILL):
        process = self.processes.pop(number)
        process.send_signal(how)
        return process.wait()

    def log(self, number):
        return (self.directory / f"{number}.log").read_text(errors="replace")

    def cut(self, *pairs):
        """Within a private_network: the two nodes of each pair can no longer reach each other. Without pairs, it heals."""
        filter_packets("".join(f"meta skgid {_FIRST_GROUP + sender} ip daddr 127.0.1.{receiver} drop\n"
                               for one, other in pairs for sender, receiver in ((one, other), (other, one))))

    def limit_rate(self, numbers, megabits):
        """Within a private_network: each of these nodes sends no more than that in a second."""
        filter_packets("".join(f"meta skgid {_FIRST_GROUP + number} meta priority set 1:{number}\n" for number in numbers))
        rates = {1: 40_000} | dict.fromkeys(numbers, megabits)
        subprocess.run(["tc", "-batch", "-"], text=True, check=True, input="qdisc add dev lo root handle 1: htb default 1\n" + "".join(
            f"class add dev lo parent 1: classid 1:{number} htb rate {rate}mbit quantum 65536\n" for number, rate in rates.items()))

    def lose_packets(self, numbers, percent):
        """Within a private_network: of what these nodes send. It is dropped on arrival, or the sender's kernel would know."""
        filter_packets("".join(f"meta skgid {_FIRST_GROUP + number} meta mark set 1\n" for number in numbers),
                       on_arrival=f"meta mark 1 numgen random mod 100 < {percent} drop\n")

    def run(self, command, *arguments, check=True):
        return run_spillway(command, *self.access, *arguments, check=check)

    def status(self):
        return json.loads(self.run("status", "--json", check=False).stdout or '{"nodes": [], "health": ""}')

    def metrics(self, number):
        return read_metrics(f"http://{self.address(number, 1)}/metrics")

    def wait_until_healthy(self, nodes):
        eventually(lambda: (status := self.status())["health"] == "healthy" and len(status["nodes"]) == nodes)

    def connect(self, number, **options):
        return psycopg.connect(host=f"127.0.1.{number}", port=self._ports.first + 2, user="spillway", dbname="spillway",
                               autocommit=True, connect_timeout=2, **options)

    def sql(self, number, text):
        with self.connect(number) as connection:
            cursor = connection.execute(text)
            return cursor.fetchall() if cursor.description else True

    def sql_somewhere(self, numbers, text, timeout_s=30):
        """On whichever of these database nodes gets it done first."""
        def attempt():
            failures = []
            for number in numbers:
                try:
                    return self.sql(number, text)
                except psycopg.Error as failure:
                    failures.append(f"node {number}: {failure}")
            raise psycopg.OperationalError("\n".join(failures))
        return eventually(attempt, timeout_s=timeout_s, tolerate=psycopg.OperationalError)
