"""On a narrow link reads may wait, but they get no error (P3)."""
import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

from chaos.disks import Volume
from harness.cluster import SPILLWAY
from harness.marks import known_bug, needs_root
from harness.rig import Rig, private_network

KEEPERS, MEMORY, PRIMARY, CLIENTS, ROWS = [2, 3, 4], [21, 22], 11, 200, 60_000


@needs_root
def test_a_crowd_of_misses_waits_for_stores_that_answer():
    with private_network(), Rig() as rig:
        rig.add_keepers(KEEPERS)
        rig.add_database(PRIMARY)
        rig.sql_somewhere([PRIMARY], "CREATE TABLE t (id int PRIMARY KEY, memo text);"
                                     f"INSERT INTO t SELECT id, repeat('x', 500) FROM generate_series(1, {ROWS}) id")
        connections = [rig.connect(PRIMARY) for _ in range(CLIENTS)]
        rig.limit_rate(KEEPERS, 2)

        def read(client):
            with connections[client] as connection:
                return connection.execute(f"SELECT length(memo) FROM t WHERE id = {1 + client * ROWS // CLIENTS}").fetchone()

        with ThreadPoolExecutor(CLIENTS) as clients:
            assert set(clients.map(read, range(CLIENTS))) == {(500,)}


@needs_root
def test_races_against_storage_fail_no_read_that_a_memory_node_can_serve():
    with private_network(), Rig() as rig:
        rig.add_keepers(KEEPERS)
        for number in MEMORY:
            rig._commands[number] = [SPILLWAY, "memory", *rig.access, "--listen", rig.address(number), "--capacity", "128MiB"]
            rig.start(number)
        rig.add_database(PRIMARY)
        rig.sql_somewhere([PRIMARY], "CREATE TABLE t (id int PRIMARY KEY, memo text);"
                                     f"INSERT INTO t SELECT id, repeat('x', 500) FROM generate_series(1, {ROWS}) id")
        rig.wait_until_healthy(6)
        connections = [rig.connect(PRIMARY) for _ in range(CLIENTS)]
        rig.limit_rate(KEEPERS + MEMORY, 2)

        def read(client):
            with connections[client] as connection:
                for row in random.Random(client).sample(range(1, ROWS), 8):
                    connection.execute(f"SELECT length(memo) FROM t WHERE id = {row}")

        with ThreadPoolExecutor(CLIENTS) as clients:
            list(clients.map(read, range(CLIENTS)))


@needs_root
@known_bug("lagging store on a narrow link", strict=False)
def test_a_store_that_lags_lets_no_read_past_the_line(tmp_path):
    with private_network(), contextlib.closing(Volume(tmp_path / "2", "700M")) as disk, Rig() as rig:
        rig.data = {2: disk.data}
        rig.add_keepers(KEEPERS, "--log-limit", "256MiB", "--buffer", "96MiB")
        rig.add_database(PRIMARY)
        rig.sql_somewhere([PRIMARY], "CREATE TABLE t (id int PRIMARY KEY, memo text);"
                                     f"INSERT INTO t SELECT id, repeat('x', 500) FROM generate_series(1, {ROWS}) id")
        rig.wait_until_healthy(4)

        def read(client):
            with connections[client] as connection:
                for row in random.Random(client).sample(range(1, ROWS), 2):
                    connection.execute(f"SELECT length(memo) FROM t WHERE id = {row}")

        with disk.hung():
            rig.sql(PRIMARY, "UPDATE t SET memo = repeat('y', 500) WHERE id % 5 = 0")  # So it lacks the newest version of each leaf.
            connections = [rig.connect(PRIMARY) for _ in range(CLIENTS)]
            rig.limit_rate(KEEPERS, 2)
            with ThreadPoolExecutor(CLIENTS) as clients:
                list(clients.map(read, range(CLIENTS)))
