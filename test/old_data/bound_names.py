"""What the fixtures hold from 0.5.0 on: names that are stored as ids, a publication of some columns, and a message in the feed."""
import contextlib
import itertools

from chaos.feed import Consumer, rows_in
from harness import Cluster

STATEMENTS = """
    GRANT pg_read_all_data TO clerk, till
    CREATE SCHEMA bound
    SET search_path = bound
    CREATE TYPE state AS ENUM ('open', 'closed')
    CREATE SEQUENCE numbers START 70
    CREATE VIEW names_a_type AS SELECT 'state'::regtype::oid AS id
    CREATE TABLE card (id int PRIMARY KEY DEFAULT nextval('numbers'), secret text, state state DEFAULT 'open')
    ALTER TYPE state RENAME TO standing
    ALTER SEQUENCE numbers RENAME TO card_numbers
    CREATE PUBLICATION cards FOR TABLE card (id, state)
    SELECT pg_create_logical_replication_slot('teller', 'pgoutput')
    INSERT INTO card (secret) VALUES ('1234')
    SELECT pg_logical_emit_message(true, 'greeting', 'good morning')
"""


def write_bound_names(cluster: Cluster) -> None:
    with cluster.connect() as connection:
        for statement in STATEMENTS.strip().splitlines():
            connection.execute(statement)


def check_bound_names(cluster: Cluster) -> None:
    with cluster.connect() as owner, owner.transaction(force_rollback=True):
        assert owner.execute("SELECT id::regtype::text FROM bound.names_a_type").fetchall() == [("bound.standing",)]
        assert owner.execute("SELECT id, secret, state::text FROM bound.card").fetchall() == [(70, "1234", "open")]
        assert owner.execute("INSERT INTO bound.card DEFAULT VALUES RETURNING id > 70").fetchall() == [(True,)]


def check_feed_of_columns(cluster: Cluster) -> None:
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start("teller", "cards", options=", messages 'true'")
        (_, insertion), (_, [message]) = itertools.islice(consumer.transactions(seconds=60), 2)
    assert rows_in(insertion[-1])["N"] == ["70", "open"]
    assert b"greeting\0" in message and message.endswith(b"good morning")
