"""The planner spells out an aggregate's argument as the name of its column, and each BETWEEN doubles that text. A timeout
must end it all the same. The bound here is on CPU time, so that a busy machine does not fail the test."""
import os

import psycopg
import pytest


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


def large_condition():
    condition = "b"
    for _ in range(18):
        condition = f"({condition} BETWEEN b AND b)"
    for _ in range(25):
        condition = f"(({'b,' * 31}{condition}) <= ({'b,' * 31}b))"
    return condition


def cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        user, system = stat.read().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize("output", [pytest.param("{}", id="control"), pytest.param("bool_or({})", id="aggregate")])
def test_a_timeout_ends_the_statement_and_not_the_primary(cluster, output):
    with cluster.connect() as administrator:
        administrator.execute("CREATE USER analyst PASSWORD 'a long enough password' IN ROLE pg_read_all_data")
        administrator.execute("GRANT pg_read_all_data TO analyst")
    pid = cluster.primary()["pid"]
    with cluster.connect(user="analyst", password="a long enough password") as analyst:
        analyst.execute("SET statement_timeout = '1s'")
        before = cpu_seconds(pid)
        try:
            analyst.execute(f"SELECT {output.format(large_condition())} FROM (VALUES (true)) v (b)")
        except psycopg.Error as error:
            assert error.sqlstate, "the connection was lost: " + "".join(line for line in cluster.logs().splitlines() if "stuck" in line)
        assert cpu_seconds(pid) - before < 3
