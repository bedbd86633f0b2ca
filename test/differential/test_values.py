"""Values at the edges of what functions, prepared statements and errors take."""
from itertools import product

import psycopg
import pytest

from .test_reports import compare_all


def test_square_roots_next_to_a_half(twins):
    compare_all(twins, [f"SELECT sqrt({root * root} {sign} {root}e-{scale})"
                        for root, sign, scale in product([1, 2, 7], "+-", [15, 16, 30, 200, 1000])])


def test_base64_with_any_padding(twins):
    compare_all(twins, [f"SELECT decode('{''.join(parts)}', 'base64')"
                        for parts in product(["", "Y", "YQ", "YWJj", "=", "==", " ", "."], repeat=3)])


@pytest.mark.parametrize("by_protocol", [False, True])
def test_a_prepared_label_keeps_its_value_and_no_other_text_does(twins, by_protocol):
    twins.check("CREATE TYPE state AS ENUM ('open'); CREATE TABLE entry (given state, usual state)")
    twins.check("CREATE VIEW last AS SELECT NULL::state AS s")
    text = "INSERT INTO entry (given) VALUES ('open') RETURNING given, '{open}'::state[], usual, (SELECT s FROM last)"
    servers = [twins.spillway.pgconn, twins.postgres.pgconn]
    for server in servers:
        server.prepare(b"q", text.encode()) if by_protocol else server.exec_(f"PREPARE q AS {text}".encode())

    def answers(*columns):
        results = (server.exec_prepared(b"q", []) if by_protocol else server.exec_(b"EXECUTE q") for server in servers)
        return {tuple(result.get_value(0, column) for column in columns) for result in results}

    twins.check("ALTER TYPE state RENAME VALUE 'open' TO 'old'")
    assert answers(0, 1) == {(b"old", b"{old}")}
    twins.check("ALTER TYPE state ADD VALUE 'open'")
    assert answers(0, 1) == {(b"old", b"{old}")}
    assert {server.exec_params(text.encode(), []).get_value(0, 0) for server in servers} == {b"open"}
    twins.check("ALTER TABLE entry ALTER usual SET DEFAULT 'open'; CREATE OR REPLACE VIEW last AS SELECT 'open'::state AS s")
    assert answers(2, 3) == {(b"open", b"open")}


def test_a_label_that_was_rolled_back_does_not_become_the_next_one(twins):
    twins.check("CREATE TYPE state AS ENUM ('open')")
    server = twins.spillway.pgconn
    server.exec_(b"BEGIN; ALTER TYPE state ADD VALUE 'lost'; PREPARE q AS SELECT 'lost'::state; ROLLBACK")
    twins.check("ALTER TYPE state ADD VALUE 'paid'")
    assert server.exec_(b"EXECUTE q").error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"22P02"


@pytest.mark.parametrize("lead", ["", "a", "aa"])
def test_a_long_error_ends_with_a_whole_character(twins, lead):
    result = twins.spillway.pgconn.exec_(f"SELECT '{lead}{'€' * 4000}'::int".encode())
    assert result.error_field(psycopg.pq.DiagnosticField.MESSAGE_PRIMARY).decode().endswith("€")
