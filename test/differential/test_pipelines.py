"""N9: requests that are in flight together get the replies that PostgreSQL gives, one by one and in order."""
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients.raw import SYNC, Raw, bind, execute, frame, parse, query, run

TABLES = """CREATE TABLE wallet (id int PRIMARY KEY, balance int CHECK (balance >= 0));
            CREATE TABLE payment (id int PRIMARY KEY, wallet int REFERENCES wallet DEFERRABLE INITIALLY DEFERRED);
            INSERT INTO wallet SELECT n, 100 FROM generate_series(0, 4) n"""
NAMED = {"post": "INSERT INTO payment VALUES ($1, $2)", "debit": "UPDATE wallet SET balance = balance - $1 WHERE id = $2",
         "begin": "BEGIN", "commit": "COMMIT", "balance": "SELECT balance FROM wallet WHERE id = $1"}


class Requests:
    """Each method gives one request, which one ReadyForQuery answers."""

    def __init__(self, seed):
        self.random = random.Random(seed)

    def any(self):
        kinds = [self.payment, self.steps, self.simple, self.copy_in, lambda: query("ROLLBACK"), lambda: query("EXECUTE p")]
        return self.random.choices(kinds, [8, 8, 8, 1, 3, 1])[0]()

    def payment(self):
        """It may break a key, the check, or at its commit the foreign key."""
        wallet = self.random.randrange(6)
        writes = self.call("post", self.random.randrange(300), wallet) + self.call("debit", self.random.randint(-40, 40), wallet)
        return (self.call("begin") + writes + self.call("commit") if self.random.random() < 0.7 else writes) + SYNC

    def steps(self):
        return b"".join(self.step() for _ in range(self.random.randrange(4))) + SYNC

    def simple(self):
        return query("; ".join(self.statement() for _ in range(self.random.choice([1, 1, 1, 2, 3]))))

    def copy_in(self):
        return query("COPY payment FROM STDIN") + frame(b"d", f"{self.random.randrange(300)}\t1\n".encode()) + frame(b"c")

    @staticmethod
    def call(name, *values):
        return bind(name, values) + execute()

    def step(self):
        name, number = self.random.choice(["a", "b"]), self.random.randrange(6)
        if self.random.random() < 0.5:
            return run(self.statement())
        return self.random.choice([
            self.call("balance", number), self.call(name), parse(f"SELECT {number}", name), frame(b"C", f"S{name}\0".encode()),
            frame(b"H"), parse("SELECT id FROM wallet ORDER BY id") + bind(portal=name) + execute(name, 2),
            frame(b"D", b"Sbalance\0")])

    def statement(self):
        number = self.random.randrange(6)
        return self.random.choice([
            "BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s",
            "SELECT 1 / (id - 1) FROM wallet WHERE id = 1", f"INSERT INTO payment VALUES ({self.random.randrange(300)}, {number})",
            f"UPDATE wallet SET balance = balance + 1 WHERE id = {number}", f"DELETE FROM payment WHERE wallet = {number}",
            "SELECT count(*) FROM payment", "SELECT sum(balance) FROM wallet", f"SET application_name = 'till {number}'",
            f"SET LOCAL lock_timeout = '{number + 1}s'", "SHOW lock_timeout", "SHOW application_name",
            f"PREPARE p AS SELECT {number}", "DEALLOCATE p", f"SELECT pg_try_advisory_lock({number % 2})",
            f"SELECT pg_advisory_unlock({number % 2})", "LISTEN news", f"NOTIFY news, '{number}'", "UNLISTEN news",
            f"SELECT repeat('x', {10 ** number}) FROM wallet", "COPY (SELECT balance FROM wallet ORDER BY id) TO STDOUT"])


def answers(dsn, requests, seed):
    """They are sent in pieces that end anywhere, without waiting for any reply."""
    def send():
        cuts, stream = random.Random(seed), b"".join(requests)
        while stream:
            size = cuts.choice([3, 50, 500, 5000])
            client.send(stream[:size])
            stream = stream[size:]

    with Raw(dsn) as client, ThreadPoolExecutor() as sender:
        client.send(query(TABLES) + b"".join(parse(text, name) for name, text in NAMED.items()) + SYNC)
        assert client.outcome() == client.outcome() == []
        sending = sender.submit(send)
        found = [client.answer() for _ in requests]
        sending.result()
        return found


def assert_same_answers(spillway_dsn, postgres_dsn, requests, seed):
    ours, theirs = answers(spillway_dsn, requests, seed), answers(postgres_dsn, requests, seed)
    for number, request in enumerate(requests):
        assert ours[number] == theirs[number], f"request {number}: {request!r}, after {requests[max(0, number - 3):number]}"
    assert sum("C(COMMIT)" in answer for answer in theirs) > 100 and sum("E(" in answer for answer in theirs) > 100


@pytest.mark.usefixtures("twins")
def test_generated_pipelines(spillway_dsn, postgres_dsn, seed):
    generator = Requests(seed)
    requests = [generator.any() for _ in range(1500)]
    requests += [query("ROLLBACK"), query("SELECT * FROM wallet ORDER BY id; SELECT * FROM payment ORDER BY id")]
    assert_same_answers(spillway_dsn, postgres_dsn, requests, seed)


BOOKS = """CREATE TABLE entry (id serial PRIMARY KEY, wallet int REFERENCES wallet, amount int);
           CREATE TABLE trail (entry int PRIMARY KEY, zone text);
           CREATE FUNCTION leave_trail() RETURNS trigger LANGUAGE plpgsql AS $$
             BEGIN INSERT INTO trail VALUES (NEW.id, current_setting('application_name')); RETURN NEW; END $$;
           CREATE TRIGGER leave_trail AFTER INSERT ON entry FOR EACH ROW EXECUTE FUNCTION leave_trail();
           CREATE FUNCTION book(payer int, price int) RETURNS bigint LANGUAGE plpgsql AS $$
             BEGIN UPDATE wallet SET balance = balance - price WHERE id = payer;
                   INSERT INTO entry (wallet, amount) VALUES (payer, price); RETURN lastval(); END $$"""
OF_BOOKS = {"book": "SELECT book($1, $2)", "enter": "INSERT INTO entry (wallet, amount) VALUES ($1, $2)",
            "last": "SELECT currval('entry_id_seq')", "name": "SELECT set_config('application_name', $1, $2)",
            "widen": "ALTER TABLE entry ADD COLUMN extra int", "narrow": "ALTER TABLE entry DROP COLUMN extra",
            "rollback": "ROLLBACK", "lock": "SELECT pg_try_advisory_lock($1::int)", "unlock": "SELECT pg_advisory_unlock($1::int)"}


@pytest.mark.usefixtures("twins")
def test_records_keep_what_belongs_to_their_session(cluster, spillway_dsn, postgres_dsn, seed):
    generator = Requests(seed)
    draw = generator.random

    def step():
        wallet, amount = draw.randrange(6), draw.randint(-40, 40)
        calls = [("book", wallet, amount), ("enter", wallet, amount), ("last",), ("balance", wallet), ("name", amount, wallet < 3),
                 (draw.choice(["lock", "unlock"]), wallet % 2), (draw.choice(["widen", "narrow"]),),
                 (draw.choice(["begin", "commit", "commit", "rollback"]),)]
        return generator.call(*draw.choices(calls, [4, 4, 4, 2, 1, 1, 0.3, 3])[0])

    def records_behind_another():
        metrics = cluster.metrics(cluster.primary()["name"])
        return metrics["spillway_records_total"] - metrics["spillway_record_batches_total"]

    requests = [query(BOOKS), b"".join(parse(text, name) for name, text in OF_BOOKS.items()) + SYNC]
    for _ in range(1000):
        requests.append(generator.payment() if draw.random() < 0.4 else b"".join(step() for _ in range(draw.randint(1, 3))) + SYNC)
    requests += [query("ROLLBACK"), query("SELECT * FROM entry JOIN trail ON entry = id ORDER BY id; SELECT * FROM wallet ORDER BY id")]
    before = records_behind_another()
    assert_same_answers(spillway_dsn, postgres_dsn, requests, seed)
    assert records_behind_another() - before > 100
