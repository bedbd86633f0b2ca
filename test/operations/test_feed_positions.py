"""SQL shows one scale of positions. A stream from one of them gives just what its snapshot lacks, or an error (N7, RP9)."""
import contextlib
import itertools
import re

import pytest

from chaos.connection import Refused
from chaos.feed import Consumer, rows_in
from harness import Background, Cluster, eventually
from operations.test_standby_reads import first_reader, one

MAKE_SLOT = "SELECT pg_create_logical_replication_slot('{}', 'pgoutput')"
PUBLISH = "CREATE PUBLICATION books FOR TABLE payment"
PAY = "INSERT INTO payment DEFAULT VALUES RETURNING id"


@pytest.fixture(name="source", scope="module")
def source_cluster():
    with Cluster(memory_nodes=0) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def empty_books(source):
    source.sql("CREATE TABLE payment (id serial PRIMARY KEY, memo text)")
    yield
    await_idle_slots(source)
    source.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    source.sql("DROP PUBLICATION IF EXISTS books; DROP TABLE payment")


def await_idle_slots(cluster):
    eventually(lambda: cluster.sql("SELECT 1 FROM pg_replication_slots WHERE active") == [])


def number_of(position):
    high, low = position.split("/")
    return int(high, 16) << 32 | int(low, 16)


def note(session, function="pg_current_wal_lsn"):
    return number_of(one(session, f"SELECT {function}()::text"))


def copy(session):
    return [id for (id,) in session.execute("SELECT id FROM payment")]


def stream(cluster, position):
    """The payments from there on, up to one that it makes itself."""
    await_idle_slots(cluster)
    [(last,)] = cluster.sql(PAY)
    with contextlib.closing(Consumer(cluster.dsn)) as consumer:
        consumer.start("connector", "books", position)
        ids = (int(rows_in(message)["N"][0]) for _, messages in consumer.transactions(seconds=60)
               for message in messages if message[:1] == b"I")
        return [*itertools.takewhile(last.__ne__, ids), last]


def identify(cluster):
    with cluster.connect(replication="database") as session:
        return number_of(session.execute("IDENTIFY_SYSTEM").fetchone()[2])


def pay(cluster, stopping):
    """Short and long ones, which the feed stores in different ways."""
    with cluster.connect() as session:
        while not stopping.is_set():
            session.execute("INSERT INTO payment (memo) VALUES (repeat('m', (4000 * random())::int))")


@pytest.mark.parametrize("function", ["pg_current_wal_lsn", "pg_last_wal_replay_lsn"], ids=["primary", "standby"])
def test_a_copy_and_a_stream_from_its_position_have_each_payment_once(source, function):
    source.sql(PUBLISH)
    source.sql(MAKE_SLOT.format("connector"))
    copies = []
    session = source.connect() if function == "pg_current_wal_lsn" else first_reader(source)
    payers = Background(lambda: pay(source, payers.stopping), count=3)
    with session, payers:
        for _ in range(3):
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            before, copied = note(session, function), copy(session)
            eventually(lambda old=copied: source.sql("SELECT count(*) FROM payment")[0][0] > len(old) + 20)
            assert note(session, function) == before
            session.execute("COMMIT")
            position, in_one_statement = session.execute(f"SELECT {function}()::text, ARRAY(SELECT id FROM payment)").fetchone()
            copies += [(before, copied), (number_of(position), in_one_statement)]
    for position, copied in copies:
        streamed = stream(source, position)
        assert sorted(copied + streamed) == [id for (id,) in source.sql("SELECT id FROM payment ORDER BY id")]


def test_everything_shows_the_same_position_and_a_slot_that_has_caught_up_has_no_lag(source):
    source.sql(PUBLISH)
    source.sql(MAKE_SLOT.format("connector"))
    lag = "SELECT pg_wal_lsn_diff(pg_current_wal_lsn(), confirmed_flush_lsn) FROM pg_replication_slots"
    assert source.sql(lag) == [(0,)]
    log_before = source.sql("SELECT spillway_log_position()")
    source.sql("INSERT INTO payment (memo) VALUES (repeat('m', 1000))")
    assert 1000 < source.sql(lag)[0][0] < 1100
    assert source.sql("SELECT spillway_log_position()") > log_before
    with source.connect() as primary, first_reader(source) as standby, contextlib.closing(Consumer(source.dsn)) as consumer:
        consumer.start("connector", "books")
        end, _ = next(consumer.transactions(seconds=60))
        names = "pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn", "spillway_feed_lsn"
        assert {note(primary, name) for name in names} | {identify(source)} == {end}
        assert {note(standby, name) for name in (*names, "pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn")} == {end}
        assert primary.execute("SELECT pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()").fetchall() == [(None, None)]
        consumer.confirm(end)
        eventually(lambda: source.sql(lag) == [(0,)])


@pytest.mark.parametrize("other_slot", [False, True], ids=["no_slot", "another_slot"])
@pytest.mark.parametrize("steps", [[MAKE_SLOT.format("connector"), PUBLISH], [PUBLISH, MAKE_SLOT.format("connector")]],
                         ids=["slot_first", "publication_first"])
def test_a_position_from_before_the_slot_is_refused_if_a_payment_came_in_between(source, other_slot, steps):
    if other_slot:
        source.sql(MAKE_SLOT.format("other"))
    with source.connect() as session:
        session.execute(PAY)
        position = note(session)
        for statement in PAY, *steps:
            session.execute(statement)
    with pytest.raises(Refused, match="55000"):
        stream(source, position)


def test_a_position_from_before_the_publication_is_refused_if_a_payment_came_in_between(source):
    """The second payment leaves no trace in the feed, since the first has left the same (FL5)."""
    source.sql(MAKE_SLOT.format("connector"))
    with source.connect() as session:
        session.execute(PAY)
        position = note(session)
        session.execute(PAY)
        session.execute(PUBLISH)
        later = note(session)
    assert len(stream(source, later)) == 1
    source.run("switchover")
    with pytest.raises(Refused, match="55000") as refusal:
        stream(source, position)
    assert re.search('publication "books" (may lack|lacks) changes', str(refusal.value))


def test_a_writer_that_is_older_than_the_publication_is_not_skipped_either(source):
    source.sql(MAKE_SLOT.format("connector"))
    with contextlib.ExitStack() as sessions:
        reader, *writers = (sessions.enter_context(source.connect()) for _ in range(13))
        for writer in writers:
            writer.execute("BEGIN")
            writer.execute(PAY)
        reader.execute(PUBLISH)
        for writer in writers[:-1]:
            writer.execute("COMMIT")
        position = note(reader)
        writers[-1].execute("COMMIT")
    with pytest.raises(Refused, match="55000"):
        stream(source, position)


def test_a_new_slot_starts_where_identify_system_and_its_own_snapshot_say(source):
    source.sql(PUBLISH)
    source.sql(PAY)
    position = identify(source)
    source.sql(MAKE_SLOT.format("connector"))
    assert len(stream(source, position)) == 1

    await_idle_slots(source)
    source.sql("SELECT pg_drop_replication_slot('connector')")
    source.sql(PAY)
    with source.connect(replication="database") as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        start = session.execute("CREATE_REPLICATION_SLOT connector LOGICAL pgoutput USE_SNAPSHOT").fetchone()[1]
        source.sql(PAY)
        assert note(session) == number_of(start)


def test_a_snapshot_keeps_its_position_while_the_feed_moves_to_other_trees(source):
    source.sql(PUBLISH)
    source.sql(MAKE_SLOT.format("connector"))
    source.sql(PAY)
    source.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
    source.sql("SELECT pg_reload_conf()")
    with source.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        position = note(session)

        def is_lost_after_more_payments():
            source.sql("INSERT INTO payment (memo) VALUES (repeat('m', 1100000))")
            return source.sql("SELECT wal_status FROM pg_replication_slots") == [("lost",)]

        eventually(is_lost_after_more_payments)
        source.sql("ALTER SYSTEM RESET max_slot_wal_keep_size")
        source.sql("SELECT pg_reload_conf()")
        assert note(session) == position
        with pytest.raises(Refused, match="55000"):
            stream(source, position)


def fill_until_the_position_has_risen(cluster, by):
    """With rows that nobody publishes."""
    cluster.sql("CREATE TABLE IF NOT EXISTS filler (memo text)")
    with cluster.connect() as session:
        start = note(session)
        session.execute(f"INSERT INTO filler SELECT md5(n::text) FROM generate_series(1, {by // 32}) n")
        eventually(lambda: note(session) >= start + by)
        return note(session)


def test_any_write_moves_the_position_and_costs_a_slot_nothing():
    with Cluster(memory_nodes=0, standbys=0) as cluster:
        cluster.sql(f"CREATE TABLE payment (id serial PRIMARY KEY, memo text); {PUBLISH}")
        cluster.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
        without_slot = fill_until_the_position_has_risen(cluster, 1 << 20)
        [(start,)] = cluster.sql("SELECT lsn::text FROM pg_create_logical_replication_slot('idle', 'pgoutput')")
        assert number_of(start) > without_slot
        for _ in range(3):
            cluster.sql(PAY)
            fill_until_the_position_has_risen(cluster, 2 << 20)
        cluster.run("down")
        cluster.up()
        fill_until_the_position_has_risen(cluster, 1 << 20)
        assert cluster.sql("SELECT wal_status, safe_wal_size > 1000000 FROM pg_replication_slots") == [("reserved", True)]
        cluster.sql("SELECT pg_drop_replication_slot('idle')")
        fill_until_the_position_has_risen(cluster, 1 << 20)


def test_an_idle_slot_starts_where_identify_system_says_after_a_full_stop(source):
    source.sql(PUBLISH)
    source.sql(MAKE_SLOT.format("connector"))
    source.run("down")
    source.up()
    assert len(stream(source, identify(source))) == 1
