"""A network namespace for each node, around a router where packets can be lost or held up.

The suite itself, with its clients, runs on the router, in namespaces that `enter_sandbox` makes. No link leads out."""
import contextlib
import os
import sys
from pathlib import Path

from .shell import shell

ADDRESSES = [f"10.9.0.{number}" for number in range(1, 255)]
CLIENTS = ADDRESSES[0]
_INSIDE, _PRIVILEGED = "SPILLWAY_CHAOS_SANDBOX", "privileged"


def enter_sandbox():
    """Runs this program again in namespaces of its own, so that no process, mount, shared memory or link outlives it."""
    if _INSIDE not in os.environ:
        user = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.environ[_INSIDE] = "user" if user else _PRIVILEGED
        os.execvp("unshare", ["unshare", *user, "--net", "--ipc", "--mount-proc", "--pid", "--kill-child", sys.executable, *sys.argv])
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    shell("mount", "-t", "tmpfs", "none", "/run")
    shell("ip", "-batch", "-", stdin=f"link set lo up\naddress add {CLIENTS}/32 dev lo\n")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    # A new namespace inherits the machine's setting, and the router must answer on each link for an address that is on none.
    for links in "all", "default":
        Path(f"/proc/sys/net/ipv4/conf/{links}/arp_ignore").write_text("0")


def is_privileged():
    return os.environ[_INSIDE] == _PRIVILEGED


class Host:
    def __init__(self, number):
        self.address, self._name = f"10.9.0.{number}", f"host{number}"
        self.prefix = ["nsenter", f"--net=/run/netns/{self._name}"]
        shell("ip", "-batch", "-", stdin=f"""netns add {self._name}
            link add {self._name} mtu 65000 type veth peer name eth0 mtu 65000 netns {self._name}
            link set {self._name} up
            route add {self.address} dev {self._name} src {CLIENTS}\n""")
        shell(*self.prefix, "ip", "-batch", "-", stdin=f"""link set lo up
            link set eth0 up
            address add {self.address}/32 dev eth0
            route add default via {CLIENTS} dev eth0 onlink\n""")

    def limit_rate(self, megabits):
        """Each way, behind a queue of a quarter of a second. None lifts the limit."""
        queue = ["tbf", "rate", f"{megabits}mbit", "burst", "80kb", "latency", "250ms"] if megabits else ["pfifo"]
        shell("tc", "qdisc", "replace", "dev", self._name, "root", *queue)
        shell(*self.prefix, "tc", "qdisc", "replace", "dev", "eth0", "root", *queue)

    def remove(self):
        shell("ip", "-batch", "-", stdin=f"link delete {self._name}\nnetns delete {self._name}\n")


class Network:
    def __init__(self):
        self._hosts, self._rules = [], []

    def add_host(self):
        self._hosts.append(Host(10 + len(self._hosts)))
        return self._hosts[-1]

    def close(self):
        for host in self._hosts:
            host.remove()

    @contextlib.contextmanager
    def losing(self, senders, receivers, percent=100, port=None):
        """Silently, and one way only."""
        rule = f"ip saddr {{ {', '.join(senders)} }} ip daddr {{ {', '.join(receivers)} }}" + (f" tcp dport {port}" if port else "")
        rule += " drop" if percent == 100 else f" numgen random mod 100 < {percent} drop"
        self._rules.append(rule)
        self._install()
        try:
            yield
        finally:
            self._rules.remove(rule)
            self._install()

    @contextlib.contextmanager
    def parted(self, one_side, other_side):
        with self.losing(one_side, other_side), self.losing(other_side, one_side):
            yield

    def _install(self):
        rules = "\n".join(self._rules)
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0;\n{rules}\n}}\n" for hook in ("prerouting", "output"))
        shell("nft", "-f", "-", stdin="flush ruleset\n" + (f"table ip chaos {{\n{chains}}}\n" if rules else ""))
