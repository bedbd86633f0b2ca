"""Payments on the very rows that a large UPDATE rewrites, so that they race the fold of its overlay (docs/reference/transactions.md).

Every row has two lists. `credits` is alike in all rows, and each large UPDATE appends to it. `deposits` is the row's own.
A fold that puts an old row back loses a deposit, and a payment that misses the overlay loses a credit; checker.py finds both."""
from harness import noise

from .checker import check, check_reads_alone  # noqa: F401
from .lists import common_list

_KEYS, _SPACING, _CREDITS = 400, 16, -1
_ROWS = _KEYS * _SPACING
# Each write counts itself in `changes`, which has an index. Some rows are too large for one entry of a page.
_MARK = "(changes + 1)::text || ','"
_FILLER = (f"CASE WHEN id % {4 * _SPACING} = 0 THEN {_MARK} || {noise(5000)} || ',' || {_MARK} "
           f"ELSE repeat({_MARK}, 800 / length({_MARK})) END")
_COUNTED = f"changes = changes + 1, filler = {_FILLER}"
_IS_INTACT = "filler LIKE changes::text || ',%' AND filler LIKE '%,' || changes::text || ','"
_READ_CREDITS = f"SELECT credits, count(*) FROM savings WHERE {_IS_INTACT} GROUP BY credits"
_READ_DEPOSITS = f"SELECT id, deposits FROM savings WHERE id % {_SPACING} = 0"


def create_tables(connection):
    connection.run(["CREATE TABLE savings (id int PRIMARY KEY, credits text NOT NULL, deposits text NOT NULL, "
                    "changes bigint NOT NULL, filler text NOT NULL)",
                    "CREATE INDEX ON savings (changes)",
                    f"INSERT INTO savings SELECT id, '', '', 0, repeat('0,', 400) FROM generate_series(0, {_ROWS - 1}) AS id"])


def credit_all(dialogue):
    dialogue.steps.append(["append", _CREDITS, dialogue.token])
    dialogue.ask("BEGIN", f"UPDATE savings SET credits = credits || ' {dialogue.token}', {_COUNTED}")
    dialogue.commit()


def _note_row(dialogue, key, rows):
    credits, deposits = rows[0] if len(rows) == 1 else ("-1", "-1")  # Nobody has appended that.
    dialogue.steps += [["read", _CREDITS, credits], ["read", key, deposits]]


def deposit(dialogue):
    key = dialogue.random.randrange(_KEYS)
    dialogue.steps.append(["append", key, dialogue.token])
    _note_row(dialogue, key, dialogue.ask("BEGIN", f"UPDATE savings SET deposits = deposits || ' {dialogue.token}', {_COUNTED} "
                                                   f"WHERE id = {key * _SPACING} RETURNING credits, deposits"))
    if dialogue.random.random() < 0.9:
        dialogue.commit()


def look(dialogue):
    key = dialogue.random.randrange(_KEYS)
    _note_row(dialogue, key, dialogue.ask("BEGIN", f"SELECT credits, deposits FROM savings WHERE id = {key * _SPACING} AND {_IS_INTACT}"))
    dialogue.commit()


def _read_all(ask, through_the_index=False):
    query = _READ_CREDITS.replace("WHERE", "WHERE changes >= 0 AND") if through_the_index else _READ_CREDITS
    return {_CREDITS: common_list(ask(query), _ROWS)} | {int(id) // _SPACING: deposits for id, deposits in ask(_READ_DEPOSITS)}


def audit(dialogue):
    dialogue.ask("BEGIN ISOLATION LEVEL REPEATABLE READ")
    dialogue.steps += [["read", key, items] for key, items in _read_all(dialogue.ask, dialogue.random.random() < 0.5).items()]
    dialogue.commit()


CLIENTS = 6 * [([deposit], 0.01)] + [([look], 0.01), ([credit_all], 1.5), ([audit], 2)]


def read_final(connection):
    return _read_all(lambda query: connection.run([query])[0])
