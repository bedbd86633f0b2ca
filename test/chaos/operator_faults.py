"""Operators who do what the documents say, and at once believe what they are told: a script, in other words.

Each of these is safe as long as `status` and the commands tell the truth. They are drawn only on request."""
import json
import re
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from . import lists
from .connection import Connection, Lost, Refused
from .crossed_faults import within
from .faults import frozen, killed
from .lasting_faults import LastingFaults
from .rig import CLIENT_PORT, NODE_PORT, READ_PORT

_PRIVATE_PORTS = {CLIENT_PORT: CLIENT_PORT + 1, READ_PORT: READ_PORT + 1}  # The recording clients do not know these.
_TIME_FOR_AN_ELECTION_S = 15
_ARCHIVE_LAG_S = 5  # Far more than is promised, since the machine may be busy.


class OperatorFaults(LastingFaults):
    OPERATORS = ("replace_disks_by_status", "rotate_keepers_through_a_spare", "start_former_keepers")
    OPERATORS_WITHOUT_ARCHIVE = ("restore_twice",)  # It ends the history that the run's own archive is of.
    ONLY_WHEN_WHOLE = (*LastingFaults.ONLY_WHEN_WHOLE, *OPERATORS, *OPERATORS_WITHOUT_ARCHIVE)

    @contextmanager
    def replace_disks_by_status(self):
        """Every disk in turn, each as soon as `status` says Healthy. First, with a pause, to see whether a copy goes on after that."""
        def copied(node):
            return node.metrics(timeout_s=10).get("store_copied_bytes_total", 0)

        if not self.damaged and self._await_health():
            for node in self._some(self._rig.page_stores or self._rig.storage, at_least=min(2, len(self._rig.page_stores)) or 2):
                if not self._replace_disk(node):
                    break
                before = copied(node)
                time.sleep(2)
                if (late := copied(node) - before) > 0:
                    self._trial.fail("wrongly healthy", f"{node.name} had copied {before:.0f} bytes by then, and {late:.0f} more afterwards")
                self._await_health()
            else:
                all(map(self._replace_disk, self._chosen(self._rig.page_stores + self._rig.storage)))
        yield

    @contextmanager
    def rotate_keepers_through_a_spare(self):
        """Twice, as for two upgrades of the machines. Each comes back empty, under its old name and address. The standby must keep up."""
        rig = self._rig
        if not self.damaged and self._await_health():
            spare = rig.add_keeper()
            turns = [*rig.storage, spare]
            for _ in range(2):
                for old in turns:
                    if not self._swap(old, spare):
                        rig.retire(spare)
                        yield
                        return
                    spare = old
                with killed(self._primary()):
                    self._trial.demand_commit("the standby reaches all keepers")
                within(60, rig.leader, pause_s=0.1)
            rig.retire(spare)
        yield

    @contextmanager
    def start_former_keepers(self):
        """Most keepers are replaced. After a power cut the first ones start on old disks, beside database nodes whose rosters lack the
        newcomers. Those and etcd come last. Fewer than half of the present keepers have an old disk."""
        rig = self._rig
        if self.damaged or not self._await_health():
            yield
            return
        first, leaving = list(rig.storage), rig.storage[:rig.majority()]
        paths = [node.command[node.command.index("--dir") + 1] / "roster.json" for node in rig.databases]
        rosters = {path: path.read_bytes() for path in paths}
        with frozen(*first):
            time.sleep(0.2)  # For the writes that the kernel already has.
            for node in first:
                node.disk.take_copy()
        for old in leaving:
            new = rig.add_keeper()
            new.start()
            if not self._succeeded("not replaced", self._replace(old, new)):
                raise RuntimeError(f"{old.name} was not replaced")
            rig.exchange_keeper(old, new)
        self._trial.demand_commit()
        with killed(*(node for node in rig.nodes if node not in leaving)):
            with killed(*first, *rig.databases):
                for node in first:
                    node.disk.roll_back()
                for path, roster in rosters.items():
                    path.write_bytes(roster)
            if within(_TIME_FOR_AN_ELECTION_S, rig.leader, pause_s=0.5):
                self._trial.fail("two logs", "the former keepers have elected a primary")
            for node in leaving:
                rig.retire(node)
        yield

    @contextmanager
    def restore_twice(self):
        """The cluster is restored in place under a new id. That attempt is written to and thrown away, and the restore is done again
        with the same id, unless that is refused. The memory nodes, etcd, the archive and the backups still hold what the first has left.

        The clients are kept out from before the backup until the second attempt runs, so their record must go on without a seam.
        That holds for the feeds too: their slots are drained before the backup, and their writers wait for new ones."""
        rig, place = self._rig, Path(tempfile.mkdtemp(prefix="restores-", dir=self._trial.directory))
        with self.demand_health(), self._with_flags(rig.storage, {"--archive": place / "archive"}):
            self._trial.hold_back_feeds()
            closed_at = time.monotonic()
            with self._in_private() as private_dsns:
                self._trial.drain_slots(private_dsns)
                if not self._succeeded("backup failed", rig.operate("backup", "--to", place / "source")):
                    raise RuntimeError("there is no backup to restore")
                self._restore_under_a_new_id(place / "source")
                self._spoil_the_lists(private_dsns)
                self._succeeded("backup failed", rig.operate("backup", "--to", place / "daily" / "abandoned"))
            with killed(*self._with_clients(), *self._with_disks()):
                refusal = self._restore_in_place(place / "source")
            if refusal:
                self._note(f"refused: {refusal}")
                self._restore_under_a_new_id(place / "source")
            self._trial.stops_of_gateways.append((closed_at, time.monotonic()))
            self._trial.demand_commit()
            self._trial.renew_slots()
            self._use_up_the_log()
            self._trial.demand_commit()
            self._audit_backup_and_archive(place)
            self._succeeded("configure failed", rig.operate("configure", "--no-archive"))
        with killed(*rig.storage):
            shutil.rmtree(place)
        self.damaged = None
        yield

    def _await_health(self):
        """Without a pause, unlike `demand_health`."""
        if not (is_healthy := within(120, lambda: self._status().get("health") == "healthy", pause_s=0)):
            self._trial.fail("never healthy", self._rig.operate("status").stdout)
        return is_healthy

    def _replace_disk(self, node):
        with killed(node):
            node.disk.replace()
        within(30, node.metrics, pause_s=0.002)
        is_healthy = self._await_health()
        node.disk.discard_replaced()
        return is_healthy

    def _swap(self, old, new):
        """The old one is wiped as soon as the command says that it may be. False if it has to stay."""
        rig = self._rig
        new.start()
        if not self._succeeded("not replaced", self._replace(old, new)):
            return False
        old.kill()
        old.disk.wipe()
        if not within(30, lambda: f"{new.address}:{NODE_PORT}" in self._log_links(), pause_s=0.1):
            self._trial.fail("not replaced", f"{new.name} is said to have replaced {old.name}, but the log is on {self._log_links()}")
            old.start()
            return False
        rig.exchange_keeper(old, new)
        return True

    def _log_links(self):
        primary = self._rig.leader()
        return [link["address"] for link in json.loads(primary and primary.fetch("/status") or "{}").get("log_links", [])]

    def _with_clients(self):
        return self._rig.databases + self._rig.gateways

    @contextmanager
    def _in_private(self):
        """Yields their new connection strings. The database nodes and gateways are dead at its end."""
        def hidden(word):
            return re.sub(r"(?<=:)\d+$", lambda port: str(_PRIVATE_PORTS.get(int(port[0]), port[0])), str(word))

        nodes = self._with_clients()
        commands = [node.command for node in nodes]
        with killed(*nodes):
            for node in nodes:
                node.command = list(map(hidden, node.command))
        self._await_health()
        yield [f"{dsn} port={_PRIVATE_PORTS[CLIENT_PORT]}" for dsn in self._rig.dsns]
        for node, command in zip(nodes, commands):
            node.kill()
            node.command = command

    def _restore_under_a_new_id(self, backup):
        rig = self._rig
        with killed(*self._with_clients(), *rig.memory, *self._with_disks()):
            rig.choose_cluster_id()
            for node in rig.databases:
                shutil.rmtree(node.command[node.command.index("--dir") + 1], ignore_errors=True)
            if refusal := self._restore_in_place(backup):
                raise RuntimeError(f"the restore has failed: {refusal}")
        self._await_health()

    def _restore_in_place(self, backup):
        """As docs/guide/backup.md tells for separate machines. Returns what a node has said in refusing, if one has."""
        rig = self._rig
        stores = ",".join(f"{node.address}:{NODE_PORT}" for node in rig.page_stores)

        def restore(node):
            node.disk.wipe()
            flags = ["--restore", backup] + (node in rig.storage) * ["--create", rig.keepers()] + bool(stores) * ["--stores", stores]
            return subprocess.run(["timeout", "180", *node.host.prefix, *map(str, node.command + flags)], capture_output=True, text=True)

        with ThreadPoolExecutor() as threads:
            return next((done.stderr[-500:] or "nothing" for done in list(threads.map(restore, self._with_disks())) if done.returncode), None)

    def _spoil_the_lists(self, dsns):
        try:
            with closing(Connection.to_leader(dsns)) as connection:
                for statement in lists.APPEND_A_STRANGER:
                    connection.run([statement])
            lists.read_lists(dsns)  # So that the changed pages leave for the memory nodes.
        except (Lost, Refused) as failure:
            self._note(str(failure))

    def _audit_backup_and_archive(self, place):
        backup, start = place / "daily" / "kept", time.monotonic()
        if self._succeeded("backup failed", self._rig.operate("backup", "--to", backup, "--incremental")):
            try:
                self._restore_and_audit(backup, start, time.monotonic())
                earliest = time.monotonic()
                time.sleep(_ARCHIVE_LAG_S)
                with self._rig.restored(backup, "--from-archive", place / "archive", *self._rig.credential_flags) as dsn:
                    self._trial.record_backup(earliest, time.monotonic(), dsn)
            except (RuntimeError, Lost, Refused) as failure:
                self._trial.fail("restore failed", str(failure))
