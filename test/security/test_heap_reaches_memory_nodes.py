"""The free space of a page that goes to a memory node holds nothing of the primary's heap, such as a password in clear."""
import random
import re

import pytest

from harness import Cluster, eventually, noise
from harness.process_memory import private_regions

from .tools import verifier_of

ROWS = 6000  # Of 3 KB each. That is more than the memory node holds, so pages keep coming from storage.


def found_in_memory_of(pid, pattern):
    return {found for _, content in private_regions(pid) for found in re.findall(pattern, content)}


@pytest.mark.parametrize("remote_memory", ["256MiB", "8MiB"], ids=["control", "from_storage"])  # The first is the control: no page comes from storage.
def test_a_memory_node_holds_no_password(remote_memory):
    with Cluster(memory_nodes=1, standbys=0, local_cache="4MiB", remote_memory=remote_memory, database_workers=1) as cluster:
        cluster.sql("CREATE TABLE note (id int PRIMARY KEY, body text); CREATE USER till PASSWORD 'first'")
        draws = random.Random(1)
        ids = draws.sample(range(1, ROWS + 1), ROWS)  # Out of order, so that the leaves have free space.
        for first in range(0, ROWS, 50):
            cluster.sql("INSERT INTO note VALUES " + ",".join(f"({id}, {noise(3000)})" for id in ids[first:first + 50]))
        with cluster.connect() as reader:
            for number in range(100):
                # As in a migration's script of about a page's length.
                cluster.sql(f"/* {'z' * 1000} */ ALTER USER till PASSWORD 'never-stored-{number:03}' /* {'z' * 14000} */")
                for _ in range(30):
                    reader.execute("SELECT length(body) FROM note WHERE id = %s", [draws.randint(1, ROWS)])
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
            assert not found_in_memory_of(pid, rb"SCRAM-SHA-256\$1:")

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
