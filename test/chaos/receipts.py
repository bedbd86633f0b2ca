"""A table with a composite key that never changes, and is larger than the cache. So the answer to each query is known in advance.

It is scanned in both directions, which asks the memory nodes for slices of its leaves. `flip_bits` damages its keys there."""
from .checker import DOCUMENTED_ERRORS, Violation

_MERCHANTS, _RECEIPTS = 1000, 100
KEY_PREFIX = "ref-0"  # Two digits follow.


def _ref(number):
    return f"{KEY_PREFIX}{number:02}"


def create_tables(connection):
    connection.run(["CREATE TABLE receipt (merchant bigint, ref text, note text, PRIMARY KEY (merchant, ref))"])
    for first in range(0, _MERCHANTS, 100):
        connection.run([f"INSERT INTO receipt SELECT merchant, '{KEY_PREFIX}' || right((100 + number)::text, 2), repeat('x', 100 + merchant % 7) "
                        f"FROM generate_series({first}, {first + 99}) AS merchant, generate_series(0, {_RECEIPTS - 1}) AS number"])


def _expect(dialogue, statement, expected):
    found = [value for value, in dialogue.ask("BEGIN", statement)]
    dialogue.steps.append(["right"] if found == expected else ["wrong", statement, found])
    dialogue.commit()


def scan(dialogue):
    bound, order = dialogue.random.randrange(_RECEIPTS), dialogue.random.choice(["ASC", "DESC", "DESC"])
    comparison, numbers = dialogue.random.choice(2 * [("<=", range(bound + 1))] + [(">=", range(bound, _RECEIPTS))])
    _expect(dialogue, f"SELECT ref FROM receipt WHERE merchant = {dialogue.random.randrange(_MERCHANTS)} AND ref {comparison} '{_ref(bound)}' "
                      f"ORDER BY ref {order}", sorted(map(_ref, numbers), reverse=order == "DESC"))


def issue_again(dialogue):
    _expect(dialogue, f"INSERT INTO receipt VALUES ({dialogue.random.randrange(_MERCHANTS)}, '{_ref(dialogue.random.randrange(_RECEIPTS))}', '') "
                      "ON CONFLICT DO NOTHING RETURNING ref", [])


CLIENTS = 4 * [(4 * [scan] + [issue_again], 0.005)]


def read_final(connection):
    return _MERCHANTS * _RECEIPTS - int(connection.run(["SELECT count(*) FROM receipt WHERE note <> ''"])[0][0][0])


def check(history, missing):
    for transaction in history:
        if any(step[0] == "wrong" for step in transaction.steps):
            yield Violation("wrong answer", transaction.to_json())
        if transaction.sqlstate and not transaction.sqlstate.startswith(DOCUMENTED_ERRORS):
            yield Violation("undocumented error", transaction.to_json())
    if missing:
        yield Violation("acknowledged but lost", f"{missing} receipts")
