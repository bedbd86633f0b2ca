"""Faults that do not go away by themselves: bad RAM, disks that hang or stay full, and single links that stay cut.

The cluster must serve, or at least answer, while they last. They are drawn only on request."""
import re
import string
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

from harness.process_memory import private_regions

from . import lists, receipts
from .compound_faults import CompoundFaults
from .connection import Connection, Lost, Refused, Silent
from .crossed_faults import TIME_TO_NOTICE_S, within
from .faults import flushers_stalled, frozen, killed

_LONGEST_SILENCE_S = 15  # Three times what is promised, since the machine may be busy.
_HOT_ROWS = 300


def _flip_bits(pid, capacity, pattern, bit):
    """In the last byte of each match within the node's slots. Its buffers are left alone: what they hold has been checked already."""
    flipped = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for start, slots in private_regions(pid, int(0.75 * capacity), 2 * capacity):
            for match in re.finditer(pattern, slots):
                memory.seek(start + match.end() - 1)
                flipped += memory.write(bytes([match[0][-1] ^ bit]))
    return flipped


class LastingFaults(CompoundFaults):
    _CUTS = ("strand_primary_beside_a_dead_keeper", "fail_over_with_keepers_apart", "ask_status_amid_partial_cuts")
    LASTING = ("flip_bits", *_CUTS)
    LASTING_ON_VOLUMES = ("hang_most_disks", "restart_on_full_disks", "fill_a_disk_beside_a_dead_keeper")
    ONLY_WHEN_WHOLE = (*CompoundFaults.ONLY_WHEN_WHOLE, *_CUTS, *LASTING_ON_VOLUMES)

    @contextmanager
    def flip_bits(self):
        """One bit in every tenth key of the workload `receipts`, on some memory nodes. More would hide behind each other."""
        capacity = int(self._rig.shape.memory_capacity.removesuffix("MiB")) << 20
        pattern, bit = f"{receipts.KEY_PREFIX}{self._random.randrange(10)}".encode(), 1 << self._random.randrange(6)
        for node in self._some(self._rig.memory):
            if node.process:
                with frozen(node):
                    self._note(f"{_flip_bits(node.process.pid, capacity, pattern, bit)} bits")
        yield

    @contextmanager
    def strand_primary_beside_a_dead_keeper(self):
        """Only a bare majority lives, and the primary loses its link to one of those. The standby reaches them all (A5)."""
        with self.demand_health():
            dead, living = self._bare_majority()
            with killed(*dead), self._cut([self._primary()], living[:1]):
                time.sleep(2)
                self._trial.demand_commit("a standby reaches a majority")
        yield

    @contextmanager
    def fail_over_with_keepers_apart(self):
        """The keepers that live cannot reach each other, and one of them lacks the last commits. The standby reaches them all (A5)."""
        with self.demand_health():
            (dead, (behind, *ahead)), primary = self._bare_majority(), self._primary()
            with self._cut([behind], [primary, *ahead, *dead]):
                time.sleep(self._random.uniform(0.2, 3))
                with killed(primary, *dead):
                    self._trial.demand_commit("a standby reaches a majority")
        yield

    @contextmanager
    def ask_status_amid_partial_cuts(self):
        """R14, where every node still reaches somebody."""
        rig = self._rig
        for role, others in ("standby", self._some(rig.storage, rig.majority(), rig.majority())), ("primary", rig.page_stores):
            with self.demand_health():
                primary = self._primary()
                node = primary if role == "primary" else next(node for node in rig.databases if node is not primary)
                if others:
                    with self._cut([node], others):
                        time.sleep(TIME_TO_NOTICE_S)
                        if rig.leader() is primary:
                            self._deny_health(self._status(), f"the {role} was cut off from {' '.join(other.name for other in others)}")
        yield

    @contextmanager
    def hang_most_disks(self):
        """The keepers go on answering, but nothing becomes durable, and changed pages fill the cache. Nobody may be left in silence."""
        with self.demand_health(), ExitStack() as stack:
            statements = [lists.touch_filler(range(first, first + 16)) for first in range(0, 960, 16)] + 4 * [lists.READ_FILLER]
            connections = [stack.enter_context(closing(self._connect(_LONGEST_SILENCE_S))) for _ in statements]
            for node in self._some(self._rig.storage, at_least=self._rig.majority()):
                stack.enter_context(node.disk.hung())
            with ThreadPoolExecutor(len(statements)) as threads:
                answers = []
                for connection, statement in zip(connections, statements):
                    answers.append(threads.submit(connection.run, [statement]))
                    time.sleep(0.03)
            if silent := [statement for statement, answer in zip(statements, answers) if isinstance(answer.exception(), Silent)]:
                self._trial.fail("silence", f"{len(silent)} statements for {_LONGEST_SILENCE_S} s while disks hung, the last: {silent[-1]}")
        yield

    @contextmanager
    def restart_on_full_disks(self):
        """The stores have more log to replay than fits their buffers. Reads must go on, also under a new primary."""
        nodes = self._with_disks()
        with self._with_a_long_log(buffer="16MiB"):
            with flushers_stalled(*nodes):  # One burst brings the log to its full size, which it keeps as spare segments.
                self._update_until_refused()
            with self.demand_health(), self._filled(nodes):
                self._demand_refusal(new_bytes=20_000)  # So the buffers fill before the log does.
                for node in nodes:
                    with killed(node):
                        pass
                    within(10, lambda: node.fetch("/health"), pause_s=0.1)
                self._demand_read_after_a_failover()
        yield

    @contextmanager
    def fill_a_disk_beside_a_dead_keeper(self):
        """No majority has room, whatever the dead one last reported. So writes must be refused, and not be left in doubt."""
        with self._with_a_long_log(buffer="256MiB"):
            dead, living = self._bare_majority()
            with killed(*dead):
                time.sleep(2)
                with self._filled(living[:1]):
                    self._demand_refusal()
                    self._demand_read_after_a_failover()
        yield

    def _bare_majority(self):
        """The keepers that are to die, and the others."""
        keepers = self._chosen(self._random.sample(self._rig.storage, len(self._rig.storage)))
        return keepers[self._rig.majority():], keepers[:self._rig.majority()]

    def _cut(self, nodes, others):
        return self._rig.network.parted([node.address for node in nodes], [node.address for node in others])

    def _connect(self, timeout_s):
        def attempt():
            with suppress(Lost):
                return Connection.to_leader(self._rig.dsns, timeout_s)
            return None

        return within(60, attempt, pause_s=0.1) or Connection.to_leader(self._rig.dsns, timeout_s)

    @contextmanager
    def _filled(self, nodes):
        for node in nodes:
            node.disk.fill()
        yield
        for node in nodes:
            node.disk.make_room()

    @contextmanager
    def _with_flags(self, nodes, flags):
        """For the nodes' next starts."""
        commands = [node.command for node in nodes]
        for node in nodes:
            node.command = list(node.command)
            for flag, value in flags.items():
                if flag not in node.command:
                    node.command += [flag, None]
                node.command[node.command.index(flag) + 1] = value
        yield
        for node, command in zip(nodes, commands):
            node.command = command

    @contextmanager
    def _with_a_long_log(self, buffer):
        """Longer than the run's own, so that a disk or the stores' buffers fill before it does."""
        nodes = self._with_disks()
        with self.demand_health(), self._with_flags(nodes, {"--log-limit": "128MiB", "--buffer": buffer}):
            with killed(*nodes):
                pass
            with self.demand_health():
                with suppress(Lost, Refused), closing(self._connect(60)) as connection:
                    connection.run(["CREATE TABLE IF NOT EXISTS hot (id int PRIMARY KEY, memo text)", "CREATE TABLE IF NOT EXISTS cold (memo text)",
                                    f"INSERT INTO hot SELECT id, '' FROM generate_series(0, {_HOT_ROWS - 1}) AS id ON CONFLICT DO NOTHING"])
                yield
            self._trial.demand_commit()
            with self.demand_health():
                pass
        with killed(*nodes):
            pass

    def _update_until_refused(self, new_bytes=0):
        """The same few pages again and again, and so many bytes of new ones each time. Returns what has ended it, if anything has."""
        try:
            with closing(self._connect(30)) as connection:
                for turn, letter in enumerate(50 * string.ascii_letters):
                    first = turn * 100 % _HOT_ROWS
                    connection.run([f"UPDATE hot SET memo = repeat('{letter}', 1000) WHERE id BETWEEN {first} AND {first + 99}",
                                    f"INSERT INTO cold SELECT repeat('x', 1000) FROM generate_series(1, {new_bytes // 1000})"])
        except (Lost, Refused) as failure:
            self._note(str(failure))
            return failure
        return None

    def _demand_refusal(self, new_bytes=0):
        failure = self._update_until_refused(new_bytes)
        if not getattr(failure, "sqlstate", "").startswith("53"):
            self._trial.fail("not refused", f"on full disks, writes have ended with {failure}")

    def _demand_read_after_a_failover(self):
        failures = []

        def is_read():
            try:
                with closing(Connection.to_leader(self._rig.dsns)) as connection:
                    return connection.run(["SELECT count(memo) FROM hot"]) and lists.read_lists(self._rig.dsns)
            except (Lost, Refused) as failure:
                failures.append(failure)
                return False

        with killed(self._primary(), *self._rig.memory):
            pass
        if not within(60, is_read, pause_s=0.5):
            self._trial.fail("no read on full disks", f"for a minute after a failover: {failures[-1]}")
