"""Who waits for whom under foreign keys and FOR SHARE, at each isolation level. Each story runs against PostgreSQL too."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.marks import known_bug

from .test_isolation import CONFLICT, DEADLOCK, READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE, Story, Transaction

BROKEN, LOCKED = "23503", "55P03"
# Dropping its foreign keys would not do, since a former parent counts as having had sharers.
NEVER_SHARED = ("DROP TABLE hermitage CASCADE; CREATE TABLE hermitage (id int PRIMARY KEY, value int);"
                "INSERT INTO hermitage VALUES (1, 10), (2, 20)")
MODES = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]


@pytest.fixture(params=[READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE])
def level(request):
    return request.param


@pytest.fixture(params=["spillway_dsn", "postgres_dsn"])
def story(request, level):
    story = Story(request.getfixturevalue(request.param), level, request.param == "spillway_dsn")
    with psycopg.connect(story.dsn, autocommit=True) as setup:
        setup.execute("CREATE TABLE hermitage (id int PRIMARY KEY, value int); INSERT INTO hermitage VALUES (1, 10), (2, 20);"
                      "CREATE TABLE child (id int PRIMARY KEY, kept int REFERENCES hermitage,"
                      " follows int REFERENCES hermitage ON DELETE CASCADE)")
        yield story
        for transaction in story.transactions:
            transaction.connection.close()
        setup.execute("DROP TABLE child, hermitage")


def test_children_wait_neither_for_each_other_nor_for_a_new_balance(story):
    first, second, third = story.begin(), story.begin(), story.begin()
    assert first.run("INSERT INTO child VALUES (1, 1)") == 1
    assert second.write(1, 11) == 1
    assert third.run("INSERT INTO child VALUES (2, 1)") == 1
    assert (second.commit(), first.commit(), third.commit()) == (None, None, None)


@pytest.mark.parametrize("removal", ["DELETE FROM hermitage WHERE id = 1", "UPDATE hermitage SET id = 3 WHERE id = 1"])
def test_a_parent_waits_for_a_new_child_and_then_stays(story, removal):
    first, second = story.begin(), story.begin()
    first.run("INSERT INTO child VALUES (1, 1)")
    waiting = second.blocks_on(Transaction.run, removal)
    assert first.commit() is None
    assert waiting() == BROKEN


@pytest.mark.parametrize("removal", ["DELETE FROM hermitage WHERE id = 1", "UPDATE hermitage SET id = 3 WHERE id = 1"])
def test_a_child_waits_for_the_removal_of_its_parent(story, removal):
    first, second = story.begin(), story.begin()
    first.run(removal)
    waiting = second.blocks_on(Transaction.run, "INSERT INTO child VALUES (1, 1)")
    assert first.commit() is None
    assert waiting() == story.by_level(BROKEN, CONFLICT)


def test_a_waiting_delete_does_not_keep_the_child_from_updating_the_balance(story):
    first, second = story.begin(), story.begin()
    first.run("INSERT INTO child VALUES (1, NULL, 1)")
    waiting = second.blocks_on(Transaction.run, "DELETE FROM hermitage WHERE id = 1")
    assert first.write(1, 11) == 1
    assert first.commit() is None
    assert waiting() == story.by_level(1, CONFLICT)
    second.commit()
    assert story.begin().run("SELECT id, follows FROM child") == story.by_level({}, {1: 1})


def test_a_cascade_does_not_miss_a_child_that_is_newer_than_its_snapshot(story):
    first, second = story.begin(), story.begin()
    second.read()
    first.run("INSERT INTO child VALUES (1, NULL, 1)")
    assert first.commit() is None
    assert second.run("DELETE FROM hermitage WHERE id = 1") == story.by_level(1, CONFLICT)


def test_two_that_each_remove_the_others_parent_are_in_a_deadlock(story):
    first, second = story.begin(), story.begin()
    first.run("INSERT INTO child VALUES (1, 1)")
    second.run("INSERT INTO child VALUES (2, 2)")
    waiting = first.blocks_on(Transaction.run, "DELETE FROM hermitage WHERE id = 2")
    assert {second.run("DELETE FROM hermitage WHERE id = 1"), waiting()} == {DEADLOCK, 1}


def test_rolling_back_to_a_savepoint_frees_the_parent(story):
    first, second = story.begin(), story.begin()
    first.run("SAVEPOINT s; INSERT INTO child VALUES (1, 1); ROLLBACK TO s")
    assert second.run("DELETE FROM hermitage WHERE id = 1") == 1


def test_which_row_locks_exclude_each_other(story):
    for held, wanted in ((held, wanted) for held in MODES for wanted in MODES):
        first, second = story.begin(), story.begin()
        first.read(f"id = 1 FOR {held}")
        excluded = MODES.index(held) + MODES.index(wanted) >= 3
        assert second.read(f"id = 1 FOR {wanted} NOWAIT") == (LOCKED if excluded else {1: 10}), (held, wanted)
        first.commit()
        second.commit()


def test_for_key_share_keeps_a_unique_key_that_nothing_refers_to(story):
    setup = story.begin()
    setup.run("ALTER TABLE hermitage ADD UNIQUE (value)")
    setup.commit()
    first, second = story.begin(), story.begin()
    assert first.read("id = 1 FOR KEY SHARE") == {1: 10}
    waiting = second.blocks_on(Transaction.write, 1, 11)
    first.commit()
    assert waiting() == 1


@pytest.mark.parametrize("update", ["SET id = 3 WHERE id = 1", "SET id = id + 10 WHERE value < 20",
                                    "SET id = n + 2 FROM generate_series(1, 1) n WHERE id = n"])
@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_a_waiting_change_of_a_key_does_not_keep_the_child_from_updating_the_balance(story, update):
    change_key_beside_a_child(story, f"UPDATE hermitage {update}")


@pytest.mark.parametrize("change", [
    "UPDATE hermitage SET id = 3 + random() WHERE id = 1",
    "UPDATE hermitage SET id = extract(year FROM now()) WHERE id = 1",
    "INSERT INTO hermitage VALUES (1, 3) ON CONFLICT (id) DO UPDATE SET id = excluded.value",
    "MERGE INTO hermitage USING (VALUES (1, 3)) v (a, b) ON id = a WHEN MATCHED THEN UPDATE SET id = b"])
@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_nor_do_other_changes_of_a_key(story, change):
    change_key_beside_a_child(story, change)


@known_bug("a key that waits", case=f"spillway_dsn-{READ_COMMITTED}")
@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_nor_does_it_if_a_query_gives_the_new_key(story):
    change_key_beside_a_child(story, "UPDATE hermitage SET id = (SELECT max(id) + 1 FROM hermitage) WHERE id = 1")


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_an_assignment_that_keeps_the_key_waits_for_no_child(story):
    first, second = story.begin(), story.begin()
    first.run("INSERT INTO child VALUES (1, 1)")
    assert second.run("UPDATE hermitage SET id = 1, value = 0 WHERE id = 1") == 1
    assert second.run("UPDATE hermitage SET id = 6 / value WHERE id = 1 AND value > 0") == 0


def change_key_beside_a_child(story, update):
    first, second = story.begin(), story.begin()
    first.run("INSERT INTO child VALUES (1, 1)")
    waiting = second.blocks_on(Transaction.run, update)
    assert first.write(1, 11) == 1
    assert first.commit() is None
    assert waiting() == BROKEN


@pytest.mark.parametrize("claim", [
    "UPDATE hermitage SET value = 12 WHERE ctid = (SELECT ctid FROM hermitage WHERE value = 10 LIMIT 1)",
    "DELETE FROM hermitage WHERE ctid IN (SELECT ctid FROM hermitage WHERE value = 10 LIMIT 100)",
    "DELETE FROM hermitage WHERE ctid = ANY (ARRAY(SELECT ctid FROM hermitage WHERE value = 10))",
    "DELETE FROM hermitage h USING (SELECT ctid AS old FROM hermitage WHERE value = 10 LIMIT 100) o WHERE o.old = h.ctid",
    "SELECT * FROM hermitage WHERE ctid IN (SELECT ctid FROM hermitage WHERE value = 10) FOR UPDATE"])
def test_a_row_that_changed_during_the_wait_has_another_ctid(story, claim):
    first, second = story.begin(), story.begin()
    first.write(1, 11)
    waiting = second.blocks_on(Transaction.run, claim)
    assert first.commit() is None
    assert waiting() == story.by_level({} if claim.startswith("SELECT") else 0, CONFLICT)


def test_a_writer_waits_for_every_sharer(story):
    first, second, third = story.begin(), story.begin(), story.begin()
    assert first.read("id = 1 FOR SHARE") == second.read("id = 1 FOR SHARE") == {1: 10}
    assert third.read("true FOR UPDATE SKIP LOCKED") == {2: 20}
    waiting = third.blocks_on(Transaction.write, 1, 11)
    first.commit()
    with pytest.raises(TimeoutError):
        waiting(timeout=0.3)
    second.commit()
    assert waiting() == 1


TAKEOVERS = ["UPDATE hermitage SET id = 3 WHERE id = 1; UPDATE hermitage SET id = 1 WHERE id = 2",
             "DELETE FROM hermitage; INSERT INTO hermitage VALUES (1, 20)"]


@pytest.mark.parametrize("takeover", TAKEOVERS)
@pytest.mark.parametrize("share, write", [
    ("SELECT * FROM hermitage WHERE id = 1 FOR SHARE", "UPDATE hermitage SET value = value + 1 WHERE id = 1"),
    ("INSERT INTO child VALUES (1, NULL, 1)", "DELETE FROM hermitage WHERE id = 1")])
def test_who_waited_for_a_sharer_spares_the_row_that_took_the_key(story, share, write, takeover):
    first, second = story.begin(), story.begin()
    first.run(share)
    waiting = second.blocks_on(Transaction.run, write)
    first.run(f"DELETE FROM child; {takeover}")
    assert first.commit() is None
    assert waiting() in (0, CONFLICT)


@pytest.mark.parametrize("takeover", TAKEOVERS)
@pytest.mark.parametrize("level, waits", [(READ_COMMITTED, True), (REPEATABLE_READ, True), (REPEATABLE_READ, False)])
def test_a_child_does_not_go_to_the_row_that_took_its_parents_key(story, takeover, waits):
    first, second = story.begin(), story.begin()
    adoption = "INSERT INTO child SELECT 1, id FROM hermitage WHERE value = 10"
    second.read()
    first.run(takeover)
    waiting = second.blocks_on(Transaction.run, adoption) if waits else lambda: second.run(adoption)
    assert first.commit() is None
    assert waiting() in (BROKEN, CONFLICT)


@pytest.mark.parametrize("policy", ["SKIP LOCKED", "NOWAIT"])
@pytest.mark.parametrize("story, level", [("spillway_dsn", READ_COMMITTED)], indirect=["story"])
def test_sharers_do_not_turn_each_other_away(story, policy):
    def counts(_):
        with psycopg.connect(story.dsn, autocommit=True) as connection:
            return {connection.execute(f"SELECT FROM hermitage FOR SHARE {policy}").rowcount for _ in range(500)}

    with psycopg.connect(story.dsn) as connection:
        connection.execute("INSERT INTO hermitage SELECT generate_series(3, 1000)")
    with ThreadPoolExecutor(6) as threads:
        assert set().union(*threads.map(counts, range(6))) == {1000}


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_key_share_does_not_skip_a_row_whose_key_stays(story):
    first, second = story.begin(), story.begin()
    first.write(1, 11)
    assert second.run("SELECT * FROM hermitage FOR KEY SHARE SKIP LOCKED") == {1: 10, 2: 20}
    assert second.read("id = 1 FOR KEY SHARE") == {1: 10}
    waiting = first.blocks_on(Transaction.run, "DELETE FROM hermitage WHERE id = 1")
    assert second.commit() is None
    assert waiting() == 1


@pytest.mark.parametrize("removal", ["DELETE FROM hermitage WHERE id = 1", "UPDATE hermitage SET id = 3 WHERE id = 1",
                                     "UPDATE hermitage SET value = 11 WHERE id = 1"])
def test_key_share_waits_for_whoever_removes_a_key(story, removal):
    setup = story.begin()
    setup.run("ALTER TABLE hermitage ADD UNIQUE (value)")
    setup.commit()
    first, second = story.begin(), story.begin()
    first.run(removal)
    assert second.read("true FOR KEY SHARE SKIP LOCKED") == {2: 20}
    waiting = second.blocks_on(Transaction.read, "id = 1 AND value = 10 FOR KEY SHARE")
    assert first.commit() is None
    assert waiting() in story.by_level([{}, CONFLICT], [CONFLICT])


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_key_share_does_not_skip_such_a_row_where_no_foreign_key_refers(story):
    setup = story.begin()
    setup.run("ALTER TABLE child DROP kept, DROP follows")
    setup.commit()
    first, second = story.begin(), story.begin()
    first.write(1, 11)
    assert second.run("SELECT * FROM hermitage FOR KEY SHARE SKIP LOCKED") == {1: 10, 2: 20}


@pytest.mark.parametrize("removal", ["DELETE FROM hermitage WHERE id = 1", "DELETE FROM hermitage WHERE value = 10",
                                     "UPDATE hermitage SET id = 0 WHERE id = 1", "SELECT * FROM hermitage WHERE id = 1 FOR UPDATE"])
@pytest.mark.parametrize("level, rows", [(READ_COMMITTED, 2), (READ_COMMITTED, 30000)])
def test_the_first_key_share_of_a_table_tells_a_removal_from_an_update(story, removal, rows):
    setup = story.begin()
    setup.run(f"{NEVER_SHARED}; ALTER TABLE child DROP kept, DROP follows, ADD filler text")
    setup.commit()
    first, second = story.begin(), story.begin()
    first.write(2, 21)
    first.run("INSERT INTO child SELECT generate_series(-300, 0)")  # The first locks never spill.
    first.run(removal)
    first.run(f"INSERT INTO child SELECT n, repeat('x', 900) FROM generate_series(1, {rows}) n")
    assert second.read("true FOR KEY SHARE SKIP LOCKED") == {2: 20}
    waiting = second.blocks_on(Transaction.read, "id = 1 FOR KEY SHARE")
    first.run("ROLLBACK")
    assert waiting() == {1: 10}


@pytest.mark.parametrize("also", [
    "SELECT 1, 1", "DELETE FROM hermitage WHERE id = 1", "DELETE FROM hermitage WHERE id < 900",
    "SAVEPOINT s; DELETE FROM hermitage; ROLLBACK TO s"])
@pytest.mark.parametrize("story, level", [("spillway_dsn", READ_COMMITTED)], indirect=["story"])
def test_key_share_does_not_skip_a_row_of_a_bulk_update(story, also):
    setup = story.begin()
    setup.run(f"{NEVER_SHARED}; ALTER TABLE hermitage ADD filler text;"
              "INSERT INTO hermitage SELECT generate_series(3, 35000), 0")
    setup.commit()
    first, second = story.begin(), story.begin()
    first.run(f"{also}; UPDATE hermitage SET filler = repeat('x', 900)")
    assert second.run("SELECT id, value FROM hermitage WHERE id = 10000 FOR KEY SHARE SKIP LOCKED") == {10000: 0}


@pytest.mark.parametrize("story, level", [("spillway_dsn", READ_COMMITTED)], indirect=["story"])
def test_key_share_skips_what_a_bulk_update_has_removed_before_or_after(story):
    """PostgreSQL waits here in spite of SKIP LOCKED, so it cannot judge."""
    setup = story.begin()
    setup.run(f"{NEVER_SHARED}; ALTER TABLE hermitage ADD filler text;"
              "INSERT INTO hermitage SELECT generate_series(3, 35000), 0")
    setup.commit()
    first, second = story.begin(), story.begin()
    first.run("DELETE FROM hermitage WHERE id <= 900; UPDATE hermitage SET filler = repeat('x', 900);"
              "DELETE FROM hermitage WHERE id = 902; SELECT id, value FROM hermitage WHERE id = 903 FOR UPDATE;"
              "SAVEPOINT s; DELETE FROM hermitage WHERE id = 904; ROLLBACK TO s")
    assert second.run("SELECT id, value FROM hermitage WHERE id < 905 FOR KEY SHARE SKIP LOCKED") == {901: 0, 904: 0}


@pytest.mark.parametrize("many, other", [
    ("SELECT count(*), 0 FROM (SELECT FROM hermitage WHERE id > 500 FOR SHARE) s", "UPDATE hermitage SET value = 0 WHERE id {}"),
    ("INSERT INTO child SELECT id, id FROM hermitage WHERE id > 500", "DELETE FROM hermitage WHERE id {}"),
    ("DELETE FROM hermitage WHERE id > 500", "INSERT INTO child SELECT id, id FROM hermitage WHERE id {}")])
@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_who_holds_very_many_rows_holds_no_others(story, many, other):
    setup = story.begin()
    setup.run("INSERT INTO hermitage SELECT generate_series(3, 40000)")
    setup.commit()
    first, second = story.begin(), story.begin()
    first.run(many)
    second.run("SET lock_timeout = 200")
    assert second.run(other.format("<= 500")) == 500
    assert second.run(other.format("= 40000")) == LOCKED


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_a_write_by_key_spares_a_row_that_came_while_its_key_was_computed(story):
    first, second = story.begin(), story.begin()
    first.run("INSERT INTO hermitage SELECT 5, 50 FROM pg_advisory_xact_lock(1)")
    waiting = second.blocks_on(Transaction.run, "UPDATE hermitage SET value = 0 WHERE id = (SELECT 5 FROM pg_advisory_xact_lock(1))")
    assert first.commit() is None
    assert waiting() == 0


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_a_deferred_check_that_failed_beyond_a_limit_still_stops_the_commit(story):
    with psycopg.connect(story.dsn, autocommit=True) as connection, pytest.raises(psycopg.errors.ForeignKeyViolation):
        connection.execute("""BEGIN; INSERT INTO hermitage SELECT generate_series(3, 20000); ANALYZE hermitage;
            CREATE TABLE late (parent int REFERENCES hermitage INITIALLY DEFERRED); INSERT INTO late VALUES (0);
            CREATE FUNCTION settle(n int) RETURNS int LANGUAGE plpgsql AS
              $$ BEGIN IF n = 2 THEN SET CONSTRAINTS ALL IMMEDIATE; END IF; RETURN n; END $$;
            SELECT * FROM generate_series(1, 50) n JOIN hermitage ON id = n WHERE settle(n) > 0 LIMIT 1; COMMIT""")


@pytest.mark.parametrize("drop", ["DROP TABLE child; CREATE TABLE child ()", "ALTER TABLE child DROP kept, DROP follows"])
@pytest.mark.parametrize("removal", ["DELETE FROM hermitage WHERE id = 1", "UPDATE hermitage SET id = 3 WHERE id = 1"])
@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_key_share_waits_for_a_remover_that_has_dropped_the_last_foreign_key(story, drop, removal):
    first, second = story.begin(), story.begin()
    first.run(drop)
    assert first.run(removal) == 1
    waiting = second.blocks_on(Transaction.read, "id = 1 FOR KEY SHARE")
    assert first.commit() is None
    assert waiting() == (CONFLICT if story.is_spillway and removal.startswith("UPDATE") else {})  # A moved row is not followed.


@pytest.mark.parametrize("order", [1, -1])
def test_a_waiting_exclusive_lock_lets_a_payment_finish(story, order):
    begins, ends = ["INSERT INTO child VALUES (1, 1)", "UPDATE hermitage SET value = 11 WHERE id = 1"][::order]
    first, second = story.begin(), story.begin()
    first.run(begins)
    waiting = second.blocks_on(Transaction.run, "LOCK hermitage IN EXCLUSIVE MODE")
    assert first.run(ends) == 1
    assert first.commit() is None
    assert waiting() != DEADLOCK
    assert story.begin().run("SET lock_timeout = 50; INSERT INTO child VALUES (2, 2)") == LOCKED


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_a_savepoint_frees_a_row_among_many(story):
    setup = story.begin()
    setup.run("INSERT INTO hermitage SELECT generate_series(3, 50000)")
    setup.commit()
    first, second = story.begin(), story.begin()
    first.read("id > 1 FOR KEY SHARE")
    first.run("SAVEPOINT s; INSERT INTO child VALUES (1, 1); ROLLBACK TO s")
    assert second.read("id = 1 FOR UPDATE SKIP LOCKED") == {1: 10}


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_a_trigger_that_sorts_first_saves_children_from_a_cascade(story):
    only = story.begin()
    only.run("""INSERT INTO child VALUES (1, NULL, 1); CREATE FUNCTION rescue() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN UPDATE child SET follows = 2 WHERE follows = old.id; RETURN old; END';
        CREATE TRIGGER "A" AFTER DELETE ON hermitage FOR EACH ROW EXECUTE FUNCTION rescue()""")
    assert only.run("DELETE FROM hermitage WHERE id = 1") == 1
    assert only.run("SELECT id, follows FROM child") == {1: 2}


@pytest.mark.parametrize("change, outcomes", [("id = 3 WHERE id = 1", [1]),
                                              ("id = id + 2, value = value - 10", [BROKEN, CONFLICT])])
@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_a_child_follows_its_parent_to_another_primary_key(story, change, outcomes):
    setup = story.begin()
    setup.run("ALTER TABLE hermitage ADD UNIQUE (value); ALTER TABLE child ADD value int REFERENCES hermitage (value)")
    setup.commit()
    first, second = story.begin(), story.begin()
    first.run(f"UPDATE hermitage SET {change}")
    waiting = second.blocks_on(Transaction.run, "INSERT INTO child (id, value) VALUES (1, 10)")
    assert first.commit() is None
    assert waiting() in outcomes
    if outcomes == [1]:
        assert story.begin().read("value = 10 FOR UPDATE NOWAIT") == LOCKED


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_holders_of_share_mode_exclude_only_writers(story):
    first, second, writer = story.begin(), story.begin(), story.begin()
    first.run("LOCK hermitage IN SHARE MODE")
    assert second.run("LOCK hermitage IN SHARE MODE NOWAIT") != LOCKED
    for mode in "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE":
        assert story.begin().run(f"LOCK hermitage IN {mode} MODE NOWAIT") == LOCKED
    own_write = first.blocks_on(Transaction.write, 1, 11)
    other_write = writer.blocks_on(Transaction.write, 2, 21)
    assert second.commit() is None
    assert own_write() == 1
    assert story.begin().run("LOCK hermitage IN SHARE MODE NOWAIT") == LOCKED
    assert first.commit() is None
    assert other_write() == 1


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_two_holders_of_share_mode_that_write_are_in_a_deadlock(story):
    first, second = story.begin(), story.begin()
    for each in first, second:
        assert each.run("LOCK hermitage IN SHARE MODE NOWAIT") != LOCKED
    waiting = first.blocks_on(Transaction.write, 1, 11)
    assert {second.write(2, 21), waiting()} == {DEADLOCK, 1}


@pytest.mark.parametrize("level", [READ_COMMITTED])
def test_a_stable_function_goes_without_an_index_that_is_newer_than_its_statement(story):
    first, second = story.begin(), story.begin()
    first.run("SELECT 1, 1 FROM pg_advisory_xact_lock(1)")
    second.run("CREATE FUNCTION id_of(v int) RETURNS int STABLE LANGUAGE plpgsql AS"
               " 'BEGIN RETURN (SELECT id FROM hermitage WHERE value = v); END'")
    waiting = second.blocks_on(Transaction.run, "SELECT 20, id_of(20) FROM pg_advisory_xact_lock(1)")
    first.run("CREATE UNIQUE INDEX ON hermitage (value)")
    assert first.commit() is None
    assert waiting() == {20: 2}
