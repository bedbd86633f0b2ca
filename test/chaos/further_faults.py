"""Faults that are drawn only on request, so that a seed without them keeps its meaning.

Half of them demand something of the cluster while they last. Those begin an episode, since no other fault may be in the way."""
import json
import shutil
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

from . import lists
from .connection import Lost, Refused
from .faults import Faults, cut_off, frozen, killed, slowed
from .rig import CLIENT_PORT, MONITOR_PORT, NODE_PORT

_TLS_REQUEST, _HALF_A_HELLO = struct.pack("!II", 8, 80877103), bytes.fromhex("160301020001")


def _begin_to_call(line, port):
    """As far as where TLS would begin."""
    if port == NODE_PORT:
        greeting = line.recv(40)  # It will do as an answer, once it names a service.
        line.sendall(greeting[:10] + struct.pack("<H", 1) + greeting[12:])
    elif port == CLIENT_PORT:
        line.sendall(_TLS_REQUEST)
        line.recv(1)


class FurtherFaults(Faults):
    FURTHER = ("stop", "wipe_database_node", "swap_memory_node", "break_off_calls", "demand_commit", "lose_most_disks", "back_up_across_a_kill",
               "replace_across_a_second_fault", "resume_backup_to_servers", "strike_in_mid_refill", "strike_while_pages_move", "disturb_a_return")
    FURTHER_ON_VOLUMES = ("read_with_full_disks",)
    ERRANDS = (*Faults.ERRANDS, "swap_memory_node")
    ONLY_WHEN_WHOLE = (*Faults.DISK_LOSSES, "demand_commit", "lose_most_disks", "back_up_across_a_kill", "read_with_full_disks",
                       "replace_across_a_second_fault", "resume_backup_to_servers")

    @contextmanager
    def stop(self):
        """As for an upgrade. One that another fault keeps from stopping is killed, as systemd would."""
        node = self._random.choice([self._any_node, self._primary])()
        if node.process:
            node.signal(signal.SIGTERM)
            with suppress(subprocess.TimeoutExpired):
                node.process.wait(timeout=10)
        with killed(node):
            yield

    @contextmanager
    def wipe_database_node(self):
        node = self._some(self._rig.databases, at_most=1)[0]
        with killed(node):
            shutil.rmtree(node.command[node.command.index("--dir") + 1], ignore_errors=True)
        yield

    @contextmanager
    def swap_memory_node(self):
        """One joins while another is drained, across the faults that follow. If they defeat that, the old one stays."""
        old = self._some(self._rig.memory, at_most=1)[0]
        if len(self._rig.memory) < 5:
            self._rig.memory += self._chosen([self._rig.add_memory()])
            self._rig.memory[-1].start()
        with self._draining("drain-memory", old, self._rig.memory):
            yield

    @contextmanager
    def strike_while_pages_move(self):
        """A memory node is restarted in the planned way, over a slow link. As its pages leave or return, a memory node or the primary may fail."""
        def strike():
            time.sleep(self._random.choice([0.1, 0.5, 1.5]))
            if self._random.random() < 0.5:
                victim = self._random.choice([self._primary, lambda: self._some(self._rig.memory, at_most=1)[0]])()
                with self._random.choice([killed, frozen, lambda node: cut_off(self._rig, node)])(victim):
                    time.sleep(self._random.choice([0.1, 2]))

        home = self._some(self._rig.memory, at_most=1)[0]
        with slowed(home, megabits=100):
            process = home.process
            home.signal(signal.SIGTERM)
            strike()
            if process:
                with suppress(subprocess.TimeoutExpired):
                    process.wait(timeout=20)
            home.kill()
            home.start()
            strike()
            yield

    @contextmanager
    def strike_in_mid_refill(self):
        """Pages are on their way to a memory node, over a slow link, when it, a store or the primary fails."""
        home = self._some(self._rig.memory, at_most=1)[0]
        with slowed(home, megabits=50):
            with killed(*self._random.choice([[home], self._rig.memory])):
                time.sleep(0.5)
            deadline, awaited = time.monotonic() + 5, 0
            while not awaited and time.monotonic() < deadline:
                awaited = home.metrics(timeout_s=0.5).get("memory_awaited_pages", 0)
            self._note(f"{awaited:.0f} pages awaited")
            victim = self._random.choice([lambda: home, self._primary, lambda: self._some(self._with_disks(), at_most=1)[0]])()
            strike = self._random.choice([killed, frozen, lambda node: cut_off(self._rig, node)])
            with strike(victim):
                yield

    @contextmanager
    def break_off_calls(self):
        """At every port, strangers begin to call, and then hang up or fall silent."""
        with ExitStack() as lines:
            for node in self._some(self._rig.databases) + [self._any_node()]:
                for port in 3 * (NODE_PORT, MONITOR_PORT, CLIENT_PORT):
                    noise, hangs_up = self._random.choice([b"", _HALF_A_HELLO, self._random.randbytes(100)]), self._random.random() < 0.5
                    with suppress(OSError):
                        line = lines.enter_context(socket.create_connection((node.address, port), timeout=0.1))
                        _begin_to_call(line, port)
                        line.sendall(noise)
                        if hangs_up:
                            line.close()
            yield

    @contextmanager
    def demand_commit(self):
        """No fault. A cluster whose nodes all call themselves healthy could still refuse every write."""
        self._trial.demand_commit()
        yield

    @contextmanager
    def lose_most_disks(self):
        """Beyond what the protocol can mend, so it must refuse until the disks are back."""
        nodes = self._some(self._rig.storage, at_least=self._rig.majority())
        with killed(*nodes, *self._random.choice([[], self._rig.databases])):
            for node in nodes:
                node.disk.set_aside()
        if self._trial.commits_within(seconds=5):
            self._trial.fail("served without its disks", " ".join(node.name for node in nodes))
        with killed(*nodes):
            for node in nodes:
                node.disk.roll_back()
        yield

    @contextmanager
    def replace_across_a_second_fault(self):
        """While the newcomer cannot catch up, another keeper dies or loses its disk. Commits must go on."""
        rig = self._rig
        old, other = self._chosen(self._random.sample(rig.storage, 2))
        new = rig.add_keeper()
        with ThreadPoolExecutor() as thread:
            # A young cluster's whole log is still in the primary's memory, so the partition alone would not hold it back.
            with rig.network.parted([new.address], [node.address for node in self._with_disks()]), slowed(new, megabits=2):
                new.start()
                replacing = thread.submit(self._replace, old, new)
                while not replacing.done() and not self._orders():
                    time.sleep(0.1)
                time.sleep(self._random.uniform(0.3, 2))
                with killed(other):
                    self._trial.demand_commit()
                    if self._random.random() < 0.5 and self.damaged in (None, other):
                        self._note("wiped, and the database nodes restart")
                        other.disk.wipe()
                        self.damaged = None
                        with killed(*rig.databases):
                            pass
                self._trial.demand_commit()
        if (done := replacing.result()).returncode:
            self._trial.fail("not replaced", done.stderr)
        rig.replace_keeper(old, new)
        self.damaged = None if self.damaged is old else self.damaged
        yield

    @contextmanager
    def disturb_a_return(self):
        """A store misses more log than is kept. While it compares and copies pages over a slow link, it or a peer dies."""
        store = self._some(self._with_disks(), at_most=1)[0]
        with slowed(store, megabits=40):
            with killed(store):
                self._use_up_the_log()
            for _ in range(2):
                deadline = time.monotonic() + 5
                while time.monotonic() < deadline and not (figures := store.metrics() or {}).get("store_missing_extents"):
                    time.sleep(0.02)
                self._note(f"{figures.get('store_missing_extents', 0):.0f} extents are missing")
                with killed(*self._random.choice([[store], self._some(self._with_disks(), at_most=1)])):
                    pass
        yield

    def _orders(self):
        return json.loads(self._rig.operate("status", "--json").stdout or "{}").get("orders")

    @contextmanager
    def read_with_full_disks(self):
        with self._full(self._with_disks()):
            try:
                lists.read_lists(self._rig.dsns)
            except (Lost, Refused) as failure:
                self._trial.fail("no read on full disks", str(failure))
            yield

    @contextmanager
    def back_up_across_a_kill(self):
        victim = self._random.choice([self._primary, lambda: self._disk_victim(self._with_disks())])()
        with ThreadPoolExecutor() as thread:
            taking = thread.submit(self._take_backup)
            time.sleep(self._random.uniform(0, 1))
            with killed(victim):
                taken, *details = taking.result()
        if taken.returncode:
            self._trial.fail("backup failed", taken.stderr)
        self._judge_backup(taken, *details)
        yield

    @contextmanager
    def resume_backup_to_servers(self):
        """In the middle of the transfer, the command, a server and a storage node are killed. The same command must
        finish it. An incremental backup follows, and both must restore onto another number of stores."""
        rig = self._rig
        servers, place = rig.start_backup_servers()
        slow, victim = servers[0], self._disk_victim(self._with_disks())
        slow.host.limit_rate(megabits=2)
        command = subprocess.Popen(rig.command_line("backup", "--to", f"{place}/full"), stderr=subprocess.DEVNULL)
        deadline = time.monotonic() + 60
        while not list(slow.directory.glob("full/pages-*")) and command.poll() is None and time.monotonic() < deadline:
            time.sleep(0.01)
        command.kill()
        if command.wait() != -signal.SIGKILL or list(slow.directory.glob("full/label")):
            self._trial.fail("backup not interrupted", f"exit status {command.returncode}")
        with killed(slow, victim):
            time.sleep(self._random.uniform(0, 1))
        slow.host.limit_rate(None)
        for name, flags in ("full", []), ("incremental", ["--incremental"]):
            start, taken = time.monotonic(), rig.operate("backup", "--to", f"{place}/{name}", *flags)
            end = time.monotonic()
            if taken.returncode:
                self._trial.fail("backup failed", taken.stderr)
                break
            with rig.restored(f"{place}/{name}", "--storage-nodes=4", *rig.credential_flags) as dsn:
                self._trial.record_backup(start, end, dsn)
        for server in servers:
            rig.retire(server)
            shutil.rmtree(server.directory)
        yield
