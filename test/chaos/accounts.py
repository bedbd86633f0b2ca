"""Money that moves between accounts, for what the lists leave out: the weaker isolation levels, secondary and unique
indexes, rows of several pages, savepoints, sequences, and writes with joins.

Each transfer posts entries that sum to nothing, and changes the balances to match. An audit reads all balances in one
snapshot, by every way that there is, and slowly, so that the snapshot grows old. All ways must agree."""
import bisect
import collections
import hashlib
import time

from harness import noise

from .checker import DOCUMENTED_ERRORS, Violation
from .history import ACKNOWLEDGED, REFUSED

ACCOUNTS = 1000
_SEATS, _HOT_ACCOUNTS = 2 * ACCOUNTS, 12


def _note(id, balance):
    """It follows from the balance, so a row that is pieced together from two versions shows."""
    short, long = f"repeat(({balance})::text || ',', 200)", f"replace({noise(18_000)}, 'a', ({balance})::text)"
    if id == "id":
        return f"CASE WHEN id % 16 = 0 THEN {long} ELSE {short} END"
    return short if int(id) % 16 else long


_VIEWS = {
    "table": f"SELECT id, balance, seat FROM account WHERE note = {_note('id', 'balance')}",
    "index": "SELECT id, balance, seat FROM account WHERE balance > -1000000000 ORDER BY balance DESC",
    "unique index": "SELECT id, balance, seat FROM account WHERE seat >= 0",
    "lookups": f"SELECT id, balance, seat FROM generate_series(0, {_SEATS}) AS wanted, "
               "LATERAL (SELECT id, balance, seat FROM account WHERE seat = wanted LIMIT 2) AS found",  # A join would scan the table.
}


def create_tables(connection):
    connection.run(["CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL, seat int NOT NULL UNIQUE, note text NOT NULL)",
                    "CREATE INDEX ON account (balance)",
                    f"INSERT INTO account SELECT id, 0, id, {_note('id', 0)} FROM generate_series(0, {ACCOUNTS - 1}) AS id",
                    "CREATE TABLE entry (number bigserial PRIMARY KEY, token bigint NOT NULL, payee int NOT NULL, amount bigint NOT NULL)",
                    "CREATE INDEX ON entry (token)"])


def _begin_transfer(dialogue, *levels):
    """Returns the amount for each account."""
    random = dialogue.random
    among, count = random.choice(10 * [(_HOT_ACCOUNTS, 2), (ACCOUNTS, 2)] + [(ACCOUNTS, 80)])
    amounts = [random.randint(-99, 99) for _ in range(count - 1)]
    legs = dict(zip(sorted(random.sample(range(among), count)), [*amounts, -sum(amounts)]))
    dialogue.steps.append(["transfer", dialogue.token, count])
    dialogue.ask(f"BEGIN ISOLATION LEVEL {random.choice(levels)}")
    if random.random() < 0.1:
        dialogue.ask("SAVEPOINT mistake", f"UPDATE account SET balance = balance + 7 WHERE id = {min(legs)}", "ROLLBACK TO mistake")
    return legs


def _post(dialogue, legs):
    return "INSERT INTO entry (token, payee, amount) VALUES " + ",".join(f"({dialogue.token}, {id}, {legs[id]})" for id in legs)


def _end_transfer(dialogue, statement):
    dialogue.steps.append(["numbers", [int(number) for number, in dialogue.ask(statement)]])
    if dialogue.random.random() < 0.97:
        dialogue.commit()


def _among(legs):
    return f"id IN ({','.join(map(str, legs))})"


def _overwrite(dialogue, legs, rows):
    """With balances that the client has worked out, so that an update which the server lets slip in between is lost."""
    values = ",".join(f"({id}, {int(balance) + legs[int(id)]})" for id, balance in rows)
    dialogue.ask(f"UPDATE account SET balance = total, note = {_note('id', 'total')} FROM (VALUES {values}) AS sums (payee, total) WHERE id = payee")
    _end_transfer(dialogue, _post(dialogue, legs) + " RETURNING number")


def read_then_write(dialogue):
    legs = _begin_transfer(dialogue, "REPEATABLE READ", "SERIALIZABLE")
    rows = dialogue.ask(f"SELECT id, balance FROM account WHERE {_among(legs)}")
    time.sleep(dialogue.random.choice([0, 0, 0, 0.01, 0.2]))
    _overwrite(dialogue, legs, rows)


def lock_then_write(dialogue):
    legs = _begin_transfer(dialogue, "READ COMMITTED", "REPEATABLE READ")
    _overwrite(dialogue, legs, dialogue.ask(f"SELECT id, balance FROM account WHERE {_among(legs)} FOR UPDATE"))


def write_in_one_statement(dialogue):
    legs = _begin_transfer(dialogue, "READ COMMITTED", "REPEATABLE READ")
    _end_transfer(dialogue, f"WITH posted AS ({_post(dialogue, legs)} RETURNING number, payee, amount) "
                            f"UPDATE account SET balance = balance + amount, note = {_note('id', 'balance + amount')} "
                            "FROM posted WHERE id = payee RETURNING number")


def write_row_by_row(dialogue):
    legs = _begin_transfer(dialogue, "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
    dialogue.ask(*(f"UPDATE account SET balance = balance + {amount}, note = {_note('id', f'balance + {amount}')} WHERE id = {id}"
                   for id, amount in legs.items()))
    _end_transfer(dialogue, _post(dialogue, legs) + " RETURNING number")


def delete_then_insert(dialogue):
    legs = _begin_transfer(dialogue, "READ COMMITTED", "REPEATABLE READ")
    rows = [(id, int(balance) + legs[int(id)], seat)
            for id, balance, seat in dialogue.ask(f"DELETE FROM account WHERE {_among(legs)} RETURNING id, balance, seat")]
    dialogue.ask("INSERT INTO account VALUES " + ",".join(f"({id}, {total}, {seat}, {_note(id, total)})" for id, total, seat in rows))
    _end_transfer(dialogue, _post(dialogue, legs) + " RETURNING number")


def change_seats(dialogue):
    """Half of the time to one of a few seats, which the others want too."""
    random = dialogue.random
    seat = random.choice([random.randrange(_SEATS), _SEATS - random.randrange(4)])
    dialogue.ask(f"BEGIN ISOLATION LEVEL {random.choice(['READ COMMITTED', 'REPEATABLE READ'])}",
                 f"UPDATE account SET seat = {seat} WHERE id = {random.randrange(_HOT_ACCOUNTS)}")
    time.sleep(random.choice([0, 0.05]))
    dialogue.commit()


def _digest(pairs):
    return hashlib.sha256(repr(sorted(pairs)).encode()).hexdigest()[:12]


def _look(ask, view):
    """The steps that tell what one way of reading has shown."""
    if view == "entries":
        rows = ask("SELECT payee, sum(amount), count(*) FROM entry GROUP BY payee")
        return [["balances", view, _digest((id, total) for id, total, _ in rows if total != "0")],
                ["entries", sum(int(count) for _, _, count in rows)]]
    rows = ask(_VIEWS[view])
    return [["balances", view, _digest((id, balance) for id, balance, _ in rows if balance != "0")],
            ["seats", view, _digest((id, seat) for id, _, seat in rows)],
            ["counts", view, len(rows), len({seat for _, _, seat in rows}), sum(int(balance) for _, balance, _ in rows)]]


def audit(dialogue):
    dialogue.ask(f"BEGIN ISOLATION LEVEL {dialogue.random.choice(['REPEATABLE READ', 'SERIALIZABLE'])}")
    for view in dialogue.random.sample([*_VIEWS, "entries"], len(_VIEWS) + 1):
        dialogue.steps += _look(dialogue.ask, view)
        time.sleep(dialogue.random.choice([0, 0, 0.2, 2]))
    dialogue.commit()


def glance(dialogue):
    """Under READ COMMITTED, each statement has a snapshot."""
    dialogue.ask("BEGIN")
    dialogue.steps += _look(dialogue.ask, dialogue.random.choice(list(_VIEWS)))
    dialogue.commit()


_WRITES = [read_then_write, lock_then_write, write_in_one_statement, write_row_by_row, delete_then_insert, change_seats]
CLIENTS = 8 * [(_WRITES, 0.04)] + 2 * [([audit], 0.5)] + [([glance], 0.3)]


def read_final(connection):
    def ask(statement):
        return connection.run([statement])[0]

    return {"audit": [step for view in [*_VIEWS, "entries"] for step in _look(ask, view)],
            "entries": {token: int(count) for token, count in ask("SELECT token, count(*) FROM entry WHERE token > 0 GROUP BY token")}}


def check(history, final):
    transfers = [(transaction, *step[1:]) for transaction in history for step in transaction.steps if step[0] == "transfer"]
    violations = [*_check_fates(transfers, final["entries"]), *_check_freshness(history, transfers), *_check_numbers(history),
                  *_check_snapshot(final["audit"], f"at the end: {final['audit']}")]
    for transaction in history:
        violations += _check_snapshot(transaction.steps, transaction.to_json())
        allowed = DOCUMENTED_ERRORS + ("23505",) * (transaction.style == change_seats.__name__)
        if transaction.sqlstate and not transaction.sqlstate.startswith(allowed):
            violations.append(Violation("undocumented error", transaction.to_json()))
    return violations


def check_facts(history, final, breach, **facts):
    """For the workloads that share these steps: each step that is named in `facts` must have that value."""
    looks = [(transaction.steps, transaction.to_json) for transaction in history] + [(final["audit"], lambda: "at the end")]
    return [Violation(breach, describe()) for steps, describe in looks if any(step[0] in facts and step[1] != facts[step[0]] for step in steps)]


def _check_fates(transfers, entries):
    if strangers := set(map(int, entries)) - {token for _, token, _ in transfers}:
        yield Violation("never written", f"entries of {strangers}")
    for transaction, token, count in transfers:
        found = entries.get(str(token), 0)
        if found not in (0, count):
            yield Violation("half applied" if found < count else "applied twice", f"{found} entries: {transaction.to_json()}")
        elif transaction.outcome == ACKNOWLEDGED and not found:
            yield Violation("acknowledged but lost", transaction.to_json())
        elif transaction.outcome == REFUSED and found:
            yield Violation("refused but visible", transaction.to_json())


def _check_freshness(history, transfers):
    ends = sorted(transaction.end for transaction, _, count in transfers if transaction.outcome == ACKNOWLEDGED for _ in range(count))
    for transaction in history:
        due = bisect.bisect_left(ends, transaction.start)
        if any(step[0] == "entries" and step[1] < due for step in transaction.steps):
            yield Violation("stale read", f"{due} entries were acknowledged before {transaction.to_json()}")


def _check_numbers(history):
    """Also those of transactions that did not commit: a client has seen them (R5)."""
    drawn = collections.Counter(number for transaction in history for step in transaction.steps if step[0] == "numbers" for number in step[1])
    if repeated := [number for number, count in drawn.items() if count > 1]:
        yield Violation("number drawn twice", str(repeated))


def _check_snapshot(steps, evidence):
    if any(len({step[2] for step in steps if step[0] == subject}) > 1 for subject in ("balances", "seats")):
        yield Violation("views disagree", evidence)
    if any(step[0] == "counts" and step[2:] != [ACCOUNTS, ACCOUNTS, 0] for step in steps):
        yield Violation("impossible snapshot", evidence)
