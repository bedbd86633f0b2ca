"""Whatever a read-only user asks for, it alone is refused, and the primary stays within its cache plus 512 MiB
(docs/reference/memory.md). The size is the kernel's figure, so memory that the primary fails to count shows here."""
import os
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from clients.raw import Raw, frame, query
from harness import Cluster, allow_many_connections, eventually, peak_resident_bytes

MIB = 1 << 20
CACHE_MIB = 32
SYNC = frame(b"S")


def parse(name, text):
    return frame(b"P", f"{name}\0{text}\0\0\0".encode())


def bind(portal, statement, *values):
    parameters = b"".join(struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value for value in values)
    return frame(b"B", f"{portal}\0{statement}\0\0\0".encode() + struct.pack("!H", len(values)) + parameters + b"\0\0")


def listed(item, count, separator=", "):
    return separator.join(item.format(number) for number in range(count))


BEGIN = parse("", "BEGIN") + bind("", "") + frame(b"E", b"\0\0\0\0\0")
NESTED = "SELECT " + "(SELECT " * 14 + "random()" + ")" * 14

# The number of connections, and what each sends. All of it ends in one ReadyForQuery.
ATTACKS = {
    "catalog joins": (100, lambda: query("SELECT array_agg(t0.typname) FROM " + listed("pg_type t{}", 5))),
    "catalog series": (30, lambda: query("SELECT string_agg(amname, ',') FROM pg_am, generate_series(1, 1000000000)")),
    "recursion": (30, lambda: query("WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) SELECT count(*) FROM r")),
    "long prepared statements": (1, lambda: b"".join(parse(f"s{n}", f"SELECT {n} --{'x' * MIB}") for n in range(300)) + SYNC),
    "many prepared statements": (12, lambda: b"".join(parse(f"s{n}", f"SELECT {n} FROM pg_class") for n in range(9000)) + SYNC),
    "long names": (8, lambda: b"".join(parse(f"{n}{'x' * 60_000}", "SELECT 1") for n in range(1500)) + SYNC),
    "portals": (8, lambda: BEGIN + parse("s", "SELECT $1::text") + b"".join(bind(n, "s", b"x" * 10_000) for n in range(9000)) + SYNC),
    "cursors on a long row": (4, lambda: query("BEGIN;" + listed("DECLARE c{0} CURSOR FOR SELECT length(body) FROM document; "
                                                                "FETCH 1 FROM c{0}", 100, ";"))),
    "cursors on sorts": (8, lambda: query("BEGIN;" + listed("DECLARE c{0} CURSOR FOR SELECT n FROM generate_series(1, 2000) n "
                                                           "ORDER BY repeat('x', 20), -n; FETCH 1 FROM c{0}", 1000, ";"))),
    "savepoints": (30, lambda: BEGIN + parse("s", "SAVEPOINT " + "x" * 60) + (bind("", "s") + frame(b"E", b"\0\0\0\0\0")) * 30_000 + SYNC),
    "settings": (30, lambda: query("BEGIN; SELECT count(set_config('search_path', repeat('x', 1000), true)) "
                                   "FROM generate_series(1, 9000)")),
    "parse trees": (16, lambda: query(f"SELECT 1 IN ({listed('1', 200_000)})")),
    "many statements": (30, lambda: query("END;" * 500_000)),
    # The subqueries hide the sizes, for which the planner would choose a join that spills.
    "hash tables": (16, lambda: query("SELECT count(*) FROM generate_series(1, (SELECT 100000000)) m "
                                      "JOIN generate_series(1, (SELECT 100000000)) n ON m::text = n::text")),
    "large values": (30, lambda: query("SELECT " + listed("length(upper(repeat('x', 30000000 + n)))", 9) + " FROM generate_series(1, 1) n")),
    "wide results": (30, lambda: query(f"SELECT {listed('body', 1000)} FROM document")),
    "wide sort keys": (30, lambda: query(f"SELECT 1 FROM {listed('document d{}', 24)} ORDER BY {listed('d{}.body', 24)}")),
    "arrays": (30, lambda: parse("", "SELECT 1 = ANY ($1::int[])") + bind("", "", b"{" + b"1," * 3_000_000 + b"1}") + SYNC),
    "large messages": (16, lambda: parse("", "SELECT length($1::text)") + bind("", "", b"x" * (60 * MIB)) + SYNC),
    "connections with deep stacks": (4000, lambda: parse("", NESTED) + bind("", "") + frame(b"E", b"\0\0\0\0\0")
                                     + parse("x" * 20_000, "SELECT 1") + SYNC),
}


class Client(Raw):
    """psycopg cannot wait on a descriptor over 1023, so libpq alone logs in."""

    def __init__(self, dsn):
        self.login = psycopg.pq.PGconn.connect(dsn.encode())
        self.is_in = self.login.status == psycopg.pq.ConnStatus.OK
        if self.is_in:
            self.socket = socket.socket(fileno=os.dup(self.login.socket))
            self.socket.settimeout(120)

    def attack(self, request):
        """The SQLSTATEs that it gets. It sends while it reads, since the replies may fill the socket."""
        if not self.is_in:
            assert b"no memory left" in self.login.error_message
            return ["53300"]
        sender = threading.Thread(target=self.send_unless_closed, args=[request])
        sender.start()
        states = self.outcome()
        sender.join()
        return states

    def send_unless_closed(self, request):
        with suppress(ConnectionError):
            self.send(request)

    def leave(self):
        if self.is_in:
            with suppress(OSError):
                self.socket.shutdown(socket.SHUT_RDWR)
            self.socket.close()
        self.login.finish()


@pytest.fixture(scope="module")
def bank():
    allow_many_connections()
    with Cluster(local_cache=f"{CACHE_MIB}MiB", remote_memory="256MiB", memory_nodes=2, standbys=0, database_workers=8) as cluster:
        cluster.sql("CREATE USER analyst PASSWORD 'a' IN ROLE pg_read_all_data; CREATE USER auditor PASSWORD 'a' IN ROLE pg_read_all_data;"
                    "CREATE USER ledger PASSWORD 'a' IN ROLE pg_read_all_data, pg_write_all_data; GRANT CREATE ON SCHEMA public TO ledger")
        cluster.sql("CREATE TABLE wallet (id int PRIMARY KEY, balance bigint); INSERT INTO wallet VALUES (1, 0), (2, 0);"
                    "CREATE TABLE document (body text); INSERT INTO document VALUES (repeat('x', 4000000))")
        yield cluster


def dsn_of(cluster, user):
    return make_conninfo(cluster.dsn, user=user, password="a", sslmode="disable", connect_timeout=60)


def others_go_on(cluster):
    """Each logs in, prepares a statement, and uses some megabytes."""
    for dsn in cluster.dsn, dsn_of(cluster, "ledger"), dsn_of(cluster, "auditor"):
        client = psycopg.pq.PGconn.connect(dsn.encode())
        assert not client.prepare(b"s", b"SELECT length(body) FROM document").error_message, client.error_message
        assert client.exec_prepared(b"s", []).ntuples == 1, client.error_message
        client.finish()


@pytest.mark.parametrize("name", ATTACKS)
def test_only_the_greedy_user_is_refused(bank, name):
    count, make_request = ATTACKS[name]
    request, primary = make_request(), bank.primary()
    Path(f"/proc/{primary['pid']}/clear_refs").write_text("5")  # Forgets the peak so far.
    with psycopg.connect(dsn_of(bank, "ledger"), autocommit=True) as ledger, ThreadPoolExecutor(100) as pool:
        clients = list(pool.map(Client, [dsn_of(bank, "analyst")] * count))
        try:
            outcomes = [pool.submit(client.attack, request) for client in clients]
            while True:
                is_over = all(outcome.done() for outcome in outcomes)
                ledger.execute("UPDATE wallet SET balance = balance + %s WHERE id = 1", [1], prepare=True)
                others_go_on(bank)
                if is_over:
                    break
            peak = peak_resident_bytes(primary["pid"])
        finally:
            for client in clients:
                client.leave()
    states = {state for outcome in outcomes for state in outcome.result()} - {"closed"}
    print(f"{name}: {peak // MIB} MiB resident, {sorted(states)}")
    assert peak < (CACHE_MIB + 512) * MIB
    assert states and all(state.startswith("53") for state in states), states
    # What stays is the cache of plans, and the engine's spare buffers.
    eventually(lambda: bank.metrics(primary["name"])["spillway_memory_budget_used_bytes"] < 24 * MIB)


@pytest.mark.parametrize("text", [
    "SELECT count(DISTINCT repeat('x', 200) || n) FROM generate_series(1, 200000) n",
    "SELECT count(*) FROM generate_series(1, 200000) m FULL JOIN generate_series(1, 200000) n "
    "ON repeat('x', 400) || m = repeat('x', 400) || n"], ids=["distinct", "join"])
def test_groupings_that_together_exceed_the_memory_spill_and_are_answered(bank, text):
    def count_distinct(_):
        with psycopg.connect(dsn_of(bank, "analyst")) as connection:
            return connection.execute(text).fetchone()

    pid = bank.primary()["pid"]
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    with ThreadPoolExecutor(8) as pool:  # Each would take 100 MB.
        assert set(pool.map(count_distinct, range(8))) == {(200_000,)}
    assert peak_resident_bytes(pid) < (CACHE_MIB + 512) * MIB


def test_a_greedy_reader_that_has_gone_leaves_little_in_the_cache_of_plans(bank):
    def used_bytes():
        return bank.metrics(bank.primary()["name"])["spillway_memory_budget_used_bytes"]

    bank.sql("CREATE TABLE new_schema (id int); DROP TABLE new_schema")
    others_go_on(bank)  # Their plans are for the new schema, and so empty the cache.
    before = used_bytes()
    test_only_the_greedy_user_is_refused(bank, "many prepared statements")
    eventually(lambda: used_bytes() < before + 8 * MIB)


LONGEST = 16 * MIB - 200


@pytest.mark.parametrize("form", ["text", "csv", "binary"])
def test_the_longest_rows_can_be_copied_out_by_a_reader_and_in_by_a_writer(bank, form):
    with psycopg.connect(dsn_of(bank, "ledger"), autocommit=True) as ledger, psycopg.connect(dsn_of(bank, "auditor"), autocommit=True) as auditor:
        ledger.execute("DROP TABLE IF EXISTS scan; CREATE TABLE scan (image bytea, note text)")
        image = os.urandom(LONGEST)
        ledger.execute("INSERT INTO scan VALUES (%b, NULL)", [image])
        ledger.execute(f"INSERT INTO scan VALUES (NULL, '{'x' * LONGEST}')")
        ledger.execute("INSERT INTO scan VALUES (%t, NULL)", [image])
        with auditor.cursor().copy(f"COPY scan TO STDOUT (FORMAT {form})") as copy:
            dump = b"".join(copy)
        with ledger.cursor().copy(f"COPY scan FROM STDIN (FORMAT {form})") as copy:
            copy.write(dump)
        assert ledger.execute("SELECT count(*) FROM scan WHERE image = %b", [image]).fetchone() == (4,)
        ledger.execute("DROP TABLE scan")


def test_the_longest_value_can_be_written_beside_a_reader_that_has_all_that_it_can_get(bank):
    clients = [Client(dsn_of(bank, "analyst")) for _ in range(6)]
    try:
        for client in clients:
            assert "53200" in client.attack(ATTACKS["long prepared statements"][1]())
        with psycopg.connect(dsn_of(bank, "ledger")) as ledger:
            ledger.execute("UPDATE document SET body = %s", ["x" * LONGEST])
            ledger.rollback()
    finally:
        for client in clients:
            client.leave()


@pytest.mark.parametrize("connections", [1, 400])
def test_a_reader_that_fragments_the_heap_pays_for_the_holes(bank, connections):
    """It fills its share with statements, closes seven of every eight, and goes on with longer ones."""
    primary = bank.primary()
    clients = [Client(dsn_of(bank, "analyst")) for _ in range(connections)]
    Path(f"/proc/{primary['pid']}/clear_refs").write_text("5")
    before = peak_resident_bytes(primary["pid"])
    try:
        for length in (int(1500 * 1.3 ** step) for step in range(16 if connections == 1 else 7)):
            names = [f"{length}_{n}" for n in range(min(9000 // 2, 100 * MIB // connections // length))]
            for client in clients:
                client.attack(b"".join(parse(name + "x" * length, "SELECT 1") for name in names) + SYNC)
            for client in clients:
                client.attack(b"".join(frame(b"C", f"S{name}{'x' * length}\0".encode()) for n, name in enumerate(names) if n % 8) + SYNC)
        grown = peak_resident_bytes(primary["pid"]) - before
        print(f"grown by {grown // MIB} MiB")
        assert grown < (128 + 70) * MIB  # Its large share and its small one.
        others_go_on(bank)
        with psycopg.connect(dsn_of(bank, "ledger")) as ledger:
            ledger.execute("UPDATE document SET body = %s", ["x" * (4 * MIB if connections > 1 else 15_000_000)])
            ledger.rollback()
    finally:
        for client in clients:
            client.leave()
    eventually(lambda: bank.metrics(primary["name"])["spillway_memory_budget_used_bytes"] < 24 * MIB)


def test_a_writer_can_insert_100000_rows_in_one_statement(bank):
    with psycopg.connect(dsn_of(bank, "ledger")) as ledger:
        ledger.execute("CREATE TABLE entry (id int, amount bigint, memo text)")
        assert ledger.execute("INSERT INTO entry VALUES " + listed("({0}, {0}7, 'memo {0}')", 100_000)).rowcount == 100_000
        ledger.rollback()


def test_the_longest_rows_can_be_written_four_at_a_time_and_sorted_by_a_reader(bank):
    bank.sql("CREATE TABLE letter (id int PRIMARY KEY, body text)")
    together = threading.Barrier(4)

    def write(id):
        with psycopg.connect(dsn_of(bank, "ledger"), autocommit=True) as ledger:
            together.wait()
            ledger.execute("INSERT INTO letter VALUES (%s, %s)", [id, "x" * (LONGEST - 1) + str(9 - id)])

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write, range(8)))
    with psycopg.connect(dsn_of(bank, "auditor")) as auditor:
        for order in "body", "-id":
            rows = auditor.execute(f"SELECT * FROM letter ORDER BY {order}")
            assert [(id, len(body), body[-1]) for id, body in rows] == [(id, LONGEST, str(9 - id)) for id in reversed(range(8))]
    bank.sql("DROP TABLE letter")


def test_4000_connections_of_a_reader_can_scan_at_once(bank):
    bank.sql("CREATE TABLE note (body text); INSERT INTO note SELECT repeat('x', 100) FROM generate_series(1, 3000)")
    with ThreadPoolExecutor(8) as pool:
        clients = list(pool.map(Client, [dsn_of(bank, "auditor")] * 4000))
    try:
        assert all(client.is_in for client in clients)
        for client in clients:
            client.send(query("SELECT sum(length(body)) FROM note"))
        assert {state for client in clients for state in client.outcome()} == set()
    finally:
        for client in clients:
            client.leave()
