"""The primary stays within its cache plus 512 MiB, whatever its clients ask for at once (docs/reference/memory.md)."""
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg

from harness import allow_many_connections, eventually, peak_resident_bytes

MIB = 1 << 20
CACHE_MIB = 32
LOADS, ROWS_PER_LOAD = 16, 40_000
ROWS = LOADS * ROWS_PER_LOAD


def load(connection, part):
    ids = range(part * ROWS_PER_LOAD, (part + 1) * ROWS_PER_LOAD)
    with connection.cursor().copy("COPY wallet FROM STDIN") as copy:
        copy.write("".join(f"{id}\t{id * 7919 % ROWS}\t{'x' * 90}\n" for id in ids))


def outcome_of(connection, statement):
    try:
        return connection.execute(statement).fetchall()
    except psycopg.errors.OutOfMemory:
        return "refused"


def test_loads_and_audits_go_on_beside_5000_connections_and_greedy_statements_are_refused(start_cluster):
    allow_many_connections()
    cluster = start_cluster(local_cache=f"{CACHE_MIB}MiB", remote_memory="1GiB", standbys=0, database_workers=8)
    primary = cluster.primary()
    cluster.sql("CREATE TABLE wallet (id int PRIMARY KEY, owner int, memo text)")

    def connect_and_read(id):
        client = psycopg.pq.PGconn.connect(cluster.dsn.encode())
        assert client.exec_params(b"SELECT memo FROM wallet WHERE id = $1", [b"%d" % id]).nfields == 1
        return client

    audit = "SELECT count(*) FROM (SELECT owner, count(*) FROM wallet GROUP BY owner ORDER BY 2, 1) owners"
    greedy = ["SELECT " + ", ".join(["length(repeat('x', 20000000))"] * 30),
              # The subqueries hide the sizes, so the planner chooses a join that cannot spill.
              "SELECT count(*) FROM generate_series(1, (SELECT 10000000)) m JOIN generate_series(1, (SELECT 10000000)) n "
              "ON repeat('x', 400) || m = repeat('x', 400) || n"]
    # The table is about as large as a join must be to spill, so this one does or not by the sample that the planner takes.
    borderline = "SELECT count(*) FROM wallet a JOIN wallet b ON a.memo || a.memo || a.id = b.memo || b.memo || b.id"
    busy = [cluster.connect() for _ in range(LOADS)]  # First, since psycopg cannot wait on a descriptor over 1023.
    with ThreadPoolExecutor(LOADS) as pool, ExitStack() as idle:  # Left open, they would fail all later tests.
        for client in pool.map(connect_and_read, range(5000)):
            idle.callback(client.finish)
        list(pool.map(load, busy, range(LOADS)))
        assert list(pool.map(outcome_of, busy, [audit] * 6)) == [[(ROWS,)]] * 6
        assert list(pool.map(outcome_of, busy, greedy * 8)) == ["refused"] * 16
        assert all(outcome in ("refused", [(ROWS,)]) for outcome in list(pool.map(outcome_of, busy, [borderline] * 8)))

    assert peak_resident_bytes(primary["pid"]) < (CACHE_MIB + 512) * MIB
    for connection in busy:
        connection.close()

    def used_bytes_once_all_have_left():
        eventually(lambda: cluster.metrics(primary["name"])["spillway_client_connections"] == 0)
        return cluster.metrics(primary["name"])["spillway_memory_budget_used_bytes"]

    # What stays is the cache of plans, and the spare state that the engine keeps for each transaction.
    eventually(lambda: used_bytes_once_all_have_left() < 16 * MIB)
    # Neither grows any further, so a connection that leaves even 200 bytes behind shows.
    kept = used_bytes_once_all_have_left()
    with ThreadPoolExecutor(LOADS) as pool:
        list(pool.map(lambda id: connect_and_read(id).finish(), range(5000)))
    eventually(lambda: used_bytes_once_all_have_left() < kept + MIB)
