"""Bad input gets a clear error or a closed connection, its transaction is rolled back, and nobody else notices."""
import random
import socket
import struct

import psycopg
import pytest

from .raw import Raw, frame, query
from .tools import parts

DEEP = 100_000


@pytest.fixture
def offender(dsn, connection):
    """A client that holds a lock and an uncommitted change, while a bystander has a transaction of its own open."""
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL); INSERT INTO t VALUES (1, 0), (2, 0)")
    connection.execute("BEGIN; UPDATE t SET n = 7 WHERE id = 2")
    with Raw(dsn) as raw:
        assert raw.send(query("BEGIN; UPDATE t SET n = 100 WHERE id = 1")).outcome() == []
        yield raw
    connection.execute("SET lock_timeout = '2min'; UPDATE t SET n = n + 1; COMMIT")
    assert connection.execute("SELECT * FROM t ORDER BY id").fetchall() == [(1, 1), (2, 8)]


BAD_STATEMENTS = {
    "syntax": (query("SELEKT 1"), ["42601"]),
    "open quote": (query("SELECT 'never closed"), ["42601"]),
    "not utf-8": (frame(b"Q", b"SELECT '\xff\xfe'\0"), ["22021"]),
    "no terminator": (frame(b"Q", b"SELECT 1"), ["08P01"]),
    "unsupported": (query("CREATE RULE x AS ON INSERT TO t DO NOTHING"), ["0A000"]),
    "deep sum": (query("SELECT 1" + " + 1" * DEEP), ["54001"]),
    "deep cast": (query("SELECT 1" + "::int" * DEEP), ["54001"]),
    "deep union": (query("SELECT 1" + " UNION SELECT 1" * DEEP), ["54001"]),
    "endless recursion": (query("WITH RECURSIVE r(n) AS (SELECT 1 FROM pg_am UNION ALL SELECT n FROM r) TABLE r"),
                          ["53200"]),
    "parameter longer than its message": (frame(b"B", b"\0\0\0\0\0\1\x7f\xff\xff\xff") + frame(b"S"), ["08P01"]),
    "function call": (frame(b"F", bytes(10)), ["0A000"]),
}


@pytest.mark.parametrize("case", BAD_STATEMENTS)
def test_a_bad_statement_fails_its_transaction_and_the_connection_goes_on(offender, case):
    message, expected = BAD_STATEMENTS[case]
    assert offender.send(message).outcome() == expected
    assert offender.send(query("SELECT 1")).outcome() == ["25P02"]
    assert offender.send(query("COMMIT; SELECT 1")).outcome() == []


@pytest.mark.parametrize("opening, closing", [("(", ")"), ("(SELECT ", ")"), ("NOT ", ""), ("abs(", ")")])
def test_an_expression_nested_100_000_deep(offender, opening, closing):
    # PostgreSQL's grammar itself gives up on these, with a syntax error.
    assert offender.send(query(f"SELECT {opening * DEEP}1{closing * DEEP}")).outcome() in (["54001"], ["42601"])


@pytest.mark.parametrize("message, state", [(frame(b"?"), "08P01"), (b"Q\0\0\0\3", "08P01"),
                                            (b"Q\x7f\xff\xff\xff", "54000"), (b"B\xff\xff\xff\xff", "54000")])
def test_a_message_that_cannot_be_framed_ends_the_connection(offender, message, state):
    assert offender.send(message).outcome() == [state, "closed"]


@pytest.mark.parametrize("line, state", [(b"9\n", "22P04"), (b"9\t9\t9\n", "22P04"), (b"nine\t9\n", "22P02"),
                                         (b"9\t99999999999\n", "22003"), (b"9\t\\N\n", "23502"), (b"5\t5\n", "23505")])
def test_a_bad_copy_line_loses_the_whole_copy(offender, line, state):
    assert offender.send(query("COPY t FROM STDIN")).outcome(until=b"G") == []
    assert offender.send(frame(b"d", b"5\t5\n" + line + b"6\t6\n") + frame(b"c")).outcome() == [state]
    assert offender.send(query("COMMIT")).outcome() == []


def test_the_error_of_a_bad_copy_line_says_where_it_is(connection):
    connection.execute("CREATE TABLE t (id int, n int)")
    with pytest.raises(psycopg.DataError) as raised, connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("1\t1\n2\ttwo\n")
    assert raised.value.diag.context == "COPY t, line 2, column n"


@pytest.mark.parametrize("last_words", [b"", query("COMMIT")[:-1], query("COPY t FROM STDIN") + frame(b"d", b"5\t5\n")],
                         ids=["idle", "in a message", "in a copy"])
def test_a_client_that_vanishes(offender, last_words):
    offender.send(last_words).vanish()


def test_clients_that_never_read_hold_up_nobody_and_take_little_memory(dsn, connection, primary_memory):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
    with connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{id}\n" for id in range(10_000)))
    before = primary_memory()
    deaf = [Raw(dsn).send(query("SELECT repeat('x', 100000) FROM t")) for _ in range(40)]  # 1 GB for each.
    for client in deaf:
        client.socket.recv(1, socket.MSG_PEEK)
    for id in range(200):
        connection.execute("DELETE FROM t WHERE id = %s", [id])
    assert primary_memory() - before < 100 << 20
    for client in deaf:
        client.vanish()


def test_noise_before_and_after_login(dsn, offender):
    noise, server = random.Random(1), parts(dsn)
    openings = [b"GET / HTTP/1.1\r\n\r\n", struct.pack("!II", 8, 2 << 16), struct.pack("!II", 9, 3 << 16) + b"\0"]
    for opening in openings + [noise.randbytes(100) for _ in range(20)]:
        with socket.create_connection((server["host"], server["port"]), timeout=120) as stranger:
            stranger.sendall(opening)
            assert stranger.recv(1) == b"E"
    for _ in range(200):
        kind = noise.choice([b"P", b"B", b"D", b"E", b"C"])
        body = bytes(noise.choice(b"\0\0\0\1\xffSP") for _ in range(noise.randrange(16)))
        assert "closed" not in offender.send(frame(kind, body) + frame(b"S")).outcome()
