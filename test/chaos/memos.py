"""Pipelines that begin with an index statement with CONCURRENTLY, which commits at once, and go on with a write that fails.

Once the client has seen that failure, the index statement must last, and the write must not. No index's name is used twice."""
import math

from .checker import DOCUMENTED_ERRORS, Violation
from .connection import Refused

MEMOS, _MOST_INDEXES = 100, 20
_DIVISION_BY_ZERO = "22012"


def create_tables(connection):
    connection.run(["CREATE TABLE memo (number int)", f"INSERT INTO memo SELECT generate_series(1, {MEMOS})"])


def read_final(connection):
    names, [[count]] = connection.run(["SELECT relname FROM pg_class WHERE relname LIKE 'memo_by_%'", "SELECT count(*) FROM memo"])
    return ["found", sorted(name for name, in names), int(count)]


def change_an_index(dialogue):
    dialogue.steps.append(found := read_final(dialogue.connection))
    if len(found[1]) < _MOST_INDEXES:
        action, name = "create", f"memo_by_{dialogue.token}"
        head = f"CREATE INDEX CONCURRENTLY {name} ON memo (number)"
    else:
        action, name = "drop", dialogue.random.choice(found[1])
        head = f"DROP INDEX CONCURRENTLY IF EXISTS {name}"
    dialogue.steps.append(["sent", action, name])
    try:
        dialogue.connection.run([head, "INSERT INTO memo VALUES (0)", "INSERT INTO memo SELECT 1 / min(number) FROM memo"], pipelined=True)
    except Refused as refusal:
        if refusal.sqlstate != _DIVISION_BY_ZERO:
            raise
        dialogue.steps.append(["done", action, name])


CLIENTS = [([change_an_index], 0.05)]


def check(history, final):
    sent = {tuple(step[1:]): each.start for each in history for step in each.steps if step[0] == "sent"}
    done = {tuple(step[1:]): each.end for each in history for step in each.steps if step[0] == "done"}
    looks = [(each.start, *step[1:]) for each in history for step in each.steps if step[0] == "found"] + [(math.inf, *final[1:])]
    violations = [Violation("undocumented error", each.to_json()) for each in history
                  if each.sqlstate and not each.sqlstate.startswith(DOCUMENTED_ERRORS)]
    for start, names, count in looks:
        due = {name for (action, name), end in done.items() if action == "create" and end < start <= sent.get(("drop", name), math.inf)}
        if wrong := due.difference(names) | {name for name in names if done.get(("drop", name), math.inf) < start}:
            violations.append(Violation("acknowledged but lost", f"the last change of {wrong}, at {start}"))
        if count != MEMOS:
            violations.append(Violation("refused but visible", f"{count} memos at {start}"))
    return violations
