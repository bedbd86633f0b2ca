"""Rows that swap and reuse their primary keys, while READ COMMITTED statements append to them by another column, beside DDL.

Every owner has exactly one row at every moment. So each append must land once, and checker.py finds those that do not."""
import time

from . import checker

_OWNERS = 24
check = checker.check


def create_tables(connection):
    connection.run(["CREATE TABLE locker (id bigint PRIMARY KEY, owner int NOT NULL, items text NOT NULL)",
                    f"INSERT INTO locker SELECT id, id, '' FROM generate_series(0, {_OWNERS - 1}) AS id"])


def deposit(dialogue):
    owner = dialogue.random.randrange(_OWNERS)
    dialogue.steps.append(["append", owner, dialogue.token])
    dialogue.ask("BEGIN", f"UPDATE locker SET items = items || ' {dialogue.token}' WHERE owner = {owner}")
    dialogue.commit()


def inspect(dialogue):
    """With a lock, which must find the row wherever it has gone. No row, or two, read as a list that nobody has written."""
    owner = dialogue.random.randrange(_OWNERS)
    rows = dialogue.ask("BEGIN", f"SELECT items FROM locker WHERE owner = {owner} FOR UPDATE")
    dialogue.steps.append(["read", owner, rows[0][0] if len(rows) == 1 else "-1"])
    dialogue.commit()


def rotate(dialogue):
    """Each of a few rows takes the key that the one before has just left. Only one client does it."""
    ids = dialogue.random.sample(range(_OWNERS), dialogue.random.choice([2, 2, 3, 5]))
    moves = zip([*ids, -1], [-1, *ids])
    dialogue.ask("BEGIN", *(f"UPDATE locker SET id = {new} WHERE id = {old}" for old, new in moves))
    time.sleep(0.02)
    dialogue.commit()


def alter(dialogue):
    dialogue.ask("BEGIN", dialogue.random.choice(["CREATE INDEX IF NOT EXISTS by_owner ON locker (owner)", "DROP INDEX IF EXISTS by_owner",
                                                  "ALTER TABLE locker ALTER owner TYPE bigint", "ALTER TABLE locker ALTER owner TYPE int"]))
    dialogue.commit()


CLIENTS = 4 * [([deposit, deposit, inspect], 0.03)] + [([rotate], 0.05), ([alter], 1)]


def read_final(connection):
    return dict(connection.run(["SELECT owner, items FROM locker"])[0])
