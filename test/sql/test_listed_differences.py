"""The other entries under "Differences" in docs/sql.md that store or return something else than PostgreSQL 15 without an error,
and one wrong function. The differences of cursors and of READ COMMITTED are in the files for those."""
import psycopg
import pytest

from harness.marks import known_bug


@known_bug("txn 12")
def test_a_default_does_not_pass_to_another_sequence_of_the_same_name(connect):
    """PostgreSQL refuses the DROP with 2BP01. Here it passes, and the refunds are then numbered from 1 again."""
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
    """The amount is booked twice."""
    connection = connect()
    connection.execute("CREATE TABLE total (id int PRIMARY KEY, amount int)")
    with pytest.raises(psycopg.errors.CardinalityViolation):
        connection.execute("WITH first AS (INSERT INTO total VALUES (1, 10) RETURNING *) INSERT INTO total SELECT * FROM first "
                           "ON CONFLICT (id) DO UPDATE SET amount = total.amount + excluded.amount")


@pytest.mark.parametrize("size, text", [("1e30", "888178419700125 PB"), ("1e40", "8881784197001252323389053 PB")], ids=["control", "over_38_digits"])
def test_pg_size_pretty_of_a_long_numeric(connect, size, text):
    """Not listed. The sign of a numeric of over 38 digits is taken for its value."""
    assert connect().execute(f"SELECT pg_size_pretty({size})").fetchall() == [(text,)]
