"""The faults. Each is a context: it begins on entry, and on exit its cause goes away. The cluster must do the rest.

They may overlap, also on one node. Only `Faults.DISK_LOSSES` must not: the protocol assumes that at most a minority of
the disks lack something that they once confirmed (docs/internals/log-protocol.md)."""
import shutil
import signal
import string
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path

from .connection import Connection, Lost, Refused
from .network import CLIENTS


@contextmanager
def killed(*nodes):
    for node in nodes:
        node.signal(signal.SIGKILL)
    for node in nodes:
        node.kill()
    yield
    for node in nodes:
        node.start()


@contextmanager
def signalled(nodes, first, last):
    """The last signal is for the same processes only. One that has just been started in their place would die of it."""
    processes = [node.process for node in nodes if node.process]
    for process in processes:
        process.send_signal(first)
    yield
    for process in processes:
        process.send_signal(last)


def frozen(*nodes):
    return signalled(nodes, signal.SIGSTOP, signal.SIGCONT)


@contextmanager
def stuttering(node, running_s, stopped_s):
    def stutter():
        while not stopping.wait(running_s):
            with frozen(node):
                time.sleep(stopped_s)

    stopping = threading.Event()
    with ThreadPoolExecutor() as thread:
        thread.submit(stutter)
        try:
            yield
        finally:
            stopping.set()


@contextmanager
def flushers_stalled(*nodes):
    # A node that has only just started may not be listening for these signals yet.
    listening = [node for node in nodes if node.metrics()]
    with signalled(listening, signal.SIGUSR1, signal.SIGUSR2):
        yield


@contextmanager
def slowed(*nodes, megabits):
    for node in nodes:
        node.host.limit_rate(megabits)
    yield
    for node in nodes:
        node.host.limit_rate(None)


@contextmanager
def silent_holders(rig, primary, count):
    """Clients on a machine that then vanishes. One holds the busiest merchant's row, and the others are in its queue."""
    host, dsn = rig.network.add_host(), rig.dsns[rig.databases.index(primary)]
    clients = [subprocess.Popen([*host.prefix, "psql", "--no-psqlrc", "--quiet", f"{dsn} application_name=vanishing"],
                                stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) for _ in range(count)]
    watcher = Connection(dsn)

    def wait_for_all(condition):
        deadline = time.monotonic() + 30
        while int(watcher.run([f"SELECT count(*) FROM pg_stat_activity WHERE application_name = 'vanishing' AND {condition}"])[0][0][0]) < count:
            assert time.monotonic() < deadline, f"not all clients came to {condition}"
            time.sleep(0.01)

    try:
        wait_for_all("state = 'idle'")
        # They are held back until the machine has gone, so that no payment waits for a client that still lives.
        watcher.run(["SELECT pg_advisory_lock(13)"])
        for client in clients:
            print("BEGIN \\; SELECT pg_advisory_lock_shared(13) \\; UPDATE merchant SET balance = balance WHERE id = 0;", file=client.stdin, flush=True)
        wait_for_all("wait_event_type = 'Lock'")
        with rig.network.parted([host.address], [primary.address]):
            watcher.run(["SELECT pg_advisory_unlock(13)"])
            yield
    finally:
        watcher.close()
        for client in clients:
            client.kill()
            client.communicate()


def cut_off(rig, *nodes, from_clients=False):
    others = [other.address for other in rig.nodes if other not in nodes]
    others += from_clients * [CLIENTS, *(gateway.address for gateway in rig.gateways)]
    return rig.network.parted([node.address for node in nodes], others)


class Faults:
    """Each method draws its victims, and notes who they are."""

    ANYWHERE = ("kill", "kill_primary", "freeze", "freeze_primary", "isolate", "isolate_primary", "cut_primary_from_storage",
                "strand_primary_with_minority", "fail_over_while_memory_is_away", "partition",
                "one_way_partition", "lossy_link", "slow_link", "kill_all_memory", "kill_storage_majority",
                "kill_everything", "crash_again_in_recovery", "stall_flushers", "wipe_etcd", "switch_over", "back_up")
    ON_VOLUMES = ("fill_disks", "cut_power_of_one", "cut_power_of_all")
    ON_PAGE_STORES = ("add_page_store", "drain_page_store")
    ERRANDS = ("back_up", "drain_page_store")  # They are waited for last, once the other faults are gone.
    DISK_LOSSES = ("wipe_disk", "roll_back_disk", "damage_disk", "replace_storage")

    def __init__(self, rig, trial, random):
        self._rig, self._trial, self._random = rig, trial, random
        self.damaged = None  # Damage may lie unnoticed, so until this disk is gone no other may lose anything.

    def kill(self):
        return killed(self._any_node())

    def kill_primary(self):
        return killed(self._primary())

    def freeze(self):
        return frozen(self._any_node())

    def freeze_primary(self):
        return frozen(self._primary())

    def isolate(self):
        return cut_off(self._rig, self._any_node(), from_clients=True)

    def isolate_primary(self):
        return cut_off(self._rig, self._primary())

    def cut_primary_from_storage(self):
        """It keeps its clients, its memory nodes and perhaps one storage node, and etcd cannot tell it of a successor."""
        lost = self._some(self._rig.storage, at_least=self._rig.majority()) + [self._rig.etcd] * self._random.randrange(2)
        return self._rig.network.parted([self._primary().address], [node.address for node in lost])

    def strand_primary_with_minority(self):
        return cut_off(self._rig, self._primary(), *self._some(self._rig.storage, at_most=self._rig.majority() - 1),
                       *self._some(self._rig.memory))

    @contextmanager
    def fail_over_while_memory_is_away(self):
        """The new primary cannot know which copies have gone stale meanwhile."""
        with cut_off(self._rig, *self._some(self._rig.memory)):
            time.sleep(3)
            with killed(self._primary()):
                pass
        yield

    def partition(self):
        return cut_off(self._rig, *self._some(self._rig.nodes, at_most=len(self._rig.nodes) // 2))

    def one_way_partition(self):
        node = self._any_node()
        sides = [[node.address], [other.address for other in self._some([other for other in self._rig.nodes if other is not node])]]
        self._random.shuffle(sides)
        return self._rig.network.losing(*sides)

    def lossy_link(self):
        everyone = [node.address for node in self._rig.nodes] + [CLIENTS]
        return self._rig.network.losing([self._any_node().address], everyone, percent=self._random.choice([2, 10, 30]))

    def slow_link(self):
        return slowed(self._any_node(), megabits=self._random.choice([1, 4, 16]))

    def kill_all_memory(self):
        return killed(*self._rig.memory)

    def kill_storage_majority(self):
        return killed(*self._some(self._rig.storage, at_least=self._rig.majority()))

    def kill_everything(self):
        return killed(*self._rig.nodes)

    @contextmanager
    def crash_again_in_recovery(self):
        with killed(*self._rig.databases, *self._some(self._rig.storage)):
            pass
        for _ in range(3):
            time.sleep(self._random.uniform(0, 2.5))
            with killed(*self._some(self._rig.databases + self._with_disks())):
                pass
        yield

    @contextmanager
    def stall_flushers(self):
        with flushers_stalled(*self._some(self._with_disks())):
            self._use_up_the_log()
            yield

    @contextmanager
    def wipe_etcd(self):
        with killed(self._rig.etcd):
            shutil.rmtree(self._rig.etcd_directory, ignore_errors=True)
            self._rig.has_wiped_etcd = True
            yield

    @contextmanager
    def switch_over(self):
        self._note(f"exit status {self._rig.operate('switchover').returncode}")
        yield

    @contextmanager
    def back_up(self):
        """No fault, but it runs across those that follow. It may fail; if it succeeds, it must be right."""
        with ThreadPoolExecutor() as thread:
            taking = thread.submit(self._take_backup)
            yield
        self._judge_backup(*taking.result())

    @contextmanager
    def add_page_store(self):
        if len(self._rig.page_stores) < 4:
            self._rig.page_stores += self._chosen([self._rig.add_page_store()])
            self._rig.page_stores[-1].start()
        yield

    def drain_page_store(self):
        """Also across the faults that follow. If they defeat it, the node stays."""
        if not self._rig.page_stores:
            return nullcontext()
        return self._draining("drain-storage", self._some(self._rig.page_stores, at_most=1)[0], self._rig.page_stores)

    def fill_disks(self):
        return self._full(self._some(self._with_disks()))

    def cut_power_of_one(self):
        return self._without_power(self._some(self._with_disks(), at_most=1))

    def cut_power_of_all(self):
        return self._without_power(self._rig.nodes)

    @contextmanager
    def wipe_disk(self):
        node = self._disk_victim(self._with_disks())
        with killed(node):
            node.disk.wipe()
        self.damaged, self._rig.emptied = None, node
        yield

    @contextmanager
    def roll_back_disk(self):
        node = self._disk_victim(self._with_disks())
        with frozen(node):
            time.sleep(0.2)  # For the writes that the kernel already has.
            node.disk.take_copy()
        time.sleep(self._random.uniform(0.5, 6))
        with killed(node):
            node.disk.roll_back()
        self._rig.rolled_back = node
        yield

    @contextmanager
    def damage_disk(self):
        node = self.damaged = self._disk_victim(self._with_disks())
        with self._random.choice([killed, frozen])(node):
            time.sleep(0.2)
            node.disk.damage(self._random)
        yield

    @contextmanager
    def replace_storage(self):
        if self.damaged in self._rig.page_stores:
            yield
            return
        old = self._disk_victim(self._rig.storage)
        new, self.damaged = self._rig.replace_keeper(old), None
        if self._random.random() < 0.5:  # Then nothing but the database nodes remember the old one's name.
            with self.wipe_etcd():
                self._note("etcd")
        new.start()
        self._replace(old, new)
        yield

    def _replace(self, old, new):
        for _ in range(30):  # The new node must register first.
            time.sleep(1)
            if (done := self._rig.operate("replace-storage", old.name, "--with", new.name)).returncode == 0 or self._trial.violations:
                break
        self._note(f"by {new.name}: {(done.stdout + done.stderr).strip()}")
        return done

    @contextmanager
    def _without_power(self, nodes):
        disks = [node.disk for node in nodes if node.disk]
        for disk in disks:
            disk.lose_power()
        with killed(*nodes):
            for disk in disks:
                disk.regain_power()
            yield

    @contextmanager
    def _full(self, nodes):
        for node in nodes:
            node.disk.fill()
        self._use_up_the_log()
        yield
        for node in nodes:
            node.disk.make_room()

    @contextmanager
    def _draining(self, command, node, its_kind):
        with ThreadPoolExecutor() as thread:
            draining = thread.submit(self._rig.operate, command, node.name)
            yield
        self._note(f"exit status {draining.result().returncode} {draining.result().stderr.strip()[-200:]}")
        if draining.result().returncode == 0:
            self._rig.retire(node)
            its_kind.remove(node)

    def _take_backup(self):
        backup, start = Path(tempfile.mkdtemp(prefix="backup-", dir=self._trial.directory)) / "files", time.monotonic()
        return self._rig.operate("backup", "--to", backup), backup, start, time.monotonic()

    def _judge_backup(self, taken, backup, start, end):
        self._note(f"exit status {taken.returncode} {taken.stderr.strip()[-200:]}")
        if taken.returncode == 0:
            with self._rig.restored(backup) as dsn:
                self._trial.record_backup(start, end, dsn)
        shutil.rmtree(backup.parent)

    def _use_up_the_log(self):
        """Writes more than the log may hold, or until it is refused. The other clients alone would take minutes."""
        try:
            connection = Connection.to_leader(self._rig.dsns, timeout_s=10)
            connection.run(["CREATE TABLE IF NOT EXISTS ballast (id int PRIMARY KEY, filler text)"])
            for letter in 4 * string.ascii_letters:
                connection.run([f"INSERT INTO ballast VALUES (0, repeat('{letter}', 250000)) "
                                "ON CONFLICT (id) DO UPDATE SET filler = excluded.filler"])
        except (Lost, Refused) as failure:
            self._note(str(failure))

    def _with_disks(self):
        return self._rig.storage + self._rig.page_stores

    def _disk_victim(self, nodes):
        drawn = self._random.choice(nodes)
        return self._chosen([self.damaged if self.damaged in nodes else drawn])[0]

    def _primary(self):
        return self._chosen([self._rig.leader() or self._rig.databases[0]])[0]

    def _any_node(self):
        rig = self._rig
        return self._some(self._random.choice(3 * [self._with_disks(), rig.memory] + [rig.databases, [rig.etcd]]), at_most=1)[0]

    def _some(self, nodes, at_least=1, at_most=None):
        return self._chosen(self._random.sample(nodes, self._random.randint(at_least, at_most or len(nodes))))

    def _chosen(self, nodes):
        self._note(" ".join(node.name for node in nodes))
        return nodes

    def _note(self, text):
        self._trial.note(f"    {text}")
