"""Payments by a function, whose trigger books each change of a balance into a partitioned table.

The purses are larger than the cache, and some payments linger before they commit, so many leaves are written blindly. Audits read one
snapshot by parallel scans, by an index and from the bookings, also on standbys. The steps are those of accounts.py, which judges them."""
import time

from . import accounts

PURSES = 30_000
_HOT_PURSES, _PARTITIONS = 12, 3
_LEVELS = ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
_BOOK = """CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO booking VALUES (NEW.id, NEW.token, NEW.balance - OLD.balance);
    RETURN NULL;
END $$"""
_PAY = """CREATE FUNCTION pay_purse(receipt bigint, payer int, payee int, amount int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE purse SET balance = balance - amount, token = receipt WHERE id = payer;
    IF receipt % 8 = 0 THEN
        BEGIN
            UPDATE purse SET balance = balance + 7, token = receipt WHERE id = payee;
            RAISE 'a mistake';
        EXCEPTION WHEN raise_exception THEN NULL;
        END;
    END IF;
    UPDATE purse SET balance = balance + amount, token = receipt WHERE id = payee;
END $$"""
_TOTALS = "SELECT count(*), coalesce(sum({0}), 0), coalesce(sum({0} * id * id), 0) FROM {1}"
_VIEWS = {"table": _TOTALS.format("balance", "purse WHERE filler <> ''"),
          "index": _TOTALS.format("balance", "purse WHERE balance > -1000000000"),
          "bookings": _TOTALS.format("amount", "booking")}


def create_tables(connection):
    size = PURSES // _PARTITIONS
    connection.run(["CREATE TABLE purse (id int PRIMARY KEY, balance bigint NOT NULL, token bigint, filler text NOT NULL)",
                    f"INSERT INTO purse SELECT id, 0, NULL, repeat('.', 300) FROM generate_series(0, {PURSES - 1}) AS id",
                    "CREATE INDEX ON purse (balance)",
                    "CREATE TABLE booking (id int, token bigint, amount bigint, PRIMARY KEY (id, token)) PARTITION BY RANGE (id)",
                    *(f"CREATE TABLE booking_{first} PARTITION OF booking FOR VALUES FROM ({first}) TO ({first + size})"
                      for first in range(0, PURSES, size)),
                    _BOOK, _PAY, "CREATE TRIGGER book AFTER UPDATE OF balance ON purse FOR EACH ROW EXECUTE FUNCTION book()"])


def pay(dialogue):
    random = dialogue.random
    among, count = random.choice(5 * [(_HOT_PURSES, 2)] + 15 * [(PURSES, 2)] + [(PURSES, 60)])
    ids = sorted(random.sample(range(among), count))
    dialogue.steps.append(["transfer", dialogue.token, count])
    dialogue.ask(f"BEGIN ISOLATION LEVEL {random.choice(_LEVELS)}",
                 *(f"SELECT pay_purse({dialogue.token}, {payer}, {payee}, {random.randint(-99, 99)})"
                   for payer, payee in zip(ids[::2], ids[1::2], strict=True)))
    time.sleep(random.choice(8 * [0] + [0.02, 0.3]) if among == PURSES else 0)
    if random.random() < 0.95:
        dialogue.commit()


def _look(ask, view):
    [[count, total, digest]] = ask(_VIEWS[view])
    return [["balances", view, digest], ["total", int(total)], ["entries" if view == "bookings" else "purses", int(count)]]


def audit(dialogue):
    dialogue.ask("BEGIN ISOLATION LEVEL REPEATABLE READ", "SET LOCAL min_parallel_table_scan_size = '64kB'")
    for view in dialogue.random.sample(list(_VIEWS), len(_VIEWS)):
        dialogue.steps += _look(dialogue.ask, view)
        time.sleep(dialogue.random.choice([0, 0, 0.2, 1]))
    dialogue.commit()


CLIENTS = 8 * [([pay], 0.01)] + [([audit], 0.3)]
STANDBY_CLIENTS = [([audit], 0.3)]


def read_final(connection):
    def ask(statement):
        return connection.run([statement])[0]

    return {"audit": [step for view in _VIEWS for step in _look(ask, view)],
            "entries": {token: int(count) for token, count in ask("SELECT token, count(*) FROM booking GROUP BY token")}}


def check(history, final):
    return accounts.check(history, final) + accounts.check_facts(history, final, "impossible snapshot", total=0, purses=PURSES)
