"""A ledger whose books show any transaction that is lost, torn, repeated or out of order."""
import random

import psycopg

SCHEMA = """
    CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL, moves int NOT NULL, filler text);
    CREATE TABLE entry (id bigserial PRIMARY KEY, account int NOT NULL REFERENCES account, amount bigint NOT NULL);
    CREATE TABLE audit (account int, amount bigint);
    CREATE INDEX ON entry (account);
    CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        UPDATE public.account SET balance = balance + NEW.amount, moves = moves + 1 WHERE id = NEW.account;
        INSERT INTO public.audit VALUES (NEW.account, NEW.amount);
        RETURN NULL;
    END$$;
    CREATE TRIGGER post AFTER INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post()"""
IS_BALANCED = """SELECT (SELECT sum(balance) FROM account) = 0
                    AND (SELECT sum(moves) FROM account) = (SELECT count(*) FROM entry)
                    AND (SELECT count(*) FROM audit) = (SELECT count(*) FROM entry)"""
SUMS = """SELECT (SELECT sum(id * balance + moves + length(filler)) FROM account), (SELECT count(*) FROM account),
                 (SELECT sum(id * amount) FROM entry), (SELECT sum(account * amount) FROM audit)"""
ACCOUNTS = 20_000


def open_accounts(filler_bytes=0):
    return f"INSERT INTO account SELECT n, 0, 0, repeat('x', {filler_bytes}) FROM generate_series(1, {ACCOUNTS}) n"


def transfer(session):
    low, high = sorted(random.sample(range(1, ACCOUNTS + 1), 2))
    amount = random.randint(1, 100)
    session.execute("INSERT INTO entry (account, amount) VALUES (%s, %s), (%s, %s)", (low, amount, high, -amount))


def keep_transferring(dsn, stopping):
    while not stopping.is_set():
        try:
            with psycopg.connect(dsn, autocommit=True) as session:
                while not stopping.wait(0.001):
                    transfer(session)
        except psycopg.OperationalError:
            stopping.wait(0.05)
