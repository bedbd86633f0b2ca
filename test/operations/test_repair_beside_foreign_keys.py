"""A foreign key counts as valid after a repair only if its rows bear that out."""
import psycopg
import pytest

from operations.test_bad_redo import spoil

BOOKS = """
CREATE TABLE wallet (id int PRIMARY KEY, memo text);
CREATE TABLE payment (id int PRIMARY KEY, wallet int CONSTRAINT paid_from REFERENCES wallet);
CREATE TABLE card (id int PRIMARY KEY, wallet int CONSTRAINT held_in REFERENCES wallet);
CREATE TABLE entry (day int, memo text, wallet int CONSTRAINT booked_to REFERENCES wallet) PARTITION BY LIST (day);
CREATE TABLE monday PARTITION OF entry FOR VALUES IN (1);
CREATE TABLE tuesday PARTITION OF entry FOR VALUES IN (2);
INSERT INTO wallet VALUES (1, '{wallet}'); INSERT INTO payment VALUES (1, 1); INSERT INTO card VALUES (1, NULL);
INSERT INTO entry VALUES (1, '{entry}', 1)
"""
NOT_VALID = "SELECT conrelid::regclass::text FROM pg_constraint WHERE NOT convalidated ORDER BY 1"
pytestmark = pytest.mark.slow


def test_the_keys_with_orphans_are_named_and_not_valid(start_cluster):
    cluster = start_cluster()
    cluster.sql(BOOKS.format(wallet="the row to look for", entry=""))
    report = cluster.run("release-page", "--page", spoil(cluster, "change"), "--discard-rows").stdout
    assert '"paid_from" of table "payment" is NOT VALID, since it has orphans' in report and "held_in" not in report
    assert cluster.sql(NOT_VALID) == [("entry",), ("monday",), ("payment",)]
    for table, key in ("payment", "paid_from"), ("entry", "booked_to"):
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            cluster.sql(f"ALTER TABLE {table} VALIDATE CONSTRAINT {key}")
        cluster.sql(f"DELETE FROM {table}; ALTER TABLE {table} VALIDATE CONSTRAINT {key}")
    assert cluster.sql(NOT_VALID) == []


def test_a_repair_that_leaves_no_orphan_keeps_all_keys_valid(start_cluster):
    cluster = start_cluster()
    cluster.sql(BOOKS.format(wallet="", entry="the row to look for"))
    assert "NOT VALID" not in cluster.run("release-page", "--page", spoil(cluster, "change"), "--discard-rows").stdout
    assert cluster.sql(NOT_VALID) == []
