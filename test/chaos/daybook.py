"""Rows that are inserted in ascending order, and audits that take their snapshot long before they read.

So the audits must find their way back through the splits of one hot leaf, and of one in an index. Each way of reading must show
what the snapshot's first statement has implied. The steps are those of accounts.py, which judges fates and freshness."""
import time

from . import accounts
from .checker import Violation

_LINES = 8  # Of each transaction.
_TOTALS = "count(*), coalesce(max(number), 0), coalesce(sum(number), 0), coalesce(sum(token), 0)"
_VIEWS = {
    "table": f"SELECT {_TOTALS} FROM daybook",
    "index": f"SELECT {_TOTALS} FROM daybook WHERE token > 0",
    "backwards": f"SELECT {_TOTALS} FROM (SELECT number, token FROM daybook ORDER BY number DESC LIMIT 1000000000) AS lines",
    # Far beyond the last row of the snapshot, where the newer ones are.
    "lookups": f"SELECT {_TOTALS} FROM generate_series(1, {{last}} + 20000) AS wanted, "
               "LATERAL (SELECT number, token FROM daybook WHERE number = wanted LIMIT 2) AS found",  # A join would scan the table.
}
_LAST = "SELECT coalesce(max(number), 0) FROM daybook"


def create_tables(connection):
    """The rows are small, so that a leaf takes enough inserts for a reader to remember its past."""
    connection.run(["CREATE TABLE daybook (number bigserial PRIMARY KEY, token bigint NOT NULL)",
                    "CREATE INDEX ON daybook (token)"])


def post(dialogue):
    dialogue.steps.append(["transfer", dialogue.token, _LINES])
    numbers = dialogue.ask("BEGIN", f"INSERT INTO daybook (token) SELECT {dialogue.token} FROM generate_series(1, {_LINES}) RETURNING number")
    dialogue.steps.append(["numbers", [int(number) for number, in numbers]])
    if dialogue.random.random() < 0.97:
        dialogue.commit()


def _look(ask, view, last):
    totals = ask(_VIEWS[view].format(last=last))[0]
    return [["balances", view, " ".join(totals)], ["entries", int(totals[0])], ["last", totals[1]]]


def audit(dialogue):
    last = dialogue.ask("BEGIN ISOLATION LEVEL REPEATABLE READ", _LAST)[0][0]
    dialogue.steps.append(["last", last])
    for view in dialogue.random.sample(list(_VIEWS), len(_VIEWS)):
        time.sleep(dialogue.random.choice([0, 0.5, 3]))
        dialogue.steps += _look(dialogue.ask, view, last)
    dialogue.commit()


CLIENTS = 4 * [([post], 0.03)] + 3 * [([audit], 0.5)]


def read_final(connection):
    def ask(statement):
        return connection.run([statement])[0]

    return {"audit": [step for view in _VIEWS for step in _look(ask, view, ask(_LAST)[0][0])],
            "entries": {token: int(count) for token, count in ask("SELECT token, count(*) FROM daybook GROUP BY token")}}


def check(history, final):
    return accounts.check(history, final) + [
        Violation("impossible snapshot", transaction.to_json()) for transaction in history
        if len({step[1] for step in transaction.steps if step[0] == "last"}) > 1
        or any(step[0] == "entries" and step[1] % _LINES for step in transaction.steps)]
