"""Schema changes and the sequences of serial columns."""
import concurrent.futures
import contextlib

import psycopg


def test_the_catalog_shows_the_default_that_is_in_force(cluster):
    """After SET DEFAULT on a serial column, inserts use the new default, so the catalog must not go on showing the
    column's own sequence."""
    cluster.sql("CREATE TABLE invoice (id serial)")
    cluster.sql("CREATE TABLE credit_note (id serial)")
    cluster.sql("ALTER TABLE credit_note ALTER id SET DEFAULT nextval('invoice_id_seq')")
    cluster.sql("INSERT INTO invoice DEFAULT VALUES")
    assert cluster.sql("INSERT INTO credit_note DEFAULT VALUES RETURNING id") == [(2,)]
    shown = cluster.sql("SELECT column_default FROM information_schema.columns WHERE table_name = 'credit_note'")[0][0]
    assert "invoice_id_seq" in shown


def test_a_default_does_not_pass_to_another_sequence(cluster):
    """PostgreSQL refuses with 2BP01 to drop a table whose sequence another table's default uses. If it were made anew,
    that default would draw from the new sequence, and repeat its numbers."""
    cluster.sql("CREATE TABLE sale (id serial)")
    cluster.sql("CREATE TABLE refund (id int DEFAULT nextval('sale_id_seq'))")
    cluster.sql("INSERT INTO refund DEFAULT VALUES")
    with contextlib.suppress(psycopg.Error):
        cluster.sql("DROP TABLE sale")
        cluster.sql("CREATE TABLE sale (id serial)")
    with contextlib.suppress(psycopg.Error):
        cluster.sql("INSERT INTO refund DEFAULT VALUES")
    assert cluster.sql("SELECT id FROM refund GROUP BY id HAVING count(*) > 1") == []


def test_no_number_repeats_after_restart_identity(cluster):
    """nextval waits for a TRUNCATE ... RESTART IDENTITY that is under way, as in PostgreSQL. Otherwise it would give a number
    of the old counter to a row that is inserted after the truncation, and the new counter would give that number again."""
    cluster.sql("CREATE TABLE ticket (id serial)")
    cluster.sql("INSERT INTO ticket DEFAULT VALUES")

    def insert_as_an_orm_does():
        with cluster.connect() as connection, connection.transaction():
            number = connection.execute("SELECT nextval('ticket_id_seq')").fetchone()[0]
            connection.execute("INSERT INTO ticket VALUES (%s)", (number,))

    with cluster.connect() as other, concurrent.futures.ThreadPoolExecutor(1) as pool:
        other.execute("BEGIN")
        other.execute("TRUNCATE ticket RESTART IDENTITY")
        inserting = pool.submit(insert_as_an_orm_does)
        concurrent.futures.wait([inserting], timeout=3)
        other.execute("COMMIT")
        inserting.result(30)
    cluster.sql("INSERT INTO ticket SELECT FROM generate_series(1, 3)")
    assert cluster.sql("SELECT id FROM ticket GROUP BY id HAVING count(*) > 1") == []
