"""Clients that append unique numbers to lists, read the lists, and record all that they are told."""
import contextlib
import itertools
import multiprocessing
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .connection import Connection, Lost, Refused
from .history import ACKNOWLEDGED, REFUSED, UNKNOWN, Transaction
from .lists import KEYS, Statement, WideStatement

_HOT_KEYS = 8
_BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"


class Client:
    def __init__(self, dsns, seed, elements, timeout_s, pause_s, write_share, wide_share=0):
        self._dsns, self._random, self._elements = list(dsns), random.Random(seed), elements
        self._timeout_s, self.pause_s, self._write_share, self._wide_share = timeout_s, pause_s, write_share, wide_share
        self._connection = None

    def connect(self):
        """Stays with a server for as long as that will have it: a deposed primary must not be spared."""
        if not (self._connection and self._connection.is_open()):
            self._dsns.append(self._dsns.pop(0))
            with contextlib.suppress(Lost):
                self._connection = Connection(self._dsns[0], self._timeout_s)
        return self._connection and self._connection.is_open()

    def transact(self):
        style = self._random.choice(["alone", "query", "pipeline", "dialogue"])
        statements = [self._draw_statement() for _ in range(1 if style == "alone" else self._random.randint(1, 4))]
        ending = "COMMIT" if style == "alone" or self._random.random() < 0.97 else "ROLLBACK"
        if style != "alone":
            statements = [Statement(_BEGIN), *statements, Statement(ending)]
        record = Transaction(time.monotonic(), server=self._dsns[0].split()[0].removeprefix("host="), style=style)
        batches = [[statement] for statement in statements] if style == "dialogue" else [statements]
        for batch in batches:
            if not self._send(batch, record, may_commit=batch is batches[-1] and ending == "COMMIT"):
                break
        else:
            record.outcome = ACKNOWLEDGED if ending == "COMMIT" else REFUSED
        record.end = time.monotonic()
        if record.sqlstate and self._connection.is_open():
            with contextlib.suppress(Lost):
                self._roll_back()
        return record

    def _send(self, batch, record, may_commit):
        try:
            answers = self._connection.run([statement.text for statement in batch], pipelined=record.style == "pipeline")
            record.steps += [step for statement, rows in zip(batch, answers, strict=True) for step in statement.steps(rows)]
            return True
        except (Lost, Refused) as failure:
            record.steps += [step for statement in batch for step in statement.appends]
            record.sqlstate, record.message = getattr(failure, "sqlstate", None), str(failure)
            record.outcome = UNKNOWN if may_commit and record.sqlstate in (None, "08007") else REFUSED
            return False

    def _roll_back(self):
        try:
            self._connection.run(["ROLLBACK"])
        except Refused:
            self._connection.close()

    def _draw_statement(self):
        writes = self._random.random() < self._write_share
        if self._random.random() < self._wide_share:
            return WideStatement.append(next(self._elements)) if writes else WideStatement.read()
        # The hot keys move on with time, so that no list grows long.
        hot = int(time.monotonic() * 2) + self._random.randrange(_HOT_KEYS)
        key = (hot if self._random.random() < 0.5 else self._random.randrange(KEYS)) % KEYS
        if writes:
            return Statement.append(key, next(self._elements), returning=self._random.random() < 0.3)
        kind = self._random.random()
        return Statement.scan(key) if kind < 0.2 else Statement.read(key, locking=kind > 0.9 and self._write_share > 0)


def _record(dsns, seed, path, large_commits, stopping):
    elements, lock = itertools.count(1), threading.Lock()
    # The impatient find a new primary soon. The patient hear what a frozen one says when it wakes. The idle
    # send it their question only after its successor has committed something.
    kinds = 6 * [(2, 0.01, 0.5)] + 4 * [(40, 0.01, 0.5)] + 2 * [(40, 0.01, 0)] + 12 * [(40, 2, 0)] + 4 * [(40, 2, 0.5)]
    kinds += large_commits * [(40, 1.5, 0.8, 0.5), (40, 0.5, 0, 0.4)]

    def work(client):
        while not stopping.is_set():
            if not client.connect():
                time.sleep(0.05)
                continue
            line = client.transact().to_json()
            with lock:
                print(line, file=file, flush=True)
            time.sleep(random.uniform(0, 2 * client.pause_s))

    with open(path, "w") as file, ThreadPoolExecutor(len(kinds)) as threads:
        list(threads.map(work, [Client(dsns, f"{seed}/{number}", elements, *kind) for number, kind in enumerate(kinds)]))


@contextlib.contextmanager
def recording(dsns, seed, path, large_commits):
    stopping = multiprocessing.Event()
    process = multiprocessing.Process(target=_record, args=(dsns, seed, path, large_commits, stopping))
    process.start()
    try:
        yield
    finally:
        stopping.set()
        process.join()
    if process.exitcode:
        raise RuntimeError("a recording client has crashed")
