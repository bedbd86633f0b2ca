"""What a Sync, the end of a COPY and an exported snapshot do to the messages around them."""
import psycopg

from harness import eventually

from .raw import SYNC, Raw, bind, execute, frame, parse, query, run

FLUSH = frame(b"H")


def backend_id(client):
    return int(client.send(query("SELECT pg_backend_pid()")).answer().split("D(")[1].split(")")[0])


def shown(connection, column, pid):
    return connection.execute(f"SELECT (SELECT {column} FROM pg_stat_activity WHERE pid = {pid})").fetchone()[0]


def test_requests_that_arrive_with_the_end_of_a_copy_are_answered(dsn, connection):
    connection.execute("CREATE TABLE wallet (id int PRIMARY KEY); INSERT INTO wallet VALUES (1); CREATE TABLE entry (id int)")
    read = bind("read", [1]) + execute() + SYNC
    with Raw(dsn) as client:
        client.send(parse("SELECT id FROM wallet WHERE id = $1", "read") + query("BEGIN")).answer()
        client.send(read + query("COPY entry FROM STDIN")).outcome(until=b"G")
        assert client.send(frame(b"d", b"1\n") + frame(b"c") + read * 3).answer() == "C(COPY 1) Z(T)"
        assert [client.answer() for _ in range(3)] == ["2 D(1) C(SELECT 1) Z(T)"] * 3


def test_a_session_is_active_while_its_sync_waits_for_a_lock(dsn, connection):
    connection.execute("""CREATE TABLE entry (id int);
        CREATE OR REPLACE FUNCTION queue_up() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER queue_up AFTER INSERT ON entry DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION queue_up();
        SELECT pg_advisory_lock(1)""")
    with Raw(dsn) as client:
        pid = backend_id(client)
        assert client.send(run("INSERT INTO entry VALUES (1)") + FLUSH).outcome(until=b"C") == []
        eventually(lambda: shown(connection, "state", pid) == "idle in transaction")
        client.send(SYNC)
        eventually(lambda: shown(connection, "state || ' ' || wait_event_type", pid) == "active Lock")
        connection.execute("SELECT pg_advisory_unlock(1)")
        assert client.outcome() == []


def test_a_record_does_not_join_the_transaction_of_an_exported_snapshot(dsn, connection):
    connection.execute("CREATE TABLE progress (step int)")
    with Raw(psycopg.conninfo.make_conninfo(dsn, replication="database")) as consumer:
        consumer.send(parse("BEGIN", "begin") + parse("INSERT INTO progress VALUES (1)", "note") + SYNC).answer()
        assert consumer.send(query("CREATE_REPLICATION_SLOT export TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT")).outcome() == []
        assert consumer.send(bind("begin") + execute() + bind("note") + execute() + SYNC).outcome() == []
        assert consumer.send(query("COMMIT")).answer() == "C(COMMIT) Z(I)"
    assert connection.execute("TABLE progress").fetchall() == [(1,)]
