"""Statements that once stored or returned something else than PostgreSQL 15, without an error. Those of cursors and of
READ COMMITTED are in the files for those."""
import psycopg
import pytest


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
