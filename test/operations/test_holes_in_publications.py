"""A consumer gets each change as it was made, or an error (N7). These are entries of docs/known-issues.md."""
import contextlib

import pytest
from test_change_feed import next_changes
from test_changing_publications import MAKE_SLOT, books, fed  # noqa: F401

from chaos.connection import Refused
from chaos.feed import Consumer
from harness.marks import known_bug

PUBLISH = "CREATE PUBLICATION {} FOR TABLE u, last_word"


@pytest.mark.parametrize(("statements", "publication"), [
    pytest.param([f"DROP PUBLICATION p; INSERT INTO u VALUES (1); {PUBLISH.format('p')}"], "p",
                 id="made anew", marks=known_bug("a publication that is made anew", strict=False)),
    pytest.param(["INSERT INTO u VALUES (1)", PUBLISH.format("q")], "q",
                 id="backlog", marks=known_bug("a backlog older than its publication", strict=False))])
def test_no_change_is_skipped_in_silence(books, statements, publication):  # noqa: F811
    for statement in statements:
        books.sql(statement)
    with contextlib.suppress(Refused):
        assert fed(books, publication=publication) == [["N1"]]


@known_bug("a gap that is none", strict=False)
def test_a_slot_that_is_younger_than_its_publication_meets_no_gap(books):  # noqa: F811
    with books.connect() as writer:
        writer.execute("BEGIN; INSERT INTO u VALUES (1)")
        books.sql("DROP PUBLICATION p")
        writer.execute("INSERT INTO u VALUES (2)")
        books.sql("CREATE PUBLICATION p FOR TABLE last_word")
        with books.connect(options="-c statement_timeout=30s") as consumer:
            consumer.execute(MAKE_SLOT.format("new"))
        writer.execute("COMMIT")
    assert fed(books, "new") == []


@known_bug("a partition's generated key", strict=False)
def test_a_row_that_goes_by_its_root_has_the_columns_of_that(books):  # noqa: F811
    books.sql("""CREATE TABLE w (day int, a int, g int GENERATED ALWAYS AS (a * 100) STORED, amount int) PARTITION BY RANGE (day);
                 CREATE TABLE w1 PARTITION OF w (PRIMARY KEY (g)) DEFAULT;
                 CREATE PUBLICATION q FOR TABLE w WITH (publish_via_partition_root)""")
    books.sql(MAKE_SLOT.format("new"))
    books.sql("INSERT INTO w (day, a, amount) VALUES (1, 2, 3)")
    with contextlib.closing(Consumer(books.dsn)) as consumer:
        consumer.start("new", "q")
        assert [list(rows["N"]) for _, rows in next_changes(consumer)] == [["1", "2", "3"]]
