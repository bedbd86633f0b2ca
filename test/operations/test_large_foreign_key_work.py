"""Transactions of any size spill (M3), and so must the pending checks and actions of their foreign keys, and their triggers."""
import psycopg
import pytest


def test_a_large_load_may_bring_the_children_first(start_cluster):
    cluster = start_cluster(local_cache="128MiB", remote_memory="512MiB", log_limit="1GiB", standbys=0)
    cluster.sql("CREATE TABLE parent (id bigint PRIMARY KEY);"
                "CREATE TABLE child (id bigint PRIMARY KEY REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
    with cluster.connect() as connection, connection.transaction():
        for table in "child", "parent":
            for first in range(0, 1_500_000, 100_000):
                connection.execute(f"INSERT INTO {table} SELECT generate_series({first + 1}, {first + 100_000})")
    assert cluster.sql("SELECT count(*) FROM child") == [(1_500_000,)]


LONG_KEYS = "SELECT rpad((1000000 + n)::text, 900, '.') FROM generate_series(1, 150000) n"


def test_a_large_delete_cascades(start_cluster):
    cluster = start_cluster(local_cache="512MiB", remote_memory="512MiB", log_limit="2GiB", standbys=0)
    cluster.sql("CREATE TABLE parent (id text PRIMARY KEY);"
                "CREATE TABLE child (id text PRIMARY KEY REFERENCES parent ON DELETE CASCADE)")
    cluster.sql(f"INSERT INTO parent {LONG_KEYS}")
    cluster.sql(f"INSERT INTO child {LONG_KEYS}")
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("DELETE FROM parent")
        assert connection.execute("SELECT count(*) FROM child").fetchall() == [(0,)]


def test_spilled_checks_are_due_again_after_a_rollback(start_cluster):
    cluster = start_cluster(local_cache="128MiB", standbys=0)
    cluster.sql("CREATE TABLE parent (id text PRIMARY KEY); CREATE TABLE child (id text REFERENCES parent INITIALLY DEFERRED)")
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; INSERT INTO child {LONG_KEYS} LIMIT 40000; SAVEPOINT loaded")
        connection.execute(f"INSERT INTO child {LONG_KEYS} OFFSET 110000; ROLLBACK TO loaded")
        connection.execute("INSERT INTO parent TABLE child; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO loaded")
        connection.execute("INSERT INTO parent SELECT id FROM child WHERE id NOT LIKE '1039000.%'")
        with pytest.raises(psycopg.errors.ForeignKeyViolation, match=r"\(1039000\."):
            connection.execute("COMMIT")


@pytest.mark.parametrize("trigger, body", [
    ("TRIGGER t AFTER INSERT ON note FOR EACH ROW", "ASSERT NEW.id = nextval('seen') AND NEW.body = repeat(NEW.id % 10 || '', 100000)"),
    ("CONSTRAINT TRIGGER t AFTER INSERT ON note INITIALLY DEFERRED FOR EACH ROW", "ASSERT NEW.id = nextval('seen')"),
    ("TRIGGER t AFTER INSERT ON note REFERENCING NEW TABLE AS added", "PERFORM setval('seen', sum(length(body)) / 100000) FROM added"),
], ids=["immediate", "deferred", "transition table"])
def test_the_rows_of_after_triggers_spill(start_cluster, trigger, body):
    cluster = start_cluster(local_cache="128MiB", standbys=0)
    cluster.sql("CREATE TABLE note (id int, body text); CREATE SEQUENCE seen;"
                f"CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NULL; END $$;"
                f"CREATE {trigger} EXECUTE FUNCTION see()")
    cluster.sql("INSERT INTO note SELECT n, repeat(n % 10 || '', 100000) FROM generate_series(1, 3000) n")
    assert cluster.sql("SELECT nextval('seen')") == [(3001,)]
