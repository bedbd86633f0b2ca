"""Statements that once stored or returned something else than PostgreSQL 15, and a few that still do. Most of those about
cursors and READ COMMITTED are in the files for those."""
import psycopg
import pytest

from harness.wire import Wire


def test_a_default_does_not_pass_to_another_sequence_of_the_same_name(connect):
    """PostgreSQL refuses the DROP with 2BP01. If it passed, the refunds would be numbered from 1 again."""
    connection = connect()
    connection.execute("CREATE TABLE invoice (id serial); CREATE TABLE refund (id int DEFAULT nextval('invoice_id_seq'))")
    connection.execute("INSERT INTO refund DEFAULT VALUES")
    try:
        connection.execute("DROP TABLE invoice; CREATE TABLE invoice (id serial)")
    except psycopg.errors.DependentObjectsStillExist:
        pass
    try:
        connection.execute("INSERT INTO refund DEFAULT VALUES")
    except psycopg.Error:
        return
    assert connection.execute("SELECT id FROM refund ORDER BY id").fetchall() == [(1,), (2,)]


def test_an_upsert_does_not_change_a_row_that_its_statement_has_inserted(connect):
    """The amount would be booked twice."""
    connection = connect()
    connection.execute("CREATE TABLE total (id int PRIMARY KEY, amount int)")
    with pytest.raises(psycopg.errors.CardinalityViolation):
        connection.execute("WITH first AS (INSERT INTO total VALUES (1, 10) RETURNING *) INSERT INTO total SELECT * FROM first "
                           "ON CONFLICT (id) DO UPDATE SET amount = total.amount + excluded.amount")


@pytest.mark.parametrize("size, text", [("1e30", "888178419700125 PB"), ("1e40", "8881784197001252323389053 PB")], ids=["control", "over_38_digits"])
def test_pg_size_pretty_of_a_long_numeric(connect, size, text):
    """Of a numeric of over 38 digits, the coefficient holds only the sign."""
    assert connect().execute(f"SELECT pg_size_pretty({size})").fetchall() == [(text,)]


def test_the_statements_of_one_message_have_one_timestamp(connect):
    connection = connect()
    connection.execute("CREATE TABLE moment (at timestamptz)")
    note = "INSERT INTO moment VALUES (statement_timestamp()), (now()); SELECT pg_sleep(0.002)"
    for messages in 1, 2:
        connection.execute(f"BEGIN; {note}; {note}; COMMIT AND CHAIN; {note}; COMMIT; {note}")
        assert connection.execute("SELECT count(DISTINCT at) FROM moment").fetchall() == [(messages,)]


def test_a_cursor_shows_the_catalog_as_it_was_declared(connect):
    connection, other = connect(), connect()
    connection.execute("CREATE TABLE shown_dropped (a int CHECK (a > 0)); CREATE TABLE shown_kept (a int)")
    connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT relname::text FROM pg_class WHERE relname LIKE 'shown%' ORDER BY 1")
    connection.execute("DROP TABLE shown_dropped; CREATE TABLE shown_own (a int)")
    other.execute("CREATE TABLE shown_other (a int)")
    assert connection.execute("FETCH ALL c").fetchall() == [("shown_dropped",), ("shown_kept",)]


def test_copy_reads_lines_that_end_in_a_carriage_return(connect):
    connection = connect()
    connection.execute("CREATE TABLE line (a int)")
    with connection.cursor().copy("COPY line FROM STDIN") as copy:
        copy.write("1\r2\r")
    assert connection.execute("SELECT a FROM line ORDER BY a").fetchall() == [(1,), (2,)]


def test_a_prepared_literal_keeps_the_time_zone_in_which_it_was_written(connect):
    connection = connect()
    connection.execute("SET TIME ZONE 'UTC'")
    connection.pgconn.prepare(b"midnight", b"SELECT '2020-01-01'::timestamptz = '2020-01-01 00:00+00'")
    connection.execute("SET TIME ZONE 'Asia/Tokyo'")
    assert connection.pgconn.exec_prepared(b"midnight", []).get_value(0, 0) == b"t"


def test_do_nothing_does_not_wait_for_a_row_that_is_merely_locked(connect):
    holder, connection = connect(), connect()
    holder.execute("CREATE TABLE held (id int PRIMARY KEY); INSERT INTO held VALUES (1)")
    holder.execute("BEGIN; SELECT * FROM held FOR UPDATE")
    connection.execute("SET lock_timeout = '100ms'")
    assert connection.execute("INSERT INTO held VALUES (1) ON CONFLICT DO NOTHING").rowcount == 0


def test_a_widened_serial_keeps_the_limit_of_its_sequence(connect):
    connection = connect()
    connection.execute("CREATE TABLE ticket (id smallserial); ALTER TABLE ticket ALTER id TYPE int")
    connection.execute("SELECT setval('ticket_id_seq', 32767)")
    with pytest.raises(psycopg.errors.SequenceGeneratorLimitExceeded):
        connection.execute("INSERT INTO ticket DEFAULT VALUES")


def test_a_shared_sequence_gives_numbers_while_its_table_is_altered(connect):
    migration, connection = connect(), connect()
    migration.execute("CREATE TABLE debit (id serial); CREATE TABLE credit (id int DEFAULT nextval('debit_id_seq'))")
    migration.execute("BEGIN; ALTER TABLE debit ADD note text")
    connection.execute("SET lock_timeout = '100ms'")
    assert connection.execute("INSERT INTO credit DEFAULT VALUES").rowcount == 1


def test_a_table_can_be_renamed_while_a_portal_on_it_is_bound(connect):
    wire = Wire(connect())
    wire.query("CREATE TABLE old_name (id int); INSERT INTO old_name VALUES (1)")
    wire.query("BEGIN")
    wire.parse("SELECT * FROM old_name").bind("p").sync()
    answers = wire.query("ALTER TABLE old_name RENAME TO new_name"), wire.execute("p").sync()
    wire.close()
    assert answers == ([], [("1",)])


def test_a_chain_after_a_failed_read_only_transaction_may_write(connect):
    connection = connect()
    connection.execute("BEGIN READ ONLY")
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("SELECT 1 / 0")
    connection.execute("ROLLBACK AND CHAIN")
    assert connection.execute("SHOW transaction_read_only").fetchall() == [("off",)]
