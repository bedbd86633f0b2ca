"""Defaults and checks are stored as text, with their quoted literals untyped. If ALTER TYPE let those be read as the new
type, a constraint or a default would silently come to mean something else.

Each case accepts PostgreSQL 15's result, and also a refusal of the ALTER."""
import contextlib

import psycopg
import pytest


def test_a_check_keeps_out_what_it_kept_out(cluster):
    """The limit becomes a comparison of strings, by which '1000000' is below '500'. PostgreSQL refuses the ALTER with 42883."""
    cluster.sql("CREATE TABLE payment (amount int CHECK (amount <= '500'))")
    with contextlib.suppress(psycopg.Error):
        cluster.sql("ALTER TABLE payment ALTER amount TYPE text")
    with pytest.raises(psycopg.errors.CheckViolation):
        cluster.sql("INSERT INTO payment VALUES ('1000000')")


def test_a_check_keeps_its_time_of_day(cluster):
    """The bound loses its time of day, and so lets in the midnight before it."""
    cluster.sql("CREATE TABLE posting (at timestamp CHECK (at >= '2020-01-01 12:00'))")
    with contextlib.suppress(psycopg.Error):
        cluster.sql("ALTER TABLE posting ALTER at TYPE date")
    with pytest.raises(psycopg.errors.CheckViolation):
        cluster.sql("INSERT INTO posting VALUES ('2020-01-01')")


def test_a_default_is_converted_like_the_rows(cluster):
    """The old row gets 09:00, and a new row with the same default gets 00:00."""
    with cluster.connect() as connection:
        connection.execute("SET timezone = 'Asia/Tokyo'")
        connection.execute("CREATE TABLE contract (id int, ends timestamptz DEFAULT '2030-01-01 09:00')")
        connection.execute("INSERT INTO contract VALUES (1)")
        with contextlib.suppress(psycopg.Error):
            connection.execute("ALTER TABLE contract ALTER ends TYPE timestamp")
        connection.execute("INSERT INTO contract VALUES (2)")
        old, new = connection.execute("SELECT ends::text FROM contract ORDER BY id").fetchall()
        assert new == old
