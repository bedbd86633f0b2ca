"""The anomalies of Martin Kleppmann's Hermitage suite, at each isolation level.

Each story runs against PostgreSQL too, which shows that what it expects is what PostgreSQL does.
"""
from concurrent.futures import ThreadPoolExecutor, TimeoutError as StillWaiting

import psycopg
import pytest

from harness import eventually

READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE = "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"
CONFLICT, DEADLOCK = "40001", "40P01"


class Transaction:
    """Statements give their rows as a dictionary, their row count, or their SQLSTATE."""

    def __init__(self, dsn, level):
        self.dsn = dsn
        self.connection = psycopg.connect(dsn, autocommit=True)
        self.thread = ThreadPoolExecutor(1)
        self.failure = None
        self.run("SET statement_timeout = '60s'")
        self.run(f"BEGIN ISOLATION LEVEL {level}")

    def run(self, text):
        try:
            cursor = self.connection.execute(text)
        except psycopg.Error as error:
            self.failure = self.failure or error.sqlstate
            return error.sqlstate
        return dict(cursor.fetchall()) if cursor.description else cursor.rowcount

    def read(self, condition="true"):
        return self.run(f"SELECT id, value FROM hermitage WHERE {condition}")

    def write(self, key, value):
        return self.run(f"UPDATE hermitage SET value = {value} WHERE id = {key}")

    def blocks_on(self, action, *arguments):
        """Checks that the action waits, and returns a function that waits for its result."""
        question = f"SELECT cardinality(pg_blocking_pids({self.connection.info.backend_pid})) > 0"
        future = self.thread.submit(action, self, *arguments)
        with psycopg.connect(self.dsn, autocommit=True) as observer:
            eventually(lambda: future.done() or observer.execute(question).fetchone()[0])
        with pytest.raises(StillWaiting):
            future.result(timeout=0.3)
        return future.result

    def commit(self):
        """The SQLSTATE that ended the transaction, at whichever statement, or None."""
        self.run("COMMIT")
        return self.failure


class Story:
    def __init__(self, dsn, level, is_spillway):
        self.is_spillway = is_spillway
        self.dsn = dsn
        self.level = level
        self.transactions = []

    def begin(self):
        self.transactions.append(Transaction(self.dsn, self.level))
        return self.transactions[-1]

    def committed(self):
        return self.begin().read()

    def by_level(self, read_committed, stricter):
        return read_committed if self.level == READ_COMMITTED else stricter

    @property
    def skew(self):
        return CONFLICT if self.level == SERIALIZABLE else None


@pytest.fixture(params=[READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE])
def level(request):
    return request.param


@pytest.fixture(params=["spillway_dsn", "postgres_dsn"])
def story(request, level):
    story = Story(request.getfixturevalue(request.param), level, request.param == "spillway_dsn")
    with psycopg.connect(story.dsn, autocommit=True) as setup:
        setup.execute("CREATE TABLE hermitage (id int PRIMARY KEY, value int); INSERT INTO hermitage VALUES (1, 10), (2, 20)")
        yield story
        for transaction in story.transactions:
            transaction.connection.close()
        setup.execute("DROP TABLE hermitage")


def test_g0_writes_do_not_interleave(story):
    first, second = story.begin(), story.begin()
    first.write(1, 11)
    waiting = second.blocks_on(Transaction.write, 1, 12)
    first.write(2, 21)
    assert first.commit() is None
    assert waiting() == story.by_level(1, CONFLICT)
    second.write(2, 22)
    second.commit()
    assert story.committed() == story.by_level({1: 12, 2: 22}, {1: 11, 2: 21})


def test_g1a_aborted_write_is_never_read(story):
    first, second = story.begin(), story.begin()
    first.write(1, 101)
    assert second.read() == {1: 10, 2: 20}
    first.run("ROLLBACK")
    assert second.read() == {1: 10, 2: 20}
    assert second.commit() is None


def test_g1b_intermediate_write_is_never_read(story):
    first, second = story.begin(), story.begin()
    first.write(1, 101)
    assert second.read() == {1: 10, 2: 20}
    first.write(1, 11)
    assert first.commit() is None
    assert second.read() == {1: story.by_level(11, 10), 2: 20}


def test_g1c_information_does_not_flow_in_a_circle(story):
    first, second = story.begin(), story.begin()
    first.write(1, 11)
    second.write(2, 22)
    assert (first.read("id = 2"), second.read("id = 1")) == ({2: 20}, {1: 10})
    assert (first.commit(), second.commit()) == (None, story.skew)


def test_otv_observed_transaction_does_not_vanish(story):
    first, second, reader = story.begin(), story.begin(), story.begin()
    first.write(1, 11)
    first.write(2, 19)
    waiting = second.blocks_on(Transaction.write, 1, 12)
    first.commit()
    waiting()
    assert reader.read("id = 1") == {1: 11}
    second.write(2, 18)
    assert reader.read("id = 2") == {2: 19}
    assert second.commit() == story.by_level(None, CONFLICT)
    assert reader.read() == story.by_level({1: 12, 2: 18}, {1: 11, 2: 19})


def test_pmp_predicate_read_sees_a_phantom_only_at_read_committed(story):
    first, second = story.begin(), story.begin()
    assert first.read("value = 30") == {}
    second.run("INSERT INTO hermitage VALUES (3, 30)")
    assert second.commit() is None
    assert first.read("value % 3 = 0") == story.by_level({3: 30}, {})
    assert first.commit() is None


def test_pmp_write_predicate_is_checked_again_after_a_wait(story):
    first, second = story.begin(), story.begin()
    first.run("UPDATE hermitage SET value = value + 10")
    waiting = second.blocks_on(Transaction.run, "DELETE FROM hermitage WHERE value = 20")
    first.commit()
    assert waiting() == story.by_level(0, CONFLICT)
    second.commit()
    assert story.committed() == {1: 20, 2: 30}


def test_p4_update_is_lost_only_at_read_committed(story):
    first, second = story.begin(), story.begin()
    assert first.read("id = 1") == second.read("id = 1") == {1: 10}
    first.write(1, 11)
    waiting = second.blocks_on(Transaction.write, 1, 11)
    first.commit()
    assert waiting() == story.by_level(1, CONFLICT)


def test_g_single_read_skew_shows_only_at_read_committed(story):
    first, second = story.begin(), story.begin()
    assert first.read("id = 1") == {1: 10}
    second.write(1, 12)
    second.write(2, 18)
    assert second.commit() is None
    assert first.read("id = 2") == {2: story.by_level(18, 20)}
    assert first.read("value % 3 = 0") == story.by_level({1: 12, 2: 18}, {})
    assert first.run("DELETE FROM hermitage WHERE value = 20") == story.by_level(0, CONFLICT)


def test_g2_item_write_skew_is_stopped_only_at_serializable(story):
    first, second = story.begin(), story.begin()
    assert first.read("id IN (1, 2)") == second.read("id IN (1, 2)") == {1: 10, 2: 20}
    first.write(1, 11)
    second.write(2, 21)
    assert (first.commit(), second.commit()) == (None, story.skew)


@pytest.mark.parametrize("condition", ["value % 3 = 0", "id > 2", "id IN (3, 4)"])
def test_g2_skew_over_a_predicate_is_stopped_only_at_serializable(story, condition):
    first, second = story.begin(), story.begin()
    assert first.read(condition) == second.read(condition) == {}
    first.run("INSERT INTO hermitage VALUES (3, 30)")
    second.run("INSERT INTO hermitage VALUES (4, 42)")
    assert (first.commit(), second.commit()) == (None, story.skew)


def test_g2_cycle_through_a_reader_is_stopped_only_at_serializable(story):
    first, second, reader = story.begin(), story.begin(), story.begin()
    assert first.read() == {1: 10, 2: 20}
    second.write(2, "value + 5")
    assert second.commit() is None
    assert reader.read() == {1: 10, 2: 25}
    assert reader.commit() is None
    first.write(1, 0)
    assert first.commit() == story.skew


def test_waiting_increment_builds_on_the_winner(story):
    first, second = story.begin(), story.begin()
    first.write(1, "value + 1")
    waiting = second.blocks_on(Transaction.run, "UPDATE hermitage SET value = value + 1 WHERE value < 15 RETURNING *")
    first.commit()
    assert waiting() == story.by_level({1: 12}, CONFLICT)


def test_waiting_lock_returns_the_new_row_and_skips_a_deleted_one(story):
    first, second = story.begin(), story.begin()
    first.run("DELETE FROM hermitage WHERE id = 1")
    first.write(2, 21)
    waiting = second.blocks_on(Transaction.read, "true ORDER BY id LIMIT 1 FOR UPDATE")
    first.commit()
    assert waiting() == story.by_level({2: 21}, CONFLICT)


def test_waiting_update_does_not_silently_miss_a_row_whose_key_changed(story):
    first, second = story.begin(), story.begin()
    first.run("UPDATE hermitage SET id = 5 WHERE id = 1")
    waiting = second.blocks_on(Transaction.run, "UPDATE hermitage SET value = 0 WHERE value = 10 RETURNING *")
    first.commit()
    # PostgreSQL follows the row. Ours live under their keys, so the client is told to try again.
    assert waiting() == (CONFLICT if story.is_spillway else story.by_level({5: 0}, CONFLICT))


def test_waiter_goes_on_when_the_holder_rolls_back(story):
    first, second = story.begin(), story.begin()
    first.write(1, 11)
    waiting = second.blocks_on(Transaction.write, 1, "value + 2")
    first.run("ROLLBACK")
    assert (waiting(), second.commit()) == (1, None)
    assert story.committed() == {1: 12, 2: 20}


@pytest.mark.parametrize("clause, at_read_committed, at_stricter", [
    ("", "23505", "23505"),
    ("ON CONFLICT DO NOTHING", 0, CONFLICT),
    ("ON CONFLICT (id) DO UPDATE SET value = hermitage.value + 1 RETURNING *", {3: 31}, CONFLICT),
])
def test_second_insert_of_a_key_waits_for_the_first(story, clause, at_read_committed, at_stricter):
    first, second = story.begin(), story.begin()
    first.run("INSERT INTO hermitage VALUES (3, 30)")
    waiting = second.blocks_on(Transaction.run, f"INSERT INTO hermitage VALUES (3, 0) {clause}")
    first.commit()
    assert waiting() == story.by_level(at_read_committed, at_stricter)


def test_deadlock_ends_exactly_one_transaction(story):
    first, second = story.begin(), story.begin()
    first.write(1, 11)
    second.write(2, 22)
    waiting = first.blocks_on(Transaction.write, 2, 21)
    assert {second.write(1, 12), waiting()} == {1, DEADLOCK}


@pytest.mark.parametrize("statement", [
    "UPDATE hermitage h SET value = value + v.delta FROM (VALUES (1, 1), (2, 2), (2, 2)) AS v (id, delta) "
    "WHERE h.id = v.id AND value < 50",
    "WITH small AS (SELECT id FROM hermitage WHERE value < 50) UPDATE hermitage h SET value = value + id "
    "WHERE EXISTS (SELECT FROM small WHERE small.id = h.id) AND (id = 1 OR id = 2) AND value < 50"], ids=["join", "with"])
def test_a_write_that_waited_judges_the_latest_rows(story, statement):
    first, second = story.begin(), story.begin()
    first.write(1, 100)
    first.write(2, 30)
    waiting = second.blocks_on(Transaction.run, statement)
    assert first.commit() is None
    assert waiting() == story.by_level(1, CONFLICT)
    second.commit()
    assert story.committed() == {1: 100, 2: story.by_level(32, 30)}
