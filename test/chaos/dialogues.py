"""Clients whose next statement depends on the last answer, for the workloads that keep a record of their own.

A workload is a module with `create_tables(connection)`, `CLIENTS` as (stories, mean pause), `read_final(connection)` and
`check(history, final)`. A story is a function that takes a Dialogue, and is one transaction. One that is named `audit` only
reads, and is also told to each restored backup. `STANDBY_CLIENTS`, if there are any, tell their stories to the standbys. A workload with
a replication slot names it in `SLOT`, and has `drain(connection)`, which gives the steps of all that the slot still holds."""
import functools
import itertools
import random
import time

from .connection import Connection, Lost, Refused
from .history import ACKNOWLEDGED, REFUSED, Transaction


class Dialogue:
    def __init__(self, dsns, connection, random, token):
        self.dsns, self.connection, self.random = dsns, connection, random
        self.token = token  # No other transaction has this token.
        self.steps, self._is_committing = [], False

    def ask(self, *statements):
        """The rows of the last one."""
        return self.connection.run(statements, pipelined=self.random.random() < 0.5)[-1]

    def may_commit(self):
        """For a story that commits by other means than `commit`."""
        self._is_committing = True

    def commit(self):
        self.may_commit()
        self.ask("COMMIT")

    def tell(self, story):
        record = Transaction(time.monotonic(), steps=self.steps, style=story.__name__, is_on_standby=self.connection.is_on_standby() or None)
        try:
            story(self)
            record.outcome = ACKNOWLEDGED if self._is_committing else REFUSED
        except (Lost, Refused) as failure:
            record.note_failure(failure, self._is_committing)
        record.end = time.monotonic()
        if record.outcome != ACKNOWLEDGED and self.connection.is_open():
            try:
                self.ask("ROLLBACK")
            except (Lost, Refused) as failure:
                record.note_silence(failure)
                self.connection.close()
        return record


def _tell_stories(stories, pause_s, dsns, timeout_s, draws, tokens, held_back, stopping):
    connection = None
    while not stopping.is_set():
        time.sleep(draws.uniform(0, 2 * pause_s))
        if not (connection and connection.is_open()):
            try:
                connection = Connection.to_leader(draws.sample(dsns, len(dsns)), timeout_s)
            except Lost:
                continue
        if not (held_back and held_back.is_set()):  # Only now, since it may have waited long for the connection.
            yield Dialogue(dsns, connection, draws, next(tokens)).tell(draws.choice(stories))


def make_clients(workload, dsns, seed, timeout_s, read_dsns=(), held_back=None):
    """While the event `held_back` is set, they begin no story."""
    tokens = itertools.count(1)
    kinds = [(*kind, dsns) for kind in workload.CLIENTS] + [(*kind, read_dsns) for kind in getattr(workload, "STANDBY_CLIENTS", []) if read_dsns]
    return [functools.partial(_tell_stories, *kind, timeout_s, random.Random(f"{seed}/{number}"), tokens, held_back)
            for number, kind in enumerate(kinds)]
