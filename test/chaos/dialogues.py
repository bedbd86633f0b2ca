"""Clients whose next statement depends on the last answer, for the workloads that keep a record of their own.

A workload is a module with `create_tables(connection)`, `CLIENTS` as (stories, mean pause), `read_final(connection)` and
`check(history, final)`. A story is a function that takes a Dialogue, and is one transaction. One that is named `audit` only
reads, and is also told to each restored backup."""
import contextlib
import itertools
import multiprocessing
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .connection import Connection, Lost, Refused
from .history import ACKNOWLEDGED, REFUSED, UNKNOWN, Transaction


class Dialogue:
    def __init__(self, dsns, connection, random, token):
        self.dsns, self.connection, self.random = dsns, connection, random
        self.token = token  # No other transaction has this token.
        self.steps, self._is_committing = [], False

    def ask(self, *statements):
        """The rows of the last one."""
        return self.connection.run(statements, pipelined=self.random.random() < 0.5)[-1]

    def commit(self):
        self._is_committing = True
        self.ask("COMMIT")

    def tell(self, story):
        record = Transaction(time.monotonic(), steps=self.steps, style=story.__name__)
        try:
            story(self)
            record.outcome = ACKNOWLEDGED if self._is_committing else REFUSED
        except (Lost, Refused) as failure:
            record.sqlstate, record.message = getattr(failure, "sqlstate", None), str(failure)
            record.outcome = UNKNOWN if self._is_committing and record.sqlstate in (None, "08007") else REFUSED
        record.end = time.monotonic()
        if record.outcome != ACKNOWLEDGED and self.connection.is_open():
            try:
                self.ask("ROLLBACK")
            except (Lost, Refused):
                self.connection.close()
        return record


def _record(workload, dsns, seed, path, stopping):
    tokens, lock = itertools.count(1), threading.Lock()

    def work(number):
        (stories, pause_s), draws, connection = workload.CLIENTS[number], random.Random(f"{seed}/{number}"), None
        while not stopping.is_set():
            time.sleep(draws.uniform(0, 2 * pause_s))
            if not (connection and connection.is_open()):
                try:
                    connection = Connection.to_leader(draws.sample(dsns, len(dsns)), timeout_s=40)
                except Lost:
                    continue
            line = Dialogue(dsns, connection, draws, next(tokens)).tell(draws.choice(stories)).to_json()
            with lock:
                print(line, file=file, flush=True)

    with open(path, "w") as file, ThreadPoolExecutor(len(workload.CLIENTS)) as threads:
        list(threads.map(work, range(len(workload.CLIENTS))))


@contextlib.contextmanager
def recording(workload, dsns, seed, path):
    stopping = multiprocessing.Event()
    process = multiprocessing.Process(target=_record, args=(workload, dsns, seed, path, stopping))
    process.start()
    try:
        yield
    finally:
        stopping.set()
        process.join()
    if process.exitcode:
        raise RuntimeError(f"a client of {workload.__name__} has crashed")
