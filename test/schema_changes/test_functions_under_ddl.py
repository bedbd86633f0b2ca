"""Clients post transfers through a function while its tables and its body change, and while the primary dies."""
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from random import Random

import psycopg

from harness import eventually

TRANSFER = """
    CREATE OR REPLACE FUNCTION transfer(number bigint, payer int, payee int) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE
        side account;
        leg record;
    BEGIN
        FOR leg IN SELECT * FROM (VALUES (payer, -{0}), (payee, {0})) v (id, amount) ORDER BY id LOOP
            UPDATE account SET balance = balance + leg.amount WHERE id = leg.id RETURNING * INTO side;
            BEGIN
                INSERT INTO entry VALUES (number, side.id, leg.amount), (number, side.id, 0);
            EXCEPTION WHEN unique_violation THEN
                INSERT INTO entry VALUES (number, side.id, leg.amount);
            END;
        END LOOP;
        RETURN number;
    END$$"""

SCHEMA = f"""
    CREATE TABLE account (id int PRIMARY KEY, balance bigint DEFAULT 0, version bigint DEFAULT 0);
    CREATE TABLE entry (transfer bigint, account int REFERENCES account, amount int, PRIMARY KEY (transfer, account));
    CREATE TABLE audit (transfer bigint, total bigint);
    INSERT INTO account SELECT generate_series(0, 19);
    CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := OLD.version + 1; RETURN NEW; END';
    CREATE TRIGGER bump BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION bump();
    CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO audit SELECT NEW.transfer, sum(amount) FROM entry WHERE transfer = NEW.transfer; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER add_up AFTER INSERT ON entry INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_up();
    {TRANSFER.format(1)}"""

CHANGES = [
    TRANSFER,
    "CREATE INDEX IF NOT EXISTS by_balance ON account (balance)",
    "DROP INDEX IF EXISTS by_balance",
    "CREATE INDEX IF NOT EXISTS by_transfer ON audit (transfer)",
    "DROP INDEX IF EXISTS by_transfer",
    "ALTER TABLE account ADD IF NOT EXISTS note text DEFAULT '{0}'",
    "ALTER TABLE account DROP IF EXISTS note",
    "ALTER TABLE entry ADD IF NOT EXISTS note text DEFAULT '{0}'",
    "ALTER TABLE entry DROP IF EXISTS note",
    "DROP TRIGGER bump ON account; CREATE TRIGGER bump BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION bump()",
]


def post_until(stop, cluster, random, numbers, acknowledged):
    while not stop.is_set():
        try:
            with cluster.connect(prepare_threshold=0) as db:
                while not stop.is_set():
                    call = db.execute("SELECT transfer(%s, %s, %s)", [next(numbers), *random.sample(range(20), 2)])
                    acknowledged.append(call.fetchone()[0])
        except psycopg.OperationalError as error:
            if (error.sqlstate or "08")[:2] not in ("08", "40", "57"):
                raise


def test_every_committed_change_has_passed_its_triggers(start_cluster):
    cluster, random = start_cluster(), Random(1)
    cluster.sql(SCHEMA)
    stop, numbers, acknowledged = threading.Event(), count(), []
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as ending:
        ending.callback(stop.set)
        clients = [pool.submit(post_until, stop, cluster, Random(seed), numbers, acknowledged) for seed in range(4)]
        for step in range(60):
            if step == 40:
                cluster.kill(cluster.primary()["name"])
            else:
                with contextlib.suppress(psycopg.errors.DeadlockDetected):
                    cluster.sql(random.choice(CHANGES).format(step + 2))
            wanted = len(acknowledged) + 10
            eventually(lambda wanted=wanted: len(acknowledged) >= wanted or any(client.done() for client in clients))
    for client in clients:
        client.result()

    audited = dict(cluster.sql("SELECT transfer, count(*) FILTER (WHERE total = 0) FROM audit GROUP BY 1"))
    assert audited == dict(cluster.sql("SELECT transfer, count(*) FROM entry GROUP BY 1"))
    assert set(audited.values()) == {2} and set(acknowledged) <= set(audited)
    assert (cluster.sql("SELECT id, balance, version FROM account WHERE version > 0 OR balance <> 0 ORDER BY 1") ==
            cluster.sql("SELECT account, sum(amount), count(*) FROM entry GROUP BY 1 ORDER BY 1"))
    cluster.run("verify-rows")
