"""Rows with two long columns, which change one at a time, and a short one, which changes without them.

Each long column has its checksum beside it, so a lost, old or misplaced chunk shows. Each change adds one to `edits` and notes its
token in `edited`. The steps are those of accounts.py, which judges fates and freshness."""
import hashlib
import time

from . import accounts

DOSSIERS = 200
_LEVELS = ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")


def _text(random):
    size = random.choice([0, 100, 600, 1200, 5000, 25_000, 80_000])
    return random.randbytes(size).hex() if random.random() < 0.5 else random.randbytes(10).hex() * (size // 10)


def create_tables(connection):
    connection.run(["CREATE TABLE dossier (id int PRIMARY KEY, edits int NOT NULL, front_sum text, front text, back_sum text, back text)",
                    f"INSERT INTO dossier SELECT id, 0, md5(''), '', md5(''), '' FROM generate_series(0, {DOSSIERS - 1}) AS id",
                    "CREATE TABLE edited (token bigint PRIMARY KEY)"])


def _change(random, id):
    sides = {side: _text(random) for side in ("front", "back") if random.random() < 0.3}
    texts = "".join(f", {side} = '{text}', {side}_sum = '{hashlib.md5(text.encode()).hexdigest()}'" for side, text in sides.items())
    return f"UPDATE dossier SET edits = edits + 1{texts} WHERE id = {id}"


def edit(dialogue):
    random = dialogue.random
    id = random.randrange(random.choice([4, DOSSIERS]))
    dialogue.steps.append(["transfer", dialogue.token, 1])
    parts = [[_change(random, id)], [f"INSERT INTO edited VALUES ({dialogue.token})"]]
    if random.random() < 0.2:
        parts.append(["SAVEPOINT mistake", _change(random, id), "ROLLBACK TO mistake"])
    dialogue.ask(f"BEGIN ISOLATION LEVEL {random.choice(_LEVELS)}")
    for statements in random.sample(parts, len(parts)):
        dialogue.ask(*statements)
    time.sleep(random.choice([0, 0, 0, 0.02, 0.2]))
    if random.random() < 0.95:
        dialogue.commit()


def _look(ask, pause_s=0):
    [[noted]] = ask("SELECT count(*) FROM edited")
    time.sleep(pause_s)
    [[whole, edits]] = ask("SELECT count(*), sum(edits) FROM dossier WHERE md5(front) = front_sum AND md5(back) = back_sum")
    return [["entries", int(noted)], ["balances", "edited", noted], ["balances", "table", edits], ["whole", int(whole)]]


def audit(dialogue):
    dialogue.ask("BEGIN ISOLATION LEVEL REPEATABLE READ", f"SET LOCAL min_parallel_table_scan_size = '64{dialogue.random.choice('kM')}B'")
    dialogue.steps += _look(dialogue.ask, dialogue.random.choice([0, 0.2, 2]))
    dialogue.commit()


CLIENTS = 5 * [([edit], 0.02)] + [([audit], 0.3)]
STANDBY_CLIENTS = [([audit], 0.3)]


def read_final(connection):
    return {"audit": _look(lambda statement: connection.run([statement])[0]),
            "entries": {token: 1 for token, in connection.run(["SELECT token FROM edited"])[0]}}


def check(history, final):
    return accounts.check(history, final) + accounts.check_facts(history, final, "torn row", whole=DOSSIERS)
