"""A clerk whose rights are granted and revoked in turn, while its sessions use them by prepared statements, also on standbys.

Each use must agree with the last change that was acknowledged before it was sent, or with a later one that was not refused."""
import bisect
import collections
import time
from contextlib import closing

from .checker import DOCUMENTED_ERRORS, Violation
from .connection import Connection, Refused
from .history import ACKNOWLEDGED, REFUSED

_DENIED = "42501"
_WRITE = "UPDATE (visits) ON safe"
_USES = {"SELECT ON vault": "SELECT secret FROM vault WHERE id = $1",
         "SELECT (id, secret) ON drawer": "SELECT secret FROM drawer WHERE id = $1",
         "SELECT ON peephole": "SELECT secret FROM peephole WHERE id = $1",
         "EXECUTE ON FUNCTION peek": "SELECT peek($1)",
         "keyholder": "SELECT secret FROM cellar WHERE id = $1",
         _WRITE: "UPDATE safe SET visits = $1"}


def create_tables(connection):
    connection.run([*(f"CREATE TABLE {name} AS SELECT 1 AS id, 7 AS secret" for name in ("vault", "drawer", "cellar")),
                    "CREATE TABLE safe AS SELECT 0 AS visits", "CREATE TABLE key_book AS SELECT 0 AS changes",
                    "CREATE VIEW peephole AS TABLE vault",
                    "CREATE FUNCTION peek(int) RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT secret FROM vault WHERE id = $1'",
                    "REVOKE EXECUTE ON FUNCTION peek FROM PUBLIC", "CREATE ROLE keyholder", "GRANT SELECT ON cellar TO keyholder",
                    "CREATE ROLE clerk LOGIN PASSWORD 'clerk'", "GRANT SELECT ON key_book TO clerk"])


def change(dialogue):
    """The lock on `key_book` orders it after an earlier one whose fate is unknown."""
    right, is_granted = dialogue.random.choice(list(_USES)), dialogue.random.random() < 0.5
    dialogue.steps.append(["change", right, is_granted])
    dialogue.ask("BEGIN", "UPDATE key_book SET changes = changes + 1",
                 f"GRANT {right} TO clerk" if is_granted else f"REVOKE {right} FROM clerk")
    if dialogue.random.random() < 0.9:
        dialogue.commit()


def _is_served(session, right):
    try:
        session.run_prepared(_USES[right], 1)
        return True
    except Refused as refusal:
        if refusal.sqlstate != _DENIED:
            raise
        return False


def use(dialogue):
    dialogue.ask("BEGIN")  # So that the client notices when its node is gone.
    with closing(Connection(f"{dialogue.connection.dsn} user=clerk password=clerk", timeout_s=40)) as session:
        for right in dialogue.random.choices([right for right in _USES if right != _WRITE or not session.is_on_standby()], k=60):
            sent = time.monotonic()
            dialogue.steps.append(["use", right, _is_served(session, right), sent, time.monotonic()])
            time.sleep(0.003)
    dialogue.commit()


CLIENTS = [([change], 0.05), ([use], 0.05)]
STANDBY_CLIENTS = [([use], 0.05)]


def read_final(connection):
    with closing(Connection(f"{connection.dsn} user=clerk password=clerk")) as session:
        return [["use", right, _is_served(session, right), time.monotonic(), time.monotonic()] for right in _USES]


def _possible(changes, sent, answered):
    """Whether the right may have been held, going back from the newest change that had begun."""
    for number in reversed(range(bisect.bisect(changes, answered, key=lambda change: change.start))):
        yield changes[number].steps[0][2]
        if changes[number].outcome == ACKNOWLEDGED and changes[number].end < sent:
            return
    yield False


def check(history, final):
    changes = collections.defaultdict(list)
    for transaction in sorted(history, key=lambda each: each.start):
        if transaction.steps and transaction.steps[0][0] == "change" and transaction.outcome != REFUSED:
            changes[transaction.steps[0][1]].append(transaction)
        if transaction.sqlstate and not transaction.sqlstate.startswith(DOCUMENTED_ERRORS):
            yield Violation("undocumented error", transaction.to_json())
    uses = [(step, "on a standby" if each.is_on_standby else "on a primary") for each in history for step in each.steps if step[0] == "use"]
    for (_, right, is_served, sent, answered), where in uses + [(step, "at the end") for step in final]:
        if is_served not in _possible(changes[right], sent, answered):
            yield Violation("served without the right" if is_served else "acknowledged but lost", f"{right}, {where}, at {sent:.3f}")
