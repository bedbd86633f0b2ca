"""What all runs share: data, recording clients, a diary of the faults, and the verdict."""
import collections
import json
import re
import time

from . import clients, lists
from .checker import Violation, check, check_reads_alone
from .connection import Lost, Refused
from .history import ACKNOWLEDGED, Transaction, read_history
from .ledger import Ledger

_CRASH = re.compile(r".*(Sanitizer|runtime error:|check failed|terminate called).*", re.IGNORECASE)


class Trial:
    def __init__(self, dsns, scale, directory):
        self.directory, self.violations, self.history = directory, [], []
        self.ledger = Ledger(dsns, scale, directory)
        self._dsns, self._record, self._backups = dsns, directory / "history.jsonl", []

    def load(self):
        lists.create_tables(self._dsns)
        self.ledger.load()

    def recording(self, seed, large_commits=True):
        return clients.recording(self._dsns, seed, self._record, large_commits)

    def history_so_far(self):
        return read_history(self._record)

    def record_backup(self, start, end, restored_dsn):
        """A backup is one more transaction, which has read every list at some moment while it was being taken."""
        found = lists.read_lists([restored_dsn])
        reads = [["read", key, found.get(key, "")] for key in [*range(lists.KEYS), lists.WIDE_KEY]]
        self._backups.append(Transaction(start, end, ACKNOWLEDGED, reads, style="backup"))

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
        try:
            final_lists = self._read_final_lists()
            (self.directory / "final.json").write_text(json.dumps(final_lists))
            self.violations += check(self.history, final_lists) + self.ledger.audit()
        except (Lost, Refused) as failure:
            self.fail("no final read", str(failure))
            self.violations += check_reads_alone(self.history)
        for log in self.directory.glob("logs/*.log"):
            if match := _CRASH.search(log.read_text(errors="replace")):
                self.fail("crash", f"{log.name}: {match[0]}")

    def summary(self):
        return {"outcomes": collections.Counter(transaction.outcome for transaction in self.history),
                "errors": collections.Counter(transaction.sqlstate for transaction in self.history if transaction.sqlstate),
                "payments": self.ledger.acknowledged, "violations": collections.Counter(kind for kind, _ in self.violations)}

    def _read_final_lists(self):
        deadline = time.monotonic() + 50  # A starved machine may be changing its primary just now.
        while True:
            try:
                return lists.read_lists(self._dsns)
            except (Lost, Refused) as failure:
                if time.monotonic() > deadline or getattr(failure, "sqlstate", "57P01") != "57P01":
                    raise
                time.sleep(1)
