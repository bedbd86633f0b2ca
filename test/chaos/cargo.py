"""A table that is replaced whole, again and again, by COPY and DDL in transactions too large for the cache.

Each replacement appends to a list in the one row of `manifest`, and puts that list in every row of `cargo`. So there are
three lists that must stay alike (the manifest, the table, and the table through its index), and checker.py can judge them."""
from .checker import check  # noqa: F401
from .lists import common_list

_ROWS = 4000
_TABLE = "CREATE TABLE cargo (id int PRIMARY KEY, label bigint NOT NULL, items text NOT NULL, filler text NOT NULL)"
_READS = ["SELECT items, count(*) FROM manifest GROUP BY items",
          "SELECT items, count(*) FROM cargo GROUP BY items",
          "SELECT items, count(*) FROM cargo WHERE label >= 0 GROUP BY items"]
_COUNTS = [1, _ROWS, _ROWS]


def create_tables(connection):
    connection.run(["CREATE TABLE manifest (id int PRIMARY KEY, items text NOT NULL)", "INSERT INTO manifest VALUES (0, '')",
                    _TABLE, "CREATE INDEX labels ON cargo (label)"])
    _copy(connection, 0, "")


def _copy(connection, token, items):
    connection.copy("COPY cargo (id, label, items, filler) FROM STDIN",
                    "".join(f"{id}\t{token * _ROWS + id * 7919 % _ROWS}\t{items}\t{'c' * 1100}\n" for id in range(_ROWS)))


def _begin(dialogue):
    dialogue.steps += [["append", key, dialogue.token] for key in range(len(_READS))]
    return dialogue.ask("BEGIN", f"UPDATE manifest SET items = items || ' {dialogue.token}' WHERE id = 0 RETURNING items")[0][0]


def _end(dialogue):
    if dialogue.random.random() < 0.5:
        _read(dialogue)
    if dialogue.random.random() < 0.9:
        dialogue.commit()


def delete_and_copy(dialogue):
    items = _begin(dialogue)
    dialogue.ask("DELETE FROM cargo")
    _copy(dialogue.connection, dialogue.token, items)
    _end(dialogue)


def truncate_and_copy(dialogue):
    items = _begin(dialogue)
    dialogue.ask("TRUNCATE cargo")
    _copy(dialogue.connection, dialogue.token, items)
    _end(dialogue)


def create_anew(dialogue):
    items = _begin(dialogue)
    dialogue.ask("DROP TABLE cargo", _TABLE)
    _copy(dialogue.connection, dialogue.token, items)
    dialogue.ask("CREATE UNIQUE INDEX labels ON cargo (label)")
    _end(dialogue)


def update_and_alter(dialogue):
    items, token = _begin(dialogue), dialogue.token
    dialogue.ask(f"UPDATE cargo SET items = '{items}', label = {token * _ROWS} + id")
    dialogue.ask("SAVEPOINT mistake", "DELETE FROM cargo WHERE id % 2 = 0", "ROLLBACK TO mistake")
    if dialogue.random.random() < 0.5:
        dialogue.ask(f"ALTER TABLE cargo ADD COLUMN added_{token} int DEFAULT {token}", "DROP INDEX labels", "CREATE INDEX labels ON cargo (label DESC)")
    _end(dialogue)


def _read(dialogue):
    for key in dialogue.random.sample(range(len(_READS)), len(_READS)):
        dialogue.steps.append(["read", key, common_list(dialogue.ask(_READS[key]), _COUNTS[key])])


def audit(dialogue):
    dialogue.ask("BEGIN ISOLATION LEVEL REPEATABLE READ")
    _read(dialogue)
    dialogue.commit()


CLIENTS = 2 * [([delete_and_copy, truncate_and_copy, create_anew, update_and_alter], 3)] + [([audit], 0.5)]


def read_final(connection):
    return {key: common_list(rows, _COUNTS[key]) for key, rows in enumerate(connection.run(_READS))}
