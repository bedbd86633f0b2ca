"""Batches that pay scattered rows of a published table which is larger than the cache, beside short payments on the same rows.

So rows come past the cache, updates are patches, payslips arrive in no order by INSERT and COPY, and their index entries are written
blindly. Audits let their snapshot grow old while a few rows stay hot. The feed must show each commit's rows as its client saw them.
The steps are those of accounts.py, which judges fates and freshness."""
import hashlib
import time

from . import accounts, feed
from .connection import Refused

STAFF = 200_000
_HOT_STAFF, _OLD_PAYSLIP_SPACING = 40, 3
_LEVELS = 4 * ("READ COMMITTED",) + ("REPEATABLE READ", "SERIALIZABLE")
SLOT, _DUPLICATE, _LAST_TOKEN = "payroll", "23505", -1
_COLUMNS = "id, pay, payments, token, filler"
_RAISE = "pay = staff.pay + {}, payments = staff.payments + 1, token = {}"
_TOTALS = "SELECT coalesce(sum({0}), 0), coalesce(sum({1}), 0), coalesce(sum(({1} + 1000 * {0}) * id * id), 0) FROM {2}"
_VIEWS = {"staff": _TOTALS.format("payments", "pay", "staff"),
          "payslips": _TOTALS.format("1", "amount", "payslip WHERE token > 0"),
          "index": _TOTALS.format("1", "amount", "payslip WHERE amount > -1000000000 AND token > 0"),
          "random index": _TOTALS.format("1", "amount", f"payslip WHERE reference > '{32 * '0'}' AND token > 0")}


def create_tables(connection):
    """Only columns that are NOT NULL are patched. The filler is short enough for the feed to send it although it has not changed."""
    connection.run(["CREATE TABLE staff (id int PRIMARY KEY, pay bigint NOT NULL, payments bigint NOT NULL, token bigint NOT NULL, "
                    "filler text)",
                    f"INSERT INTO staff SELECT id, 0, 0, 0, repeat(md5(id::text), 3) FROM generate_series(0, {STAFF - 1}) AS id",
                    "CREATE TABLE payslip (id int, token bigint, amount bigint, reference uuid UNIQUE DEFAULT gen_random_uuid(), "
                    "PRIMARY KEY (id, token))",
                    "CREATE INDEX ON payslip (amount)",
                    f"INSERT INTO payslip SELECT id, 0, 0 FROM generate_series(0, {STAFF - 1}, {_OLD_PAYSLIP_SPACING}) AS id",
                    f"CREATE PUBLICATION {SLOT} FOR TABLE staff"])
    feed.create_slot(connection, SLOT)


def _values(payslips):
    return "VALUES " + ",".join(map(str, payslips))


def _pay_by_join(dialogue, payslips):
    return dialogue.ask(f"UPDATE staff SET {_RAISE.format('amount', 'payer')} FROM ({_values(payslips)}) AS due (payee, payer, amount) "
                        f"WHERE id = payee RETURNING {_COLUMNS}")


def _pay_by_upsert(dialogue, payslips):
    return dialogue.ask(f"INSERT INTO staff (id, token, pay, payments) {_values((*payslip, 1) for payslip in payslips)} "
                        f"ON CONFLICT (id) DO UPDATE SET {_RAISE.format('excluded.pay', 'excluded.token')} RETURNING {_COLUMNS}")


def _pay_by_pipeline(dialogue, payslips):
    update = f"UPDATE staff SET {_RAISE.format('$3', '$2')} WHERE id = $1 RETURNING {_COLUMNS}"
    return [row for rows in dialogue.connection.run_many(update, sorted(payslips)) for row in rows]


def _file_by_insert(dialogue, payslips):
    dialogue.ask(f"INSERT INTO payslip {_values(payslips)}")


def _file_by_copy(dialogue, payslips):
    dialogue.connection.copy("COPY payslip (id, token, amount) FROM STDIN", "".join("\t".join(map(str, row)) + "\n" for row in payslips))


def _file_by_pipeline(dialogue, payslips):
    dialogue.connection.run_many("INSERT INTO payslip VALUES ($1, $2, $3)", payslips)


def _file(dialogue, payslips):
    dialogue.random.choice([_file_by_insert, _file_by_copy, _file_by_pipeline])(dialogue, dialogue.random.sample(payslips, len(payslips)))


def _pay(dialogue, payslips):
    return dialogue.random.choice([_pay_by_join, _pay_by_upsert, _pay_by_pipeline])(dialogue, payslips)


def _trip_over_a_duplicate(dialogue, payslips):
    dialogue.ask("SAVEPOINT mistake")
    _pay(dialogue, payslips)
    try:
        _file(dialogue, [*payslips, (dialogue.random.randrange(0, STAFF, _OLD_PAYSLIP_SPACING), 0, 0)])
        dialogue.steps.append(["duplicates", 1])
    except Refused as refusal:
        if refusal.sqlstate != _DUPLICATE:
            raise
    dialogue.ask("ROLLBACK TO mistake")


def _digest(rows):
    return hashlib.sha256(repr(sorted(rows)).encode()).hexdigest()[:12]


def _run_payroll(dialogue, among, count):
    random = dialogue.random
    amounts = [random.randint(-99_999, 99_999) for _ in range(count - 1)]
    ids = random.sample(range(among), count)
    payslips = [(id, dialogue.token, amount) for id, amount in zip(ids, [*amounts, -sum(amounts)], strict=True)]
    dialogue.steps.append(["transfer", dialogue.token, count])
    dialogue.ask(f"BEGIN ISOLATION LEVEL {random.choice(_LEVELS)}")
    if random.random() < 0.1:
        _trip_over_a_duplicate(dialogue, payslips)
    dialogue.steps.append(["paid", dialogue.token, _digest(_pay(dialogue, payslips))])
    _file(dialogue, payslips)
    if random.random() < 0.95:
        dialogue.commit()


def pay_many(dialogue):
    _run_payroll(dialogue, STAFF, dialogue.random.choice([20, 20, 100, 100, 600]))


def pay_two(dialogue):
    _run_payroll(dialogue, dialogue.random.choice([_HOT_STAFF, STAFF]), 2)


def _look(ask, view):
    [[count, total, digest]] = ask(_VIEWS[view])
    return [["balances", view, digest], ["total", int(total)], ["entries", int(count)]]


def audit(dialogue):
    dialogue.ask("BEGIN ISOLATION LEVEL REPEATABLE READ")
    for view in dialogue.random.sample(list(_VIEWS), len(_VIEWS)):
        dialogue.steps += _look(dialogue.ask, view)
        time.sleep(dialogue.random.choice([0, 0, 0.5, 3]))
    dialogue.commit()


def _updates(position, messages):
    rows = [feed.rows_in(message)["N"] for message in messages if message[:1] == b"U"]
    return [["fed", position, int(rows[0][3]), _digest(rows)]]


def follow(dialogue):
    feed.consume(dialogue, SLOT, SLOT, _updates)


CLIENTS = 3 * [([pay_many], 0.3)] + 4 * [([pay_two], 0.01)] + 2 * [([audit], 0.5)] + [([follow], 0.02)]
STANDBY_CLIENTS = [([audit], 0.5)]


def drain(connection):
    connection.run([f"UPDATE staff SET token = {_LAST_TOKEN}, filler = '' WHERE id = 0"])  # Not a patch, since those are on trial.
    return feed.read_until(connection.dsn, SLOT, SLOT, _updates, _LAST_TOKEN)


def read_final(connection):
    def ask(statement):
        return connection.run([statement])[0]

    return {"fed": drain(connection),
            "audit": [step for view in _VIEWS for step in _look(ask, view)],
            "entries": {token: int(count) for token, count in ask("SELECT token, count(*) FROM payslip WHERE token > 0 GROUP BY token")}}


def _check_feed(history, final):
    fed = [(token, digest) for _, token, digest in feed.fed_in(history, final["fed"]) if token != _LAST_TOKEN]
    paid = {tuple(step[1:]) for each in history for step in each.steps if step[0] == "paid" and str(step[1]) in final["entries"]}
    return feed.violations_of({"fed but not committed": set(fed) - paid, "committed but not fed": paid - set(fed),
                               "fed twice": len(fed) - len(set(fed))})


def check(history, final):
    return (accounts.check(history, final) + accounts.check_facts(history, final, "impossible snapshot", total=0) +
            accounts.check_facts(history, final, "duplicate accepted", duplicates=0) + _check_feed(history, final))
