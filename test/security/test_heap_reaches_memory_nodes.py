"""The free space of a page that goes to a memory node holds nothing of the primary's heap, such as a password in clear."""
import random
import re
from pathlib import Path

import pytest

from harness import Cluster, eventually, noise

from .tools import verifier_of

ROWS = 6000  # Of 3 KB each. That is more than the memory node holds, so pages keep coming from storage.


def found_in_memory_of(pid, pattern):
    found = set()
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            first, end = (int(address, 16) for address in line.split()[0].split("-"))
            if line.split()[1].startswith("rw") and end - first < 1 << 30:
                memory.seek(first)
                found |= set(re.findall(pattern, memory.read(end - first)))
    return found


@pytest.mark.parametrize("remote_memory", ["256MiB", "8MiB"], ids=["control", "from_storage"])  # The first is the control: no page comes from storage.
def test_a_memory_node_holds_no_password(remote_memory):
    with Cluster(memory_nodes=1, standbys=0, local_cache="4MiB", remote_memory=remote_memory, database_workers=1) as cluster:
        cluster.sql("CREATE TABLE note (id int PRIMARY KEY, body text); CREATE USER till PASSWORD 'first'")
        draws = random.Random(1)
        ids = draws.sample(range(1, ROWS + 1), ROWS)  # Out of order, so that the leaves have free space.
        # If all were alike, a full node would compress them and hold them all.
        bodies = [noise(3000) if id % 50 == 0 else f"'{draws.randbytes(1500).hex()}'" for id in range(ROWS + 1)]
        for first in range(0, ROWS, 50):
            cluster.sql("INSERT INTO note VALUES " + ",".join(f"({id}, {bodies[id]})" for id in ids[first:first + 50]))
        reads_before = cluster.counters()["storage_reads"]
        with cluster.connect() as reader:
            for number in range(100):
                # As in a migration's script of about a page's length.
                cluster.sql(f"/* {'z' * 1000} */ ALTER USER till PASSWORD 'never-stored-{number:03}' /* {'z' * 14000} */")
                for _ in range(30):
                    reader.execute("SELECT length(body) FROM note WHERE id = %s", [draws.randint(1, ROWS)])
        assert remote_memory == "256MiB" or cluster.counters()["storage_reads"] > reads_before + 100
        pid = cluster.node("memory-0")["pid"]
        assert found_in_memory_of(pid, noise(3000).strip("'").encode()), "the table's pages should be there"
        passwords = found_in_memory_of(pid, rb"never-stored-\d{3}")
        assert not passwords, f"the memory node has {len(passwords)} of the 100 passwords"


def test_a_memory_node_holds_no_verifier():
    """Not from redo, splits, evictions or a large transaction's layers, nor from the refill of a new primary."""
    with Cluster(memory_nodes=1, local_cache="4MiB") as cluster:
        def create_users(prefix):
            return "".join(f"CREATE USER {prefix}{number} PASSWORD '{verifier_of('a')}';" for number in range(300))

        def check_memory_node():
            eventually(lambda: cluster.status()["health"] == "healthy")
            pid = cluster.node("memory-0")["pid"]
            assert found_in_memory_of(pid, noise(3000).strip("'").encode()), "the table's pages should be there"
            assert not found_in_memory_of(pid, rb"SCRAM-SHA-256\$1:|open-sesame")

        cluster.sql("CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 password=open-sesame' PUBLICATION p WITH (connect = false)")
        cluster.sql(create_users("clerk") + "CREATE TABLE note (id int PRIMARY KEY, body text)")
        cluster.sql(create_users("till") + f"INSERT INTO note SELECT i, {noise(3000)} FROM generate_series(1, {ROWS}) i")
        check_memory_node()
        cluster.run("switchover")
        cluster.kill("memory-0")
        cluster.up()
        check_memory_node()
        assert cluster.sql("SELECT count(*) FROM pg_user") == [(601,)]


@pytest.mark.slow
def test_nor_does_a_memory_node_of_the_standby():
    """Whether it has followed the users' pages from their beginning, or has found them there."""
    with Cluster(zones=2, memory_nodes=1, local_cache="4MiB") as cluster:
        def create_users_and_check(prefix):
            eventually(lambda: any(node.get("warm") for node in cluster.status()["nodes"]))
            cluster.sql("".join(f"CREATE USER {prefix}{number} PASSWORD '{verifier_of('a')}';" for number in range(300)))
            cluster.sql(f"CREATE TABLE {prefix} (id int PRIMARY KEY, body text); INSERT INTO {prefix} VALUES (1, repeat('{prefix}', 100))")
            for name in "memory-0", "memory-1":
                pid = cluster.node(name)["pid"]
                eventually(lambda pid=pid: found_in_memory_of(pid, f"(?:{prefix}){{100}}".encode()))
                assert not found_in_memory_of(pid, rb"SCRAM-SHA-256\$1:")

        create_users_and_check("clerk")
        cluster.run("switchover")
        create_users_and_check("till")


def test_nor_those_of_a_large_transaction_whose_primary_has_died():
    """The successor frees one orphaned tree after another, so with many of them the refill comes first."""
    with Cluster(memory_nodes=1, standbys=0, local_cache="4MiB") as cluster:
        cluster.sql(f"CREATE TABLE note (id int PRIMARY KEY, body text); INSERT INTO note VALUES (0, {noise(3000)})")
        session = cluster.connect()
        session.execute("BEGIN")
        session.execute(f"INSERT INTO note SELECT i, {noise(3000)} FROM generate_series(1, {ROWS}) i")
        session.execute("".join(f"CREATE USER till{number} PASSWORD '{verifier_of('a', b's' * 1000)}';" for number in range(10_000)))
        for name in "database-0", "memory-0":
            cluster.kill(name)
        session.close()
        cluster.up()
        eventually(lambda: cluster.status()["health"] == "healthy" and cluster.metrics("database-0")["spillway_trees_to_free"] == 0)
        pid = cluster.node("memory-0")["pid"]
        assert found_in_memory_of(pid, noise(3000).strip("'").encode()), "the table's pages should be there"
        assert not found_in_memory_of(pid, rb"SCRAM-SHA-256\$1:")
