"""Clients that append unique numbers to lists, read the lists, and record all that they are told."""
import contextlib
import itertools
import random
import time

from .connection import Connection, Lost, Refused
from .history import ACKNOWLEDGED, REFUSED, Transaction
from .lists import KEYS, PreparedStatement, Statement, WideStatement

_HOT_KEYS = 8
_BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"


class Client:
    def __init__(self, dsns, seed, elements, timeout_s, pause_s, write_share, wide_share=0):
        self._dsns, self._random, self._elements = list(dsns), random.Random(seed), elements
        self._timeout_s, self._pause_s, self._write_share, self._wide_share = timeout_s, pause_s, write_share, wide_share
        self._connection = None

    def transactions(self, stopping):
        while not stopping.is_set():
            if not self._connect():
                time.sleep(0.05)
                continue
            yield self._transact()
            time.sleep(random.uniform(0, 2 * self._pause_s))

    def _connect(self):
        """Stays with a server for as long as that will have it: a deposed primary must not be spared."""
        if not (self._connection and self._connection.is_open()):
            self._dsns.append(self._dsns.pop(0))
            with contextlib.suppress(Lost):
                self._connection = Connection(self._dsns[0], self._timeout_s)
        return self._connection and self._connection.is_open()

    def _transact(self):
        style = self._random.choice(["alone", "query", "pipeline", "dialogue"])
        statements = [self._draw_statement() for _ in range(1 if style == "alone" else self._random.randint(1, 4))]
        ending = "COMMIT" if style == "alone" or self._random.random() < 0.97 else "ROLLBACK"
        if style != "alone":
            statements = [Statement(_BEGIN), *statements, Statement(ending)]
        record = Transaction(time.monotonic(), server=self._dsns[0].split()[0].removeprefix("host="), style=style)
        record.is_on_standby = self._connection.is_on_standby() or None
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
            record.note_failure(failure, may_commit)
            return False

    def _roll_back(self):
        try:
            self._connection.run(["ROLLBACK"])
        except Refused:
            self._connection.close()

    def _draw_statement(self, kind_of_statement=Statement):
        writes = self._random.random() < self._write_share
        if self._random.random() < self._wide_share:
            return WideStatement.append(next(self._elements)) if writes else WideStatement.read()
        # The hot keys move on with time, so that no list grows long.
        hot = int(time.monotonic() * 2) + self._random.randrange(_HOT_KEYS)
        key = (hot if self._random.random() < 0.5 else self._random.randrange(KEYS)) % KEYS
        if writes:
            return kind_of_statement.append(key, next(self._elements), returning=self._random.random() < 0.3)
        kind = self._random.random()
        if kind < 0.2:
            return kind_of_statement.scan(key)
        return kind_of_statement.read(key, locking=kind > 0.9 and self._write_share > 0)


class ClientWithManyInFlight(Client):
    """It sends several transactions of prepared statements at once, which the primary runs as records."""

    def transactions(self, stopping):
        names, prepared_on = {}, None
        while not stopping.is_set():
            time.sleep(random.uniform(0, 2 * self._pause_s))
            if not self._connect():
                continue
            requests = [[self._draw_statement(PreparedStatement) for _ in range(self._random.randint(1, 3))]
                        for _ in range(self._random.randint(2, 8))]
            try:
                if prepared_on is not self._connection:
                    self._connection.run(["SET default_transaction_isolation = serializable"])
                    names, prepared_on = {}, self._connection
                for text in {statement.text for request in requests for statement in request} - names.keys():
                    names[text] = self._connection.prepare(text)
            except (Lost, Refused):
                continue
            yield from self._transact_together(requests, names)

    def _transact_together(self, requests, names):
        start, server = time.monotonic(), self._dsns[0].split()[0].removeprefix("host=")
        calls = [[(names[statement.text], statement.parameters) for statement in request] for request in requests]
        for request, answers in zip(requests, self._connection.run_in_flight(calls), strict=True):
            record = Transaction(start, time.monotonic(), ACKNOWLEDGED, server=server, style="in flight")
            if isinstance(answers, Exception):
                record.steps = [step for statement in request for step in statement.appends]
                record.note_failure(answers, may_commit=True)
            else:
                record.steps = [step for statement, rows in zip(request, answers, strict=True) for step in statement.steps(rows)]
            yield record


def make_clients(dsns, seed, large_commits, read_dsns=()):
    # The impatient find a new primary soon. The patient hear what a frozen one says when it wakes. The idle
    # send it their question only after its successor has committed something.
    kinds = 6 * [(2, 0.01, 0.5)] + 4 * [(40, 0.01, 0.5)] + 2 * [(40, 0.01, 0)] + 12 * [(40, 2, 0)] + 4 * [(40, 2, 0.5)]
    kinds += large_commits * [(40, 1.5, 0.8, 0.5), (40, 0.5, 0, 0.4)]
    elements = itertools.count(1)
    places = len(kinds) * [dsns]
    if read_dsns:  # What these read from the standbys goes into the same record, and is held to the same promises (N3).
        readers = [(2, 0.01, 0), (40, 0.01, 0), (40, 0.01, 0)] + 3 * [(40, 2, 0)] + large_commits * [(40, 0.5, 0, 0.4)]
        kinds, places = kinds + readers, places + len(readers) * [read_dsns]
    clients = [Client(place, f"{seed}/{number}", elements, *kind) for number, (place, kind) in enumerate(zip(places, kinds))]
    clients += [ClientWithManyInFlight(dsns, f"{seed}/in flight/{timeout_s}", elements, timeout_s, 0.05, 0.5) for timeout_s in (2, 40)]
    return [client.transactions for client in clients]
