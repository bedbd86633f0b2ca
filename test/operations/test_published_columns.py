"""Lists of columns in publications, compared with PostgreSQL's."""
import contextlib
import json

import psycopg
import pytest

from chaos.connection import Refused
from chaos.feed import Consumer, rows_in
from harness import eventually
from operations.test_changing_publications import MAKE_SLOT
from postgres import Postgres

TABLES = """
CREATE TYPE mood AS ENUM ('calm');
CREATE TABLE t (gone int, id int PRIMARY KEY, secret text, mood mood, amount int, twice int GENERATED ALWAYS AS (amount * 2) STORED);
ALTER TABLE t DROP gone;
CREATE TABLE whole (id int PRIMARY KEY, a int, b int) PARTITION BY RANGE (id);
CREATE TABLE part PARTITION OF whole DEFAULT;
CREATE TABLE last_word (id int);
"""
CATALOGS = """SELECT pubname, tablename, attnames::text, (SELECT prattrs::text FROM pg_publication_rel
    WHERE prrelid = tablename::regclass AND prpubid = (SELECT oid FROM pg_publication WHERE pubname = shown.pubname))
    FROM pg_publication_tables shown WHERE tablename <> 'last_word' AND pubname <> 'every' ORDER BY 1, 2"""


class Publisher(Postgres):
    SETTINGS = Postgres.SETTINGS | {"wal_level": "logical"}


@pytest.fixture
def both(start_cluster):
    with Publisher() as postgres:
        dsns = start_cluster(standbys=0).dsn, postgres.dsn
        for dsn in dsns:
            assert outcomes(dsn, [TABLES]) == [(None, [])]
        yield dsns


def outcomes(dsn, statements):
    """The SQLSTATE of each, and the catalogs after it."""
    def run(statement):
        try:
            connection.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate
        return None

    with psycopg.connect(dsn, autocommit=True) as connection:
        return [(run(statement), connection.execute(CATALOGS).fetchall()) for statement in statements]


def column_names(relation):
    names, rest = [], relation[5:].split(b"\0", 2)[2][3:]
    while rest:
        name, after = rest[1:].split(b"\0", 1)
        names.append((name.decode(), rest[0]))
        rest = after[8:]
    return names


def changes(dsn, publications):
    """Each with the columns that its relation was last said to have, up to the last word."""
    seen, columns = [], {}
    with contextlib.closing(Consumer(dsn)) as consumer:
        eventually(lambda: consumer.start("s", publications) or True, tolerate=Refused)
        for _, messages in consumer.transactions(seconds=60):
            for message in messages:
                if message[:1] == b"R":
                    columns[message[1:5]] = column_names(message)
                elif message[:1] in b"IUD" and rows_in(message) == {"N": ["-1"]}:
                    return seen
                elif message[:1] in b"IUD":
                    seen.append((message[:1], columns[message[1:5]], rows_in(message)))
    raise AssertionError("the feed has not come to its end")


def test_statements_end_as_in_postgresql(both):
    statements = [
        "INSERT INTO t VALUES (1); INSERT INTO whole VALUES (1)",
        *(f"CREATE PUBLICATION p FOR TABLE {tables}" for tables in (
            "t (nothing)", "t (id, id)", "t (id, twice)", "t (ctid)", "t (id), t", "t, t (id)", "whole (id)", "t (amount, id)")),
        "ALTER PUBLICATION p ADD TABLE t (id)", "ALTER PUBLICATION p DROP TABLE t (id)",
        "ALTER TABLE t RENAME amount TO sum", "ALTER TABLE t ALTER id TYPE bigint", "ALTER TABLE t ALTER secret TYPE varchar",
        "UPDATE t SET secret = 'x'", "ALTER TABLE t REPLICA IDENTITY FULL", "UPDATE t SET secret = 'x'", "DELETE FROM t",
        "ALTER TABLE t REPLICA IDENTITY DEFAULT", "ALTER PUBLICATION p SET TABLE t (secret, mood)", "INSERT INTO t VALUES (2)",
        "UPDATE t SET sum = 1 WHERE id = 1", "DELETE FROM t WHERE id = 1",
        "INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET sum = 2",
        "ALTER PUBLICATION p SET (publish = 'insert, delete')", "UPDATE t SET sum = 1 WHERE id = 1", "DELETE FROM t WHERE id = 1",
        "ALTER TABLE t DROP secret", "BEGIN; ALTER TABLE t DROP secret CASCADE", "DELETE FROM t", "ROLLBACK",
        "DROP TYPE mood CASCADE", "DELETE FROM t",
        "CREATE PUBLICATION q FOR TABLE whole (id, a) WITH (publish_via_partition_root)",
        "ALTER PUBLICATION q SET (publish_via_partition_root = false)", "ALTER TABLE whole DROP a",
        "ALTER PUBLICATION q SET TABLE whole (a)",
        "UPDATE part SET b = 1", "ALTER PUBLICATION q SET TABLE part (id, b)",
        "ALTER PUBLICATION q SET (publish_via_partition_root = false)",
        "UPDATE whole SET b = 1", "ALTER TABLE whole ALTER b TYPE bigint", "ALTER TABLE whole DROP b", "ALTER TABLE whole DROP b CASCADE",
        "ALTER PUBLICATION q ADD TABLE part (id)", "DROP TABLE whole"]
    ours, theirs = (outcomes(dsn, statements) for dsn in both)
    for statement, our, their in zip(statements, ours, theirs, strict=True):
        assert our == their, statement


def test_each_publication_gets_its_own_columns_as_in_postgresql(both):
    setup = ["""CREATE PUBLICATION narrow FOR TABLE t (id, amount), part (id, b), last_word;
                CREATE PUBLICATION same FOR TABLE t (amount, id);
                CREATE PUBLICATION other FOR TABLE t (id, mood), whole (id, a), last_word WITH (publish_via_partition_root)""",
             MAKE_SLOT.format("s"), "INSERT INTO t VALUES (1, 'hidden', 'calm', 5); INSERT INTO whole VALUES (1, 2, 3)",
             "UPDATE t SET secret = 'still hidden' WHERE id = 1", "UPDATE t SET id = 2, amount = -6", "UPDATE whole SET a = 4, b = 5",
             "ALTER PUBLICATION other SET TABLE t, last_word", "ALTER TABLE t ADD more int DEFAULT 7", "UPDATE t SET amount = 8",
             "DELETE FROM t", "INSERT INTO last_word VALUES (-1)"]
    for dsn in both:
        assert not any(state for state, _ in outcomes(dsn, setup))
    for publications in ("narrow", "other", "narrow,same"):
        ours, theirs = (changes(dsn, publications) for dsn in both)
        assert ours == theirs and len(ours) == 7, publications
    for dsn in both:
        with pytest.raises(Refused, match="0A000"):
            changes(dsn, "narrow,other")


def test_a_subscriber_gets_only_the_listed_columns_and_nothing_else_is_stored(start_cluster):
    cluster = start_cluster()
    cluster.sql("""CREATE TABLE t (id int PRIMARY KEY, profile text, amount int); CREATE PUBLICATION p FOR TABLE t (id, amount);
                   INSERT INTO t SELECT n, repeat(md5(n::text), 50), 0 FROM generate_series(1, 1000) n""")
    with Postgres() as postgres, psycopg.connect(postgres.dsn, autocommit=True) as replica:
        replica.execute("ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'")
        replica.execute("CREATE TABLE t (id int PRIMARY KEY, amount int); SELECT pg_reload_conf()")
        replica.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{cluster.dsn}' PUBLICATION p WITH (binary)")
        eventually(lambda: replica.execute("SELECT srsubstate = 'r' FROM pg_subscription_rel").fetchone()[0])
        cluster.kill(cluster.nodes("primary")[0]["name"])
        cluster.up()
        cluster.sql(MAKE_SLOT.format("idle"))
        cluster.sql("UPDATE t SET amount = 2")
        eventually(lambda: replica.execute("SELECT sum(amount) FROM t").fetchone() == (2000,))
        replica.execute("DROP SUBSCRIPTION copy")
    (idle,) = json.loads(cluster.run("status", "--json").stdout)["outlook"]["slots"]
    assert 10_000 < idle["backlog_bytes"] < 200_000  # The rows have 1.6 MB.


def test_status_says_how_long_a_slot_has_left(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE TABLE t (body text); CREATE PUBLICATION p FOR TABLE t")
    cluster.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '1GB'")
    cluster.sql(MAKE_SLOT.format("idle"))

    def seconds_left_after(rows):
        cluster.sql(f"INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, {rows})")
        return json.loads(cluster.run("status", "--json").stdout)["outlook"]["slots"][0]["seconds_left"]

    slowly = eventually(lambda: (seconds := seconds_left_after(1)) > 0 and seconds)
    eventually(lambda: seconds_left_after(2000) < slowly / 10)
    assert "Slot     idle has no consumer" in (text := cluster.run("status").stdout) and "it is lost in" in text
