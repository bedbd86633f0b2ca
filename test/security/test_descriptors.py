"""Under a low limit on descriptors, nobody takes those that the primary needs for its keepers and its administrator."""
import contextlib
import os
import subprocess

import psycopg
import pytest

from harness import SPILLWAY, allow_many_connections

from .tools import connect_to, failure_of, verifier_of

LIMIT = 512


@pytest.fixture
def cramped(start_cluster):
    allow_many_connections()
    cluster = start_cluster(standbys=0)
    cluster.sql(f"CREATE TABLE payment (n int); CREATE USER analyst PASSWORD '{verifier_of('a')}' IN ROLE pg_read_all_data")
    cluster.kill("database-0")
    subprocess.run(["prlimit", f"--nofile={LIMIT}", SPILLWAY, "up", "--dir", cluster.directory], check=True, capture_output=True)
    return cluster


def check_that_descriptors_are_left(cluster, pid):
    assert len(os.listdir(f"/proc/{pid}/fd")) < LIMIT * 7 // 8
    cluster.sql("INSERT INTO payment VALUES (1)")


def test_strangers_at_the_ports_for_clients_and_for_nodes(cramped):
    """The node greets the last caller only when it has taken all the others at that port."""
    primary = cramped.primary()
    with contextlib.ExitStack() as strangers:
        for address, count in (primary["client_address"], LIMIT), (primary["address"], LIMIT // 2):
            last = [strangers.enter_context(connect_to(address)) for _ in range(count)][-1]
        assert last.recv(8) == b"SPILLWAY"
        check_that_descriptors_are_left(cramped, primary["pid"])


def test_a_reader_with_many_connections(cramped):
    primary, login = cramped.primary(), cramped.login() | {"user": "analyst", "password": "a", "connect_timeout": 20}
    with contextlib.ExitStack() as readers:
        refusal = failure_of(lambda: [readers.enter_context(psycopg.connect(**login)) for _ in range(LIMIT)])
        assert "too many clients" in refusal
        check_that_descriptors_are_left(cramped, primary["pid"])


def test_a_reader_with_many_temporary_files(cramped):
    primary = cramped.primary()
    sort = "SELECT n FROM generate_series(1, 4000) n ORDER BY -n"
    with cramped.connect(user="analyst", password="a") as reader:
        reader.execute("SET work_mem = '64kB'; BEGIN")
        with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
            for number in range(LIMIT):
                reader.execute(f"SAVEPOINT s; DECLARE c{number} CURSOR FOR {sort}; FETCH 1 FROM c{number}")
        check_that_descriptors_are_left(cramped, primary["pid"])
        cramped.sql(f"SET work_mem = '64kB'; {sort}")


def test_groupings_that_spill_need_one_descriptor_each(cramped):
    """A reader may have 32 files open here, and each of these groupings writes more runs than that."""
    grouping = "SELECT n, count(*) FROM generate_series(1, 40000) n GROUP BY n"
    with cramped.connect(user="analyst", password="a") as reader:
        reader.execute("SET work_mem = '64kB'; BEGIN")
        for number in range(8):
            reader.execute(f"DECLARE c{number} CURSOR FOR {grouping}; FETCH 1 FROM c{number}")
        assert len(set(reader.execute("FETCH ALL FROM c0"))) == 39999


def test_strangers_at_the_monitoring_port(cramped):
    """The node answers the last caller only when it has taken all the others."""
    primary = cramped.primary()
    before = len(os.listdir(f"/proc/{primary['pid']}/fd"))
    with contextlib.ExitStack() as strangers:
        last = [strangers.enter_context(connect_to(primary["metrics_url"].split("/")[2])) for _ in range(LIMIT // 2)][-1]
        last.sendall(b"GET /health HTTP/1.1\r\n\r\n")
        assert last.recv(4) == b"HTTP"
        assert len(os.listdir(f"/proc/{primary['pid']}/fd")) - before < LIMIT // 8
