"""What the fixtures hold from 0.3.0 on: the kinds of object that it added, and a change feed that has not been read."""
import contextlib
import itertools

import psycopg
import pytest

from chaos.feed import Consumer, rows_in
from harness import Cluster, eventually

from .history import BULK_ROWS

# Unlike the filler of history.py, it is not compressed, so it takes several extents.
FILLER = "(SELECT string_agg(md5(n::text), '' ORDER BY n) FROM generate_series(1, 94) n)"

STATEMENTS = f"""
    CREATE DATABASE reports ALIAS_OF spillway
    CREATE ROLE treasurer LOGIN PASSWORD 'strongbox'
    CREATE ROLE auditor LOGIN PASSWORD 'green-ink'
    CREATE SCHEMA books AUTHORIZATION treasurer
    SET ROLE treasurer
    SET search_path = books
    CREATE TYPE side AS ENUM ('debit', 'credit')
    CREATE DOMAIN amount AS numeric(12, 2) CHECK (VALUE > 0)
    CREATE TABLE purse (id int PRIMARY KEY, owner text, total numeric NOT NULL DEFAULT 0, tags jsonb)
    CREATE UNIQUE INDEX by_owner ON purse (lower(owner))
    CREATE TABLE posting (day int PRIMARY KEY, purse int REFERENCES purse ON DELETE CASCADE, side side, amount amount) \
        PARTITION BY RANGE (day)
    CREATE TABLE early PARTITION OF posting FOR VALUES FROM (0) TO (10)
    CREATE TABLE late PARTITION OF posting FOR VALUES FROM (10) TO (20)
    CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE books.purse SET total = total + NEW.amount; RETURN NEW; END'
    CREATE TRIGGER add_up AFTER INSERT ON posting FOR EACH ROW EXECUTE FUNCTION add_up()
    CREATE FUNCTION twice(n numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT 2 * n'
    INSERT INTO purse VALUES (1, 'Ann', 0, '{{"vip": true}}')
    INSERT INTO posting VALUES (1, 1, 'debit', 3), (11, 1, 'credit', 4)
    CREATE VIEW sides AS SELECT side, twice(sum(amount)) AS doubled FROM posting GROUP BY side
    CREATE MATERIALIZED VIEW closing AS SELECT sum(doubled) AS doubled FROM sides
    CREATE DOMAIN price AS numeric(12, 2)
    CREATE FUNCTION cents(v price) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT v * 100'
    CREATE TABLE fee AS SELECT id, id + 0.239 AS rate FROM generate_series(1, 2000) id
    CREATE UNIQUE INDEX by_cents ON fee (cents(rate))
    CREATE TABLE outbox (id int PRIMARY KEY, body text)
    CREATE TABLE ballast AS SELECT id, {FILLER} AS filler FROM generate_series(1, {BULK_ROWS}) id
    GRANT USAGE ON SCHEMA books TO auditor
    GRANT SELECT ON sides TO auditor
    RESET ROLE
    CREATE PUBLICATION mail FOR TABLE outbox
    SELECT pg_create_logical_replication_slot('postman', 'pgoutput')
    INSERT INTO outbox VALUES (0, 'letter 0.')
    INSERT INTO outbox SELECT n, 'letter ' || n || '.' FROM generate_series(1, 5000) n
"""
LETTERS = 5001


def write_objects(cluster: Cluster) -> None:
    with cluster.connect() as connection:
        for statement in STATEMENTS.strip().splitlines():
            connection.execute(statement)


def check_objects(cluster: Cluster) -> None:
    with cluster.connect(user="auditor", password="green-ink") as auditor:
        assert auditor.execute("SELECT * FROM books.sides ORDER BY side").fetchall() == [("debit", 6), ("credit", 8)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            auditor.execute("SELECT * FROM books.purse")

    with cluster.connect(user="treasurer", password="strongbox", options="-c search_path=books") as treasurer:
        assert treasurer.execute(f"SELECT count(DISTINCT id) FROM ballast WHERE filler = {FILLER}").fetchall() == [(BULK_ROWS,)]
        # 0.3.0 did not round the argument, so the keys that it stored are not those of today.
        assert treasurer.execute("SELECT id FROM fee WHERE cents(rate) = 724").fetchall() == [(7,)]
        eventually(lambda: cluster.status()["health"] == "healthy")
        for statement, refusal in (("INSERT INTO fee VALUES (0, 7.239)", psycopg.errors.UniqueViolation),
                                   ("INSERT INTO purse VALUES (2, 'ANN')", psycopg.errors.UniqueViolation),
                                   ("INSERT INTO posting VALUES (2, 2, 'debit', 1)", psycopg.errors.ForeignKeyViolation),
                                   ("INSERT INTO posting VALUES (2, 1, 'debit', 0)", psycopg.errors.CheckViolation)):
            with pytest.raises(refusal):
                treasurer.execute(statement)
        with treasurer.transaction(force_rollback=True):
            treasurer.execute("INSERT INTO posting VALUES (12, 1, 'credit', 5)")
            assert treasurer.execute("SELECT total, tags, doubled FROM purse, closing").fetchall() == [(12, {"vip": True}, 14)]
            treasurer.execute("REFRESH MATERIALIZED VIEW closing; DELETE FROM purse")
            assert treasurer.execute("SELECT doubled, (SELECT count(*) FROM late) FROM closing").fetchall() == [(24, 0)]


def check_feed(cluster: Cluster) -> None:
    """The slot gives what the earlier version has stored, and then what this one adds."""
    cluster.sql("INSERT INTO books.outbox SELECT n, 'letter ' || n || '.' FROM generate_series(%s::int, %s) n", (LETTERS, 2 * LETTERS - 1))
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start("postman", "mail")
        transactions = itertools.islice(consumer.transactions(seconds=60), 3)
        rows = [rows_in(message)["N"] for _, messages in transactions for message in messages if message[:1] == b"I"]
    assert rows == [[str(number), f"letter {number}."] for number in range(2 * LETTERS)]
