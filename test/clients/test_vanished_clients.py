"""A client whose machine dies says nothing. It must lose its locks, and one that is merely slow must not."""
import ctypes
import fcntl
import socket
import struct
import termios
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually

from .raw import Raw, frame, query, run

SO_ATTACH_FILTER = 26
# N13 allows 3 s, and the chaos suite times that. This is far below the 25 s that hold for a client in nobody's way.
PATIENT = "-c lock_timeout=8s"


def go_deaf(connection):
    """From now on the client's kernel drops whatever arrives, and so acknowledges nothing, like a dead machine."""
    nothing = bytes(4)  # Until all that it has sent is acknowledged, it would give signs of life by sending it again.
    eventually(lambda: fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, nothing) == nothing)
    lose_packets(connection, percent=100)


def lose_packets(connection, percent):
    """Of those that arrive. The filter draws a number, and compares it."""
    steps = [(0x20, 0, 0, 0xFFFFF038), (0x25, 0, 1, percent * 0xFFFFFFFF // 100), (0x06, 0, 0, 0xFFFFFFFF), (0x06, 0, 0, 0)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as same:
        same.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HL", len(steps), ctypes.addressof(program)))


def make_rows(cluster, table, count):
    cluster.sql(f"CREATE TABLE {table} (id int PRIMARY KEY, n int DEFAULT 0); INSERT INTO {table} SELECT generate_series(0, {count - 1})")


def run_side_by_side(cluster, statements):
    def run_one(text):
        with cluster.connect(options=PATIENT) as other:
            other.execute(text)

    with ThreadPoolExecutor(len(statements)) as pool:
        list(pool.map(run_one, statements))


def count_sessions(cluster, condition):
    return cluster.sql(f"SELECT count(*) FROM pg_stat_activity WHERE pid != pg_backend_pid() AND {condition}")[0][0]


def test_a_silent_client_loses_its_locks_and_one_that_only_stops_reading_keeps_them(cluster):
    cluster.sql("CREATE TABLE rows (name text PRIMARY KEY, owner text)")
    cluster.sql("INSERT INTO rows (name) VALUES ('idle'), ('short reply'), ('long reply'), ('slow')")
    cluster.sql("CREATE TABLE gate (id int PRIMARY KEY)")
    clients = {}
    for (name,) in cluster.sql("SELECT name FROM rows"):
        clients[name] = cluster.connect()
        clients[name].execute("BEGIN")
        clients[name].execute("UPDATE rows SET owner = 'first' WHERE name = %s", [name])

    slow = clients.pop("slow")
    slow.pgconn.send_query(b"SELECT repeat('s', 1000000)")
    with cluster.connect() as gatekeeper, gatekeeper.transaction():  # It holds back the replies.
        gatekeeper.execute("TRUNCATE gate")
        clients["short reply"].pgconn.send_query(b"SELECT count(*) FROM gate")
        clients["long reply"].pgconn.send_query(b"SELECT count(*), repeat('l', 10000000) FROM gate")
        for client in clients.values():
            go_deaf(client)

    def take(name):
        with cluster.connect(options="-c lock_timeout=50s") as other:
            other.execute("UPDATE rows SET owner = 'second' WHERE name = %s", [name])

    with ThreadPoolExecutor() as pool:
        list(pool.map(take, clients))

    assert len(slow.pgconn.get_result().get_value(0, 0)) == 1000000
    assert slow.pgconn.get_result() is None
    slow.execute("COMMIT")
    assert dict(cluster.sql("SELECT name, owner FROM rows")) == dict.fromkeys(clients, "second") | {"slow": "first"}


def test_a_silent_client_loses_every_kind_of_lock_whatever_it_was_doing(cluster):
    make_rows(cluster, "held", 8)
    cluster.sql("CREATE TABLE locked (id int); CREATE TABLE was_read (id int); CREATE TABLE copied (id int)")
    row = "UPDATE held SET n = n + 1 WHERE id = {}".format
    cases = [(query("BEGIN; LOCK locked"), "SELECT FROM locked"),
             (query("BEGIN; SELECT FROM was_read"), "TRUNCATE was_read"),
             (query("BEGIN; SELECT pg_advisory_xact_lock(1)"), "SELECT pg_advisory_lock(1)"),
             (query("SELECT pg_advisory_lock(2)"), "SELECT pg_advisory_lock(2)"),
             (query("BEGIN; SELECT FROM held WHERE id = 0 FOR SHARE"), row(0)),
             (query(f"BEGIN; {row(1)}; SAVEPOINT s; SELECT 1 / 0"), row(1)),
             (run(row(2)) + frame(b"H"), row(2)),
             (query(f"BEGIN; {row(3)}") + query("COMMIT")[:-3], row(3)),
             (query(f"BEGIN; {row(4)}; COPY copied FROM STDIN") + frame(b"d", b"1\n"), row(4)),
             (query(f"BEGIN; {row(5)}; SELECT pg_sleep(100)"), row(5)),
             (query(f"BEGIN; {row(6)}; COPY (SELECT repeat('c', 1000) FROM generate_series(1, 100000)) TO STDOUT"), row(6)),
             (query(f"BEGIN; {row(7)}; SELECT repeat('w', 30000000)"), row(7))]
    clients = [Raw(cluster.dsn + " application_name=silent").send(sent) for sent, _ in cases]
    eventually(lambda: count_sessions(cluster, "application_name = 'silent' AND query != '' AND wait_event IS NOT NULL") == len(cases))
    before = cluster.metrics(cluster.primary()["name"])["spillway_silent_blockers_total"]
    for client in clients:
        go_deaf(client.socket)

    with ThreadPoolExecutor() as thread:
        waiting = thread.submit(run_side_by_side, cluster, [wanted for _, wanted in cases])
        eventually(lambda: "whose client's machine has been silent" in cluster.run("status", check=False).stdout, timeout_s=10)
        waiting.result()
    assert cluster.sql("SELECT DISTINCT n FROM held") == [(1,)]
    assert cluster.metrics(cluster.primary()["name"])["spillway_silent_blockers_total"] == before + len(cases)


def test_the_times_of_silent_clients_do_not_add_up(cluster):
    """Forty are in the queue for one row, and five hold rows that the same transaction wants next."""
    make_rows(cluster, "queued", 6)
    clients = [Raw(cluster.dsn).send(query(f"BEGIN; UPDATE queued SET n = 100 WHERE id = {row}")) for row in [0] * 41 + [1, 2, 3, 4, 5]]
    eventually(lambda: count_sessions(cluster, "query LIKE '%queued%' AND wait_event IS NOT NULL") == len(clients))
    for client in clients:
        go_deaf(client.socket)
    with cluster.connect(options="-c statement_timeout=8s") as other:
        other.execute("UPDATE queued SET n = n + 1")
    assert cluster.sql("SELECT DISTINCT n FROM queued") == [(1,)]


def test_a_client_that_lives_or_is_in_nobodys_way_keeps_its_locks(cluster):
    make_rows(cluster, "kept", 4)
    idle, lossy, not_reading, cut_off = clients = [cluster.connect() for _ in range(4)]
    for row, client in enumerate(clients):
        client.execute(f"BEGIN; UPDATE kept SET n = 1 WHERE id = {row}")
    lose_packets(lossy, percent=50)
    not_reading.pgconn.send_query(b"SELECT repeat('s', 30000000)")
    go_deaf(cut_off)

    def wait_in_vain(row):
        with cluster.connect(options="-c lock_timeout=6s") as other, pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute(f"DELETE FROM kept WHERE id = {row}")

    with ThreadPoolExecutor() as pool:
        list(pool.map(wait_in_vain, range(3)))
    lose_packets(lossy, percent=0)
    lose_packets(cut_off, percent=0)
    while not_reading.pgconn.get_result():
        pass
    for client in clients:
        client.execute("COMMIT")
    assert cluster.sql("SELECT DISTINCT n FROM kept") == [(1,)]


@pytest.mark.slow
def test_a_silent_client_in_nobodys_way_is_closed_in_the_end(cluster):
    """With nothing, a short reply and a long reply on the way to it."""
    texts = "SELECT 1", "SELECT pg_sleep(1)", "SELECT pg_sleep(1), repeat('l', 10000000)"
    clients = [Raw(cluster.dsn + " application_name=forgotten").send(query(f"BEGIN; {text}")) for text in texts]
    for client in clients:
        go_deaf(client.socket)
    eventually(lambda: count_sessions(cluster, "application_name = 'forgotten'") == 0, timeout_s=50)
