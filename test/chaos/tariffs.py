"""`SELECT *` and `RETURNING *` on a table whose columns keep changing places, by statements that are kept prepared and by others.

Each value tells which column it belongs to, so one that arrives under another name gives itself away."""
import time

from .checker import DOCUMENTED_ERRORS, Violation

_ROWS = 50
COLUMNS = {"debit": 1000, "credit": 2000, "fee": 3000}  # A row holds these plus its id.
_STATEMENTS = ("SELECT * FROM tariff WHERE id = $1", "UPDATE tariff SET fee = fee WHERE id = $1 RETURNING *")
_STALE_STATEMENT = "0A000"  # As in PostgreSQL, for a statement that was prepared before its result changed.


def create_tables(connection):
    connection.run([f"CREATE TABLE tariff (id bigint PRIMARY KEY, {', '.join(f'{name} bigint' for name in COLUMNS)})",
                    f"INSERT INTO tariff SELECT id, {', '.join(f'id + {base}' for base in COLUMNS.values())} "
                    f"FROM generate_series(1, {_ROWS}) AS id"])


def _look_up(dialogue, run):
    id = dialogue.random.randint(1, _ROWS)
    dialogue.ask("BEGIN")
    dialogue.steps.append(["rows", id, run(dialogue.random.choice(_STATEMENTS), id)])
    dialogue.commit()


def look_up_prepared(dialogue):
    _look_up(dialogue, dialogue.connection.run_prepared)


def look_up_unprepared(dialogue):
    _look_up(dialogue, dialogue.connection.run_unprepared)


def replace_column(dialogue):
    """The new one is the last, and the types stay as they were."""
    name = dialogue.random.choice(list(COLUMNS))
    dialogue.ask("BEGIN")
    for statement in ("ALTER TABLE tariff ADD COLUMN successor bigint", f"UPDATE tariff SET successor = {name}",
                      f"ALTER TABLE tariff DROP COLUMN {name}", f"ALTER TABLE tariff RENAME successor TO {name}"):
        dialogue.ask(statement)
    time.sleep(0.05)
    dialogue.commit()


def add_or_drop_column(dialogue):
    dialogue.ask("BEGIN", "ALTER TABLE tariff " + dialogue.random.choice(["ADD COLUMN IF NOT EXISTS remark text", "DROP COLUMN IF EXISTS remark"]))
    time.sleep(0.05)
    dialogue.commit()


CLIENTS = 2 * [([look_up_prepared], 0.02)] + 2 * [([look_up_unprepared], 0.02)] + [([replace_column, add_or_drop_column], 0.5)]


def read_final(connection):
    return [["rows", id, connection.run_unprepared(_STATEMENTS[0], id)] for id in range(1, _ROWS + 1)]


def _is_right(id, rows):
    expected = {"id": str(id)} | {name: str(base + id) for name, base in COLUMNS.items()}
    return rows in ([expected], [expected | {"remark": None}])


def check(history, final):
    for transaction in history:
        if not all(_is_right(id, rows) for _, id, rows in transaction.steps):
            yield Violation("wrong answer", transaction.to_json())
        allowed = DOCUMENTED_ERRORS + (transaction.style == look_up_prepared.__name__) * (_STALE_STATEMENT,)
        if transaction.sqlstate and not transaction.sqlstate.startswith(allowed):
            yield Violation("undocumented error", transaction.to_json())
    yield from (Violation("wrong answer", f"at the end, row {id} is {rows}") for _, id, rows in final if not _is_right(id, rows))
