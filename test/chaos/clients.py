"""Clients that append unique numbers to lists, read the lists, and record all that they are told.

The lists lie far apart among filler rows, in tables much larger than the cache. A few are hot, for conflicts. The rest are
touched so seldom that their pages leave the primary in between, and come back from a memory node or from storage."""
import contextlib
import itertools
import multiprocessing
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .connection import Connection, Lost, Refused
from .history import ACKNOWLEDGED, REFUSED, UNKNOWN, Transaction

KEYS, HOT_KEYS, TABLES = 2000, 8, 2
_SPACING = 40  # Rows from one list to the next: about a page.
_BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"


def create_tables(dsns):
    connection = Connection.to_leader(dsns)
    for table in range(TABLES):
        connection.run([f"CREATE TABLE list_{table} (id bigint PRIMARY KEY, items text NOT NULL, filler text NOT NULL)"])
        for first in range(0, KEYS * _SPACING // TABLES, 2000):
            rows = ",".join(f"({id}, '', '{random.randbytes(200).hex()}')" for id in range(first, first + 2000) if id % _SPACING)
            connection.run([f"INSERT INTO list_{table} VALUES {rows}"])
    connection.close()


def read_lists(dsns):
    connection = Connection.to_leader(dsns, timeout_s=300)
    tables = connection.run([f"SELECT id, items FROM list_{table} WHERE id % {_SPACING} = 0" for table in range(TABLES)])
    connection.close()
    return {int(id) // _SPACING * TABLES + table: items for table, rows in enumerate(tables) for id, items in rows}


def _place(key):
    return f"list_{key % TABLES}", key // TABLES * _SPACING


class Statement:
    """Its text, the appends that it makes, and the keys whose lists it returns. A list without a row is empty."""

    def __init__(self, text, appends=(), reads=()):
        self.text, self.appends, self.reads = text, appends, reads

    @classmethod
    def append(cls, key, element, returning):
        table, id = _place(key)
        filler = 5000 if key % 16 == 0 else 100  # Some rows are too large for one entry of a page.
        return cls(f"INSERT INTO {table} VALUES ({id}, ' {element}', repeat('x', {filler})) ON CONFLICT (id) "
                   f"DO UPDATE SET items = {table}.items || excluded.items" + returning * " RETURNING id, items",
                   [["append", key, element]], returning * [key])

    @classmethod
    def read(cls, key, locking):
        table, id = _place(key)
        return cls(f"SELECT id, items FROM {table} WHERE id = {id}" + locking * " FOR UPDATE", reads=[key])

    @classmethod
    def scan(cls, key):
        table, id = _place(key)
        return cls(f"SELECT id, items FROM {table} WHERE id BETWEEN {id} AND {id + 2 * _SPACING} AND items <> ''",
                   reads=range(key, key + 3 * TABLES, TABLES))

    def steps(self, rows):
        lists = {int(id): items for id, items in rows}
        return [*self.appends, *(["read", key, lists.get(_place(key)[1], "")] for key in self.reads)]


class Client:
    def __init__(self, dsns, seed, elements, timeout_s, pause_s, write_share):
        self._dsns, self._random, self._elements = list(dsns), random.Random(seed), elements
        self._timeout_s, self.pause_s, self._write_share = timeout_s, pause_s, write_share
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
        # The hot keys move on with time, so that no list grows long.
        hot = int(time.monotonic() * 2) + self._random.randrange(HOT_KEYS)
        key = (hot if self._random.random() < 0.5 else self._random.randrange(KEYS)) % KEYS
        if self._random.random() < self._write_share:
            return Statement.append(key, next(self._elements), returning=self._random.random() < 0.3)
        kind = self._random.random()
        return Statement.scan(key) if kind < 0.2 else Statement.read(key, locking=kind > 0.9 and self._write_share > 0)


def _record(dsns, seed, path, stopping):
    elements, lock = itertools.count(1), threading.Lock()
    # The impatient find a new primary soon. The patient hear what a frozen one says when it wakes. The idle
    # send it their question only after its successor has committed something.
    kinds = 6 * [(2, 0.01, 0.5)] + 4 * [(40, 0.01, 0.5)] + 2 * [(40, 0.01, 0)] + 12 * [(40, 2, 0)] + 4 * [(40, 2, 0.5)]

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
def recording(dsns, seed, path):
    stopping = multiprocessing.Event()
    process = multiprocessing.Process(target=_record, args=(dsns, seed, path, stopping))
    process.start()
    try:
        yield
    finally:
        stopping.set()
        process.join()
    if process.exitcode:
        raise RuntimeError("a recording client has crashed")
