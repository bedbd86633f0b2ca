"""Statement by statement on a few hot rows, each of which has several lists. So answers come early (journal/early-answers.md).

Every answer is judged, also that of a transaction which later fails: it may show only what has lasted (D4)."""
import bisect
import collections
import itertools
import time
from collections.abc import Iterator

from .checker import DOCUMENTED_ERRORS, Violation
from .connection import Connection
from .dialogues import Dialogue
from .history import ACKNOWLEDGED, REFUSED, Transaction

_ROWS, _HOT_ROWS, _DRAWERS = 4000, 6, "ab"
Lists = dict[str, list[int]]  # By cell, such as "a17": the list `a` of row 17.


def create_tables(connection: Connection) -> None:
    columns = ", ".join(f"{name} text DEFAULT '', sum_{name} bigint DEFAULT 0" for name in _DRAWERS)
    connection.run([f"CREATE TABLE till (id int PRIMARY KEY, code int UNIQUE, {columns}, scrap text)",
                    "CREATE TABLE till_slip (token int PRIMARY KEY, till int REFERENCES till, scrap text)",
                    f"INSERT INTO till (id, code) SELECT id, id FROM generate_series(0, {_ROWS}) AS id"])


def _draw_cell(dialogue: Dialogue) -> tuple[str, int]:
    return dialogue.random.choice(_DRAWERS), (int(time.monotonic() * 2) + dialogue.random.randrange(_HOT_ROWS)) % _ROWS


def _read(dialogue: Dialogue, name: str, id: int, since: float) -> None:
    """By one of the ways in which a list, or its sum, can reach a client."""
    kind, column = dialogue.random.choice([("list", name), ("sum", f"sum_{name}")])
    row = f"FROM till WHERE id = {id}"
    slip = f"FROM till_slip WHERE token = {dialogue.token}"
    ways = [[f"SELECT {column} {row}"], [f"SELECT {column} FROM till WHERE code = {id}"],
            [f"SELECT {column} FROM till WHERE id >= {id} ORDER BY id LIMIT 1"],
            [f"SELECT code {row}", f"SELECT {column} {row}"], [f"SELECT to_jsonb(till) ->> '{column}' {row}"],
            [f"SELECT other.{column} FROM till JOIN till AS other ON other.id = till.code WHERE till.id = {id}"],
            ["CLOSE ALL", f"DECLARE one CURSOR FOR SELECT {column} {row}", f"SELECT code {row}", "FETCH one"]]
    if not dialogue.connection.is_on_standby() and dialogue.random.random() < 0.3:
        ways = [[f"SELECT {column} {row} FOR UPDATE"], [f"UPDATE till SET scrap = {column} WHERE id = {id}", f"SELECT scrap {row}"],
                [f"UPDATE till SET scrap = '' WHERE id = {id}", dialogue.random.choice(ways[:3])[0]],
                ["SAVEPOINT s", f"UPDATE till SET scrap = '' WHERE id = {id}", "ROLLBACK TO s", f"SELECT {column} {row}"],
                [f"INSERT INTO till_slip SELECT {dialogue.token}, id, {column} {row}", f"DELETE {slip} RETURNING scrap"]]
    statements = dialogue.random.choice(ways)
    batches = [statements] if dialogue.random.random() < 0.3 else [[statement] for statement in statements]
    (answer,), = [dialogue.ask(*batch) for batch in batches][-1]
    dialogue.steps.append([kind, f"{name}{id}", answer, since])


def _converse(dialogue: Dialogue, write_share: float) -> None:
    level = dialogue.random.choice(3 * ["READ COMMITTED"] + ["REPEATABLE READ", "SERIALIZABLE"])
    began = time.monotonic()
    dialogue.ask(f"BEGIN ISOLATION LEVEL {level}")
    for name, id in sorted({_draw_cell(dialogue) for _ in range(2)}, key=lambda cell: cell[1]):
        if dialogue.random.random() < write_share:
            dialogue.steps.append(["append", f"{name}{id}", dialogue.token])
            changes = [f"{name} = {name} || ' {dialogue.token}'", f"sum_{name} = sum_{name} + {dialogue.token}"]
            for change in dialogue.random.choice([changes, changes[::-1], [", ".join(changes)]]):
                dialogue.ask(f"UPDATE till SET {change} WHERE id = {id}")
        if dialogue.random.random() > write_share / 2:
            _read(dialogue, dialogue.random.choice(_DRAWERS), id, time.monotonic() if level == "READ COMMITTED" else began)
    dialogue.commit()


def ring_up(dialogue: Dialogue) -> None:
    _converse(dialogue, write_share=0.9)


def look(dialogue: Dialogue) -> None:
    _converse(dialogue, write_share=0)


CLIENTS = 8 * [([ring_up], 0.06)] + 16 * [([look], 0.06)]
STANDBY_CLIENTS = 2 * [([look], 0.05)]


def read_final(connection: Connection) -> dict[str, tuple[str, str]]:
    return {f"{name}{id}": (tokens, total) for name in _DRAWERS
            for id, tokens, total in connection.run([f"SELECT id, {name}, sum_{name} FROM till"])[0]}


def _check_answers(transaction: Transaction, lists: Lists, sums: Lists, acknowledged_at: dict[int, float]) -> Iterator[Violation]:
    own: Lists = collections.defaultdict(list)
    for kind, cell, answer, *since in transaction.steps:
        if kind == "append":
            own[cell].append(answer)
            continue
        if kind == "list":
            length = len(answer.split()) - len(own[cell])
            has_lasted = list(map(int, answer.split())) == lists[cell][:length] + own[cell]
        else:
            length = bisect.bisect_left(sums[cell], total := int(answer) - sum(own[cell]))
            has_lasted = sums[cell][length:length + 1] == [total]
        if not has_lasted:
            yield Violation("read of what never lasted", f"{cell} ends as {lists[cell]}: {transaction.to_json()}")
        elif any(acknowledged_at.get(token, since[0]) < since[0] for token in lists[cell][length:]):
            yield Violation("stale read", f"{cell} ends as {lists[cell]}: {transaction.to_json()}")


def check(history: list[Transaction], final: dict[str, tuple[str, str]]) -> Iterator[Violation]:
    lists = {cell: list(map(int, tokens.split())) for cell, (tokens, _) in final.items()}
    sums = {cell: list(itertools.accumulate(tokens, initial=0)) for cell, tokens in lists.items()}
    yield from (Violation("wrong answer", f"{cell} ends as {final[cell]}") for cell in final if sums[cell][-1] != int(final[cell][1]))
    acknowledged_at = {step[2]: each.end for each in history if each.outcome == ACKNOWLEDGED for step in each.steps if step[0] == "append"}
    for transaction in history:
        counts = {lists[step[1]].count(step[2]) for step in transaction.steps if step[0] == "append"}
        if counts and counts not in {ACKNOWLEDGED: [{1}], REFUSED: [{0}]}.get(transaction.outcome, [{0}, {1}]):
            yield Violation("wrong fate", transaction.to_json())
        if transaction.sqlstate and not transaction.sqlstate.startswith(DOCUMENTED_ERRORS):
            yield Violation("undocumented error", transaction.to_json())
        yield from _check_answers(transaction, lists, sums, acknowledged_at)
