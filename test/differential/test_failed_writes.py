"""A write that fails returns no row, since a client may take the first row for its answer."""
import pytest
from psycopg import pq

LEDGER = """CREATE TABLE wallet (id int PRIMARY KEY, balance int CHECK (balance >= 0));
    CREATE TABLE payment (id int PRIMARY KEY, wallet int REFERENCES wallet);
    INSERT INTO wallet VALUES (1, 100), (2, 10), (3, 100); INSERT INTO payment VALUES (1, 1);
    CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'frozen'; END $$;
    CREATE TRIGGER frozen AFTER UPDATE ON wallet FOR EACH ROW WHEN (new.id = 3) EXECUTE FUNCTION refuse();
    PREPARE pay AS INSERT INTO payment VALUES (2, $1) RETURNING id; SET work_mem = '64kB'"""


def answers(connection, text, is_extended):
    """Each row as it comes, and the SQLSTATE of an error."""
    raw = connection.pgconn
    raw.send_query_params(text.encode(), []) if is_extended else raw.send_query(text.encode())
    raw.set_single_row_mode()
    found = []
    while (result := raw.get_result()) is not None:
        if result.status == pq.ExecStatus.SINGLE_TUPLE:
            found.append([result.get_value(0, column) for column in range(result.nfields)])
        elif result.status == pq.ExecStatus.FATAL_ERROR:
            found.append(result.error_field(pq.DiagnosticField.SQLSTATE).decode())
    return found


@pytest.mark.parametrize("is_extended", [False, True], ids=["simple", "extended"])
@pytest.mark.parametrize("text, sqlstate", [
    ("INSERT INTO payment VALUES (2, 404) RETURNING id", "23503"),
    ("INSERT INTO payment VALUES (2, 1), (1, 1) RETURNING id", "23505"),
    ("INSERT INTO payment SELECT 60000 - n, 1 FROM generate_series(1, 59999) n RETURNING id, repeat('x', 50)", "23505"),
    ("INSERT INTO payment VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET wallet = 404 RETURNING id", "23503"),
    ("UPDATE wallet SET balance = balance - 1 WHERE id = 3 RETURNING balance", "P0001"),
    ("UPDATE wallet SET balance = balance - 50 WHERE id IN (1, 2) RETURNING balance", "23514"),
    ("DELETE FROM wallet WHERE id = 1 RETURNING balance", "23503"),
    ("WITH made AS (INSERT INTO payment VALUES (2, 404) RETURNING id) SELECT id FROM made", "23503"),
    ("WITH held AS (SELECT FROM wallet FOR UPDATE), made AS (INSERT INTO payment VALUES (1, 1)) SELECT 1 FROM held", "23505"),
    ("EXECUTE pay(404)", "23503"),
    ("EXPLAIN ANALYZE INSERT INTO payment VALUES (2, 404)", "23503")])
def test_a_write_that_fails_returns_no_row(twins, text, sqlstate, is_extended):
    twins.check(LEDGER)
    assert answers(twins.spillway, text, is_extended) == answers(twins.postgres, text, is_extended) == [sqlstate]


def test_rows_that_wait_on_disk_all_arrive_in_order(twins):
    twins.check(LEDGER)
    text = "INSERT INTO payment SELECT n, 1 FROM generate_series(2, 20000) n RETURNING id, md5(id::text), NULL::int, ARRAY[id]"
    assert answers(twins.spillway, text, True) == answers(twins.postgres, text, True)
