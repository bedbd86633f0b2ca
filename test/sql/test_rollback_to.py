"""What a transaction has learned or drawn inside a savepoint outlasts ROLLBACK TO."""
import contextlib

import psycopg
import pytest


@pytest.mark.parametrize("rows", [0, 1])
@pytest.mark.parametrize("change", ["CREATE INDEX ON shift (day)", "ALTER TABLE shift ALTER day TYPE numeric"])
def test_a_serializable_read_through_a_copy_that_is_rolled_back_still_counts(connect, change, rows):
    """Each books the day because nobody else has."""
    one, other = connect(), connect()
    one.execute("DROP TABLE IF EXISTS shift; CREATE TABLE shift (id int PRIMARY KEY, day int)")
    one.execute("INSERT INTO shift SELECT i, 0 FROM generate_series(1, %s::int) i", [rows])
    one.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; {change}")
    assert one.execute("SELECT id FROM shift WHERE day = 5").fetchall() == []
    one.execute("ROLLBACK TO s")
    other.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert other.execute("SELECT id FROM shift WHERE day = 5").fetchall() == []
    other.execute("INSERT INTO shift VALUES (10, 5); COMMIT")
    with pytest.raises(psycopg.errors.SerializationFailure):
        one.execute("INSERT INTO shift VALUES (11, 5); COMMIT")


@pytest.mark.parametrize("draw", ["SELECT nextval('ticket_id_seq')", "INSERT INTO ticket DEFAULT VALUES RETURNING id"])
@pytest.mark.parametrize("end", ["RELEASE inner_one", "ROLLBACK TO inner_one", "ROLLBACK TO inner_one; ROLLBACK TO outer_one"])
def test_a_sequence_is_not_restarted_under_a_transaction_that_has_drawn_from_it(connect, draw, end):
    one, other = connect(), connect()
    other.execute("DROP TABLE IF EXISTS ticket, queue; CREATE TABLE ticket (id serial); CREATE TABLE queue (id int)")
    one.execute(f"BEGIN; SAVEPOINT outer_one; SAVEPOINT inner_one; TRUNCATE queue; {draw}; {end}")
    if "ROLLBACK" in end:
        other.execute("TRUNCATE queue")  # The other locks are gone.
    with pytest.raises(psycopg.errors.LockNotAvailable):
        other.execute("SET LOCAL lock_timeout = 100; TRUNCATE ticket RESTART IDENTITY")
    one.execute("COMMIT")
    other.execute("TRUNCATE ticket RESTART IDENTITY")


@pytest.mark.parametrize("probe, change", [
    ("DELETE FROM parent WHERE id = 1", "DELETE FROM child"),
    ("DELETE FROM parent WHERE id = 2", "INSERT INTO child VALUES (9, 2)"),
    ("INSERT INTO child VALUES (9, 2)", "DELETE FROM parent WHERE id = 2"),
    ("INSERT INTO child VALUES (9, 3)", "INSERT INTO parent VALUES (3)"),
    ("ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent", "DELETE FROM child"),
    ("ALTER TABLE whole ATTACH PARTITION child FOR VALUES FROM (0) TO (5)", "DELETE FROM child"),
    ("ALTER TABLE child ADD CHECK (id < 5)", "DELETE FROM child"),
    ("ALTER TABLE child ALTER parent SET NOT NULL", "INSERT INTO child VALUES (9, NULL)"),
    ("CREATE UNIQUE INDEX ON child (parent)", "DELETE FROM child")])
def test_what_a_constraint_has_read_counts_for_serializable(connect, probe, change):
    """One learns something from a constraint, and leaves a note. The other finds no note, and makes it untrue."""
    one, other = connect(), connect()
    one.execute("""DROP TABLE IF EXISTS parent, child, whole, note;
        CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent);
        CREATE TABLE whole (id int PRIMARY KEY, parent int) PARTITION BY RANGE (id); CREATE TABLE note (id int PRIMARY KEY);
        INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (7, 1), (8, 1)""")
    one.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s")
    with contextlib.suppress(psycopg.IntegrityError):
        one.execute(probe)
    one.execute("ROLLBACK TO s")
    other.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE note; {change}; COMMIT")
    with pytest.raises(psycopg.errors.SerializationFailure):
        one.execute("INSERT INTO note VALUES (1); COMMIT")
