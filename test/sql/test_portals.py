"""Portals, cursors and prepared statements that silently give other rows than PostgreSQL 15, whose answers are the expectations."""
import pytest

from harness.wire import Wire

ROWS = [("1", "10"), ("2", "20"), ("3", "30")]


@pytest.fixture
def wire(connect):
    opened = Wire(connect())
    assert opened.query("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v int); "
                        "INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)") == []
    yield opened
    opened.close()


def is_error(answer):
    return len(answer) == 1 and isinstance(answer[0], str) and not answer[0].startswith("XX")


def test_control_a_portal_that_has_begun_keeps_its_snapshot(wire):
    wire.query("BEGIN")
    first = wire.parse("SELECT * FROM t ORDER BY id").bind("p").execute("p", 1).sync()
    wire.query("SAVEPOINT s; UPDATE t SET v = 0; ROLLBACK TO s; DELETE FROM t")
    assert first + wire.execute("p").sync() == ROWS


@pytest.mark.parametrize("rows", [1, 300_000])
def test_a_portal_shows_nothing_that_has_been_rolled_back(wire, rows):
    """It is bound before a savepoint and first executed after it, so it outlives the rollback, and its view must too."""
    wire.query("BEGIN")
    wire.parse("SELECT * FROM t ORDER BY id").bind("p").sync()
    wire.query(f"SAVEPOINT s; UPDATE t SET v = 0; INSERT INTO t SELECT 3 + n, 0 FROM generate_series(1, {rows}) n")
    wire.execute("p", 1).sync()
    wire.query("ROLLBACK TO s")
    rest = wire.execute("p", 5).sync()
    assert rest == ROWS[1:] or is_error(rest)


def test_a_portal_has_the_snapshot_of_its_bind(wire):
    """asyncpg's `await connection.cursor(query)` sends only Bind. A client may open one, delete the rows and then fetch
    them to archive them."""
    wire.query("BEGIN")
    wire.parse("SELECT * FROM t ORDER BY id").bind("p").sync()
    wire.query("DELETE FROM t")
    assert wire.execute("p", 10).sync() == ROWS


def test_a_prepared_statement_does_not_return_another_column_in_place_of_a_dropped_one(connect):
    """The types stay the same. A driver keeps the description from Prepare, and would take the credit for the debit.
    On 0A000 it prepares the statement again."""
    wire = Wire(connect())
    wire.query("CREATE TABLE entry (id int, debit bigint, credit bigint); INSERT INTO entry VALUES (1, 100, 7)")
    assert wire.parse("SELECT * FROM entry", "s").bind("", "s").execute().sync() == [("1", "100", "7")]
    assert Wire(connect()).query("ALTER TABLE entry DROP COLUMN debit, ADD COLUMN fee bigint DEFAULT 0") == []
    assert wire.bind("", "s").execute().sync() == ["0A000"]


def test_rows_without_columns_are_not_lost_when_fetched_in_parts(wire):
    query = "WITH changed AS (UPDATE t SET v = v + 1 RETURNING id) SELECT FROM changed"
    assert wire.parse(query).bind().execute().sync() == [()] * 3  # The control.
    assert wire.parse(query).bind().execute(rows=10).sync() == [()] * 3


def test_a_cursor_for_update_skips_rows_that_its_transaction_has_changed(wire):
    """A loop that changes rows ahead of its cursor would otherwise handle them again."""
    assert wire.query("BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id FOR UPDATE; FETCH 1 FROM c") == ROWS[:1]
    assert wire.query("UPDATE t SET v = v + 1 WHERE id = 2; FETCH ALL FROM c") == ROWS[2:]


def test_a_cursor_computes_and_prints_in_one_time_zone(wire):
    """After SET TIME ZONE a moment is printed in the new zone, so its date must not be taken in the old one."""
    wire.query("CREATE TABLE event (at timestamptz); INSERT INTO event VALUES ('2020-01-01 20:00+00')")
    wire.query("BEGIN; SET LOCAL TIME ZONE 'UTC'; DECLARE c CURSOR FOR SELECT at, at::date FROM event; SET LOCAL TIME ZONE 'Asia/Tokyo'")
    assert wire.query("FETCH c") in ([("2020-01-02 05:00:00+09", "2020-01-02")], [("2020-01-01 20:00:00+00", "2020-01-01")])


@pytest.mark.parametrize("write", ["UPDATE t SET v = v + 1 RETURNING *",
                                   "WITH u AS (UPDATE t SET v = v + 1 RETURNING *) SELECT * FROM u",
                                   "INSERT INTO t VALUES (1), (2), (3) ON CONFLICT (id) DO UPDATE SET v = t.v + 1 RETURNING *"],
                         ids=["update", "with", "upsert"])
def test_a_write_does_not_pass_over_rows_that_were_changed_after_its_bind(wire, write):
    """A statement passes over what its transaction has written since its view, so a write must not take that at Bind."""
    wire.query("BEGIN")
    wire.parse(write).bind("p").sync()
    wire.query("UPDATE t SET v = 100")
    assert wire.execute("p").sync() == [("1", "101"), ("2", "101"), ("3", "101")]
