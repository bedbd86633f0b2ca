"""The values in the change feed are PostgreSQL's, in either form and at any length."""
import contextlib
import random

import pytest

from chaos.connection import Lost, Refused
from chaos.feed import Consumer, rows_in
from harness import eventually
from operations.test_changing_publications import MAKE_SLOT

VALUES = """(-3)::int2, 4::int4, -5::int8, 1.50::numeric(8, 2), 0.1::float4, 1e-300::float8 / 3, true, 'é'::text, 'a'::char(3),
    'b'::varchar(9), '\\x00ff'::bytea, '2020-02-29'::date, '1:02:03.4'::time, '0001-01-01 BC'::timestamp, now(), 'infinity'::timestamptz,
    '-1 mon 2 days -3.5 s'::interval, gen_random_uuid(), '{"a":  1}'::json, '{"a": [1.0]}'::jsonb, '10.0.0.1/8'::inet,
    '10/8'::cidr, ARRAY[1, NULL], ARRAY['a b', ''], ARRAY[now()], ARRAY['x']::char(2)[], '{}'::numeric[], 'n'::name, 7::oid,
    '1/A'::pg_lsn, convert_to(repeat('ab', 900000), 'UTF8'), repeat('cd', 900000)"""


def first_transaction(dsn, options=""):
    with contextlib.closing(Consumer(dsn)) as consumer:
        consumer.start("s", "p", options=options)
        return [rows_in(message) for message in next(consumer.transactions(120))[1] if message[:1] in b"IUD"]


@pytest.fixture
def published(start_cluster):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE PUBLICATION p FOR ALL TABLES")
    return cluster


def test_binary_values_are_those_of_a_binary_query(published):
    with published.connect() as connection:
        columns = ", ".join(f"c{n}" for n in range(len(connection.execute(f"SELECT {VALUES}").description)))
        connection.execute(MAKE_SLOT.format("s"))
        connection.execute(f"CREATE TABLE t AS SELECT * FROM (SELECT {VALUES}) v ({columns})")
        queried = connection.execute("TABLE t", binary=True).pgresult
        row = [queried.get_value(0, column) for column in range(queried.nfields)]
    with pytest.raises(Refused, match="42601"):
        first_transaction(published.dsn, ", binary 'perhaps'")
    assert first_transaction(published.dsn, ", binary 'True', streaming 'on', messages") == [{"N": row}]


def test_an_update_gives_all_values_of_a_row_that_postgresql_would_not_toast(published):
    published.sql("CREATE TABLE t (id int PRIMARY KEY, n int, memo text); INSERT INTO t VALUES (1, 0, repeat('x', 1900))")
    published.sql(MAKE_SLOT.format("s"))
    published.sql("UPDATE t SET n = 1 WHERE id = 1")
    assert first_transaction(published.dsn) == [{"N": ["1", "1", 1900 * "x"]}]


@pytest.mark.parametrize(("update", "memo"), [
    ("UPDATE t SET n = 1", ...), ("UPDATE t SET n = 1, memo = memo || ''", 3000 * "x"),
    ("UPDATE t SET n = 1, memo = DEFAULT WHERE id = 1", 3000 * "x"),
    ("INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1, memo = excluded.memo", 3000 * "x"),
    ("MERGE INTO t USING (SELECT 1 AS id) s ON s.id = t.id WHEN MATCHED THEN UPDATE SET n = 1, memo = repeat('x', 3000)", 3000 * "x")],
    ids=["left alone", "touched", "default", "upsert", "merge"])
def test_an_update_gives_a_long_value_that_it_assigns(published, update, memo):
    published.sql("CREATE TABLE t (id int PRIMARY KEY, n int, memo text DEFAULT repeat('x', 3000)); INSERT INTO t VALUES (1, 0)")
    published.sql(MAKE_SLOT.format("s"))
    published.sql(update)
    assert first_transaction(published.dsn) == [{"N": ["1", "1", memo]}]


def test_a_consumer_that_may_only_read_gets_a_message_with_a_very_long_prefix(published):
    published.sql("CREATE ROLE scribe LOGIN REPLICATION PASSWORD 'a long enough secret'")
    published.sql(MAKE_SLOT.format("s"))
    published.sql("SELECT pg_logical_emit_message(true, repeat('p', 30000000), repeat('c', 100000))")
    with contextlib.closing(Consumer(f"{published.dsn} user=scribe password='a long enough secret'")) as consumer:
        consumer.start("s", "p", options=", messages")
        _, [message] = next(consumer.transactions(120))
    assert message.endswith(30_000_000 * b"p" + b"\0" + (100_000).to_bytes(4, "big") + 100_000 * b"c")


@pytest.mark.parametrize(("columns", "size"), [(1, 16_700_000), (600, 27_000)])
def test_a_consumer_that_may_only_read_gets_several_of_the_longest_rows(published, columns, size):
    scan = random.Random(1).randbytes(size)
    published.sql(f"""CREATE TABLE t (id int PRIMARY KEY{"".join(f", c{n} bytea" for n in range(columns))});
                      CREATE ROLE scribe LOGIN REPLICATION PASSWORD 'a long enough secret'; GRANT SELECT ON t TO scribe""")
    published.sql(MAKE_SLOT.format("s"))
    published.sql(f"INSERT INTO t SELECT generate_series(1, 2){columns * ', %(scan)b'}", {"scan": scan})
    rows = first_transaction(f"{published.dsn} user=scribe password='a long enough secret'")
    assert [row["N"][0] for row in rows if row["N"][1:] == columns * ["\\x" + scan.hex()]] == ["1", "2"]


def test_a_stream_is_cancelled_within_a_long_value_that_nobody_reads(published):
    published.sql(MAKE_SLOT.format("s"))
    published.sql("CREATE TABLE t AS SELECT convert_to(repeat('x', 15000000), 'UTF8')")
    with contextlib.closing(Consumer(published.dsn)) as deaf:
        deaf.start("s", "p")
        eventually(lambda: published.sql("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"))
        eventually(lambda: published.sql("SELECT active FROM pg_replication_slots") == [(False,)], timeout_s=20)
        with pytest.raises((Lost, Refused)):
            next(deaf.transactions(60))
    assert len(first_transaction(published.dsn)[0]["N"][0]) == 30_000_002


@pytest.mark.parametrize("value", ["'-2562047788:00:54.775807'::interval - '1 us'::interval",
                                   "json_build_object('body', (repeat('[', 1000) || repeat(']', 1000))::json)"],
                         ids=["least_interval", "deep_json"])
def test_a_value_that_cannot_be_converted_reaches_a_binary_consumer(published, value):
    published.sql(MAKE_SLOT.format("s"))
    published.sql(f"CREATE TABLE t AS SELECT {value} AS c")
    assert len(first_transaction(published.dsn, ", binary 'on'")) == 1
