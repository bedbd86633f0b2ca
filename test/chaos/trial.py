"""What all runs share: data, recording clients, a diary of the faults, and the verdict."""
import collections
import contextlib
import json
import multiprocessing
import random
import re
import sys
import time

from . import (
    accounts,
    bookings,
    cargo,
    cashiers,
    clients,
    daybook,
    dialogues,
    dossiers,
    feed,
    grants,
    invoices,
    lists,
    lockers,
    memos,
    migrations,
    payrolls,
    receipts,
    recorder,
    retention,
    revocations,
    savings,
    stocktaking,
    tariffs,
    tills,
    users,
)
from .checker import Violation, check, check_endings, check_reads_alone
from .connection import Connection, Lost, Refused
from .history import ACKNOWLEDGED, REFUSED, Transaction, read_history
from .ledger import Ledger

# They can run beside the lists and the payments. The last one alters the tables of those before it.
WORKLOADS = {"accounts": accounts, "cargo": cargo, "savings": savings, "users": users,
             "tariffs": tariffs, "lockers": lockers, "receipts": receipts, "revocations": revocations,
             "bookings": bookings, "dossiers": dossiers, "grants": grants, "tills": tills, "payrolls": payrolls, "memos": memos,
             "daybook": daybook, "feed": feed, "invoices": invoices, "retention": retention, "stocktaking": stocktaking,
             "cashiers": cashiers, "migrations": migrations}
_USUAL_PATIENCE_S = 40
_CRASH = re.compile(r".*(Sanitizer|runtime error:|check failed|terminate called).*", re.IGNORECASE)


class Trial:
    def __init__(self, dsns, scale, directory, workloads=(), patience_s=None, read_dsns=()):
        """With `patience_s`, the workloads' clients wait that long for each answer, and it is a breach if none comes."""
        self._patience_s, self._read_dsns = patience_s, read_dsns
        self.directory, self.violations, self.history = directory, [], []
        self.ledger = Ledger(dsns, scale, directory)
        self._dsns, self._record, self._backups = dsns, directory / "history.jsonl", []
        self._workloads = {name: collections.Counter() for name in WORKLOADS if name in workloads}  # With the outcomes of each.
        self._own_records = collections.defaultdict(list)  # For each workload: audits of backups, and what was drained from its slot.
        self._with_slots = [name for name in self._workloads if hasattr(WORKLOADS[name], "SLOT")]
        self._slots_are_away = multiprocessing.Event()
        self.stops_of_gateways = []  # From when to when all were stopped on purpose.

    def load(self):
        try:
            self._load_lists_and_ledger()
        except (Refused, RuntimeError) as failure:
            # A starved machine may change its primary, and a load cannot go on after that. Nothing is recorded yet.
            if not re.search("no longer leads|has been superseded|its session was lost", str(failure)):
                raise
            print(f"loading once more, since the primary has changed: {failure}", file=sys.stderr)
            self._load_lists_and_ledger()
        for name in self._workloads:
            self._ask_leader(WORKLOADS[name].create_tables)

    def _load_lists_and_ledger(self):
        lists.create_tables(self._dsns)
        self.ledger.load()

    @contextlib.contextmanager
    def recording(self, seed, large_commits=True):
        """The workloads stop one by one, the last first. So a change of the schema must end while the others still write."""
        with contextlib.ExitStack() as recordings:
            recordings.enter_context(recorder.recording(clients.make_clients(self._dsns, seed, large_commits, self._read_dsns), self._record))
            for name in self._workloads:
                storytellers = dialogues.make_clients(WORKLOADS[name], self._dsns, seed, self._patience_s or _USUAL_PATIENCE_S, self._read_dsns,
                                                      self._slots_are_away if name in self._with_slots else None)
                recordings.enter_context(recorder.recording(storytellers, self.directory / f"{name}.jsonl"))
            yield

    def history_so_far(self):
        return read_history(self._record)

    def record_backup(self, start, end, restored_dsn):
        """A backup is one more transaction, which has read every list at some moment while it was being taken."""
        found = lists.read_lists([restored_dsn])
        reads = [["read", key, found.get(key, "")] for key in [*range(lists.KEYS), lists.WIDE_KEY]]
        self._backups.append(Transaction(start, end, ACKNOWLEDGED, reads, style="backup"))
        for name in self._workloads:
            if story := getattr(WORKLOADS[name], "audit", None):
                with contextlib.closing(Connection(restored_dsn)) as connection:
                    audit = dialogues.Dialogue([restored_dsn], connection, random.Random(0), token=0).tell(story)
                if audit.outcome != ACKNOWLEDGED:
                    self.fail("backup unreadable", audit.to_json())
                self._own_records[name].append(Transaction(start, end, audit.outcome, audit.steps, style="backup"))

    def hold_back_feeds(self):
        """Before a restore, which loses every slot. A story that is under way ends with its database node."""
        self._slots_are_away.set()

    def drain_slots(self, dsns):
        """So that each commit before the restore must still have been fed."""
        for name in self._with_slots:
            start = time.monotonic()
            steps = _patiently(lambda name=name: self._ask_leader(WORKLOADS[name].drain, dsns))
            self._own_records[name].append(Transaction(start, time.monotonic(), REFUSED, steps, style="follow"))

    def renew_slots(self):
        """After the restore, as its consumers would. The workloads that were held back then go on."""
        def renew(connection, slot):
            found = connection.run([f"SELECT wal_status FROM pg_replication_slots WHERE slot_name = '{slot}'"])[0]
            if [status for status, in found] != ["lost"]:
                self.fail("slot outlived a restore", f"{slot}: {found}")
            connection.run([f"SELECT pg_drop_replication_slot('{slot}')"])
            feed.create_slot(connection, slot)

        for name in self._with_slots:
            self._ask_leader(lambda connection, name=name: renew(connection, WORKLOADS[name].SLOT))
        self._slots_are_away.clear()

    def audit_books_of_copy(self, restored_dsn):
        for problem in self.ledger.wrong_in_books([restored_dsn]):
            self.fail("books", f"in a restored backup: {problem}")

    def commits_within(self, seconds):
        deadline = time.monotonic() + seconds
        while (left := deadline - time.monotonic()) > 0:
            with contextlib.suppress(Lost, Refused), contextlib.closing(Connection.to_leader(self._dsns, left)) as connection:
                connection.run(["CREATE TABLE IF NOT EXISTS pulse (beat int)", "INSERT INTO pulse VALUES (1)"])
                return True
            time.sleep(0.1)
        return False

    def demand_commit(self, circumstance="no fault is in force"):
        if not self.commits_within(seconds=60):
            self.fail("no commit", f"for a minute, although {circumstance}")

    def note(self, text):
        """With both clocks: the record goes by the one, and the nodes' logs by the other."""
        with open(self.directory / "diary.txt", "a") as diary:
            print(f"{time.monotonic():.3f} {time.strftime('%T')} {text}", file=diary)

    def fail(self, kind, evidence):
        self.note(f"VIOLATION {kind}: {evidence}")
        self.violations.append(Violation(kind, evidence))

    def judge(self):
        """Call it when the recording has ended and the faults are gone."""
        self.history = self.history_so_far() + self._backups
        self.demand_commit()
        try:
            final_lists = _patiently(lambda: lists.read_lists(self._dsns))
            (self.directory / "final.json").write_text(json.dumps(final_lists))
            self.violations += check(self.history, final_lists) + self.ledger.audit()
        except (Lost, Refused) as failure:
            self.fail("no final read", str(failure))
            self.violations += check_reads_alone(self.history)
        for name in self._workloads:  # One that cannot be read must not spare the others their checks.
            try:
                self._judge_workload(name)
            except (Lost, Refused) as failure:
                self.fail("no final read", f"{name}: {failure}")
                if check_alone := getattr(WORKLOADS[name], "check_reads_alone", None):
                    self.violations += check_alone(read_history(self.directory / f"{name}.jsonl"))
        for log in self.directory.glob("logs/*.log"):
            if match := _CRASH.search(log.read_text(errors="replace")):
                self.fail("crash", f"{log.name}: {match[0]}")

    def summary(self):
        return {"outcomes": collections.Counter(transaction.outcome for transaction in self.history),
                "errors": collections.Counter(transaction.sqlstate for transaction in self.history if transaction.sqlstate),
                "standby_reads": sum(bool(each.is_on_standby) for each in self.history if each.outcome == ACKNOWLEDGED),
                **self._workloads, "payments": self.ledger.acknowledged,
                "violations": collections.Counter(kind for kind, _ in self.violations)}

    def _judge_workload(self, name):
        history = read_history(self.directory / f"{name}.jsonl") + self._own_records[name]
        if excuse := getattr(WORKLOADS[name], "excuse_stop_of_gateways", None):
            for start, end in self.stops_of_gateways:
                excuse(history, start, end)
        final = _patiently(lambda: self._ask_leader(WORKLOADS[name].read_final))
        (self.directory / f"{name}-final.json").write_text(json.dumps(final))
        self._workloads[name].update(transaction.outcome for transaction in history)
        self._workloads[name].update("standby_reads" for each in history if each.is_on_standby and each.outcome == ACKNOWLEDGED)
        violations = [*WORKLOADS[name].check(history, final), *(check_endings(history) if self._patience_s else [])]
        self.violations += [Violation(kind, f"{name}: {evidence}") for kind, evidence in violations]

    def _ask_leader(self, ask, dsns=None):
        with contextlib.closing(Connection.to_leader(dsns or self._dsns)) as connection:
            return ask(connection)


def _patiently(read):
    deadline = time.monotonic() + 50  # A starved machine may be changing its primary just now.
    while True:
        try:
            return read()
        except (Lost, Refused) as failure:
            if time.monotonic() > deadline or getattr(failure, "sqlstate", "57P01") != "57P01":
                raise
            time.sleep(1)
