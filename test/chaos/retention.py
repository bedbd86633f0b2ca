"""Postings in a table with a partition for each day, while days are opened and retired and postings move between them.

`posted` notes each posting in a plain table, and `retired` gets the rows of each day that is dropped. So every posting must be in exactly
one place. The steps are those of accounts.py, which judges fates and freshness."""
import dataclasses
import time

from . import accounts
from .checker import Violation

_KEPT_DAYS = 4
_LEVELS = ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
_DEFAULT_HAS_ROWS = "23514"
_AUDIT = """SELECT (SELECT count(*) FROM posted), (SELECT count(*) FROM (
    SELECT token FROM (SELECT token, 1 AS sign FROM posted UNION ALL SELECT token, -1 FROM posting
                       UNION ALL SELECT token, -1 FROM retired) AS everywhere GROUP BY token HAVING sum(sign) <> 0
    UNION ALL SELECT token FROM posting WHERE tableoid <> coalesce(to_regclass('posting_' || day), 'posting_rest')::oid
    UNION ALL SELECT token FROM posting p WHERE NOT EXISTS (SELECT FROM posting WHERE mirror = -p.token)) AS flawed)"""


def create_tables(connection):
    connection.run(["CREATE TABLE posting (token bigint, day int, mirror bigint, PRIMARY KEY (token, day)) PARTITION BY RANGE (day)",
                    "CREATE INDEX ON posting (mirror)",
                    "CREATE TABLE posting_rest PARTITION OF posting DEFAULT",
                    "CREATE TABLE posted (token bigint PRIMARY KEY)",
                    "CREATE TABLE retired (token bigint)",
                    "CREATE TABLE calendar AS SELECT 0 AS first, 0 AS next"])


def _begin(dialogue):
    """Gives a day near today, which may have no partition of its own."""
    [[next]] = dialogue.ask(f"BEGIN ISOLATION LEVEL {dialogue.random.choice(_LEVELS)}", "SELECT next FROM calendar")
    return max(0, int(next) + dialogue.random.randint(-3, 1))


def _commit(dialogue):
    time.sleep(dialogue.random.choice([0, 0, 0.02]))
    if dialogue.random.random() < 0.9:
        dialogue.commit()


def post(dialogue):
    day, token = _begin(dialogue), dialogue.token
    dialogue.steps.append(["transfer", token, 1])
    dialogue.ask(f"INSERT INTO posting VALUES ({token}, {day}, {-token})", f"INSERT INTO posted VALUES ({token})")
    _commit(dialogue)


def move(dialogue):
    day = _begin(dialogue)
    dialogue.ask(f"UPDATE posting SET day = {day} WHERE token = (SELECT max(token) FROM posting WHERE day = {day - 1})")
    _commit(dialogue)


def open_day(dialogue):
    """Its postings so far are taken out of the default partition. One that comes meanwhile must fail the statement."""
    [[day]] = dialogue.ask("BEGIN", "UPDATE calendar SET next = next + 1 RETURNING next - 1")
    if dialogue.random.random() < 0.5:
        dialogue.ask("LOCK posting")
    bound, table = f"FOR VALUES FROM ({day}) TO ({day} + 1)", dialogue.random.choice([f"posting_{day}", "early"])
    dialogue.ask(f"CREATE TABLE {table} (token bigint NOT NULL, day int NOT NULL, mirror bigint)")
    dialogue.ask(f"WITH gone AS (DELETE FROM posting WHERE day = {day} RETURNING *) INSERT INTO {table} TABLE gone")
    if table == "early":
        dialogue.ask(f"CREATE TABLE posting_{day} PARTITION OF posting {bound}", "INSERT INTO posting TABLE early", "DROP TABLE early")
    else:
        dialogue.ask(f"ALTER TABLE posting ATTACH PARTITION {table} {bound}")
    _commit(dialogue)


def retire_day(dialogue):
    for day, in dialogue.ask("BEGIN", f"UPDATE calendar SET first = first + 1 WHERE next - first > {_KEPT_DAYS} RETURNING first - 1"):
        dialogue.ask(f"ALTER TABLE posting DETACH PARTITION posting_{day}", f"INSERT INTO retired SELECT token FROM posting_{day}",
                     f"DROP TABLE posting_{day}")
    _commit(dialogue)


def _look(ask):
    [[entries, flaws]] = ask(_AUDIT)
    return [["entries", int(entries)], ["misplaced", int(flaws)]]


def audit(dialogue):
    _begin(dialogue)
    dialogue.steps += _look(dialogue.ask)
    dialogue.commit()


CLIENTS = 5 * [([post, post, post, move], 0.01)] + [([open_day], 0.2), ([retire_day], 0.2), ([audit], 0.3)]
STANDBY_CLIENTS = [([audit], 0.3)]


def read_final(connection):
    return {"audit": _look(lambda statement: connection.run([statement])[0]),
            "entries": {token: 1 for token, in connection.run(["SELECT token FROM posted"])[0]}}


def check(history, final):
    history = [dataclasses.replace(transaction, sqlstate=None)
               if (transaction.style, transaction.sqlstate) == (open_day.__name__, _DEFAULT_HAS_ROWS) else transaction
               for transaction in history]
    looks = [(transaction.steps, transaction.to_json) for transaction in history] + [(final["audit"], lambda: "at the end")]
    return accounts.check(history, final) + [Violation("misplaced posting", describe()) for steps, describe in looks
                                             if any(step[0] == "misplaced" and step[1] for step in steps)]
