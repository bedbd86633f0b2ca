"""A gateway as the operator meets it, and the outcomes that it leaves in the database."""
import json
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, eventually, run_spillway

from .helpers import connect_through, one


def command_line_of(cluster, name):
    return Path(f"/proc/{cluster.node(name)['pid']}/cmdline").read_text().rstrip("\0").split("\0")


def test_status_lists_gateways_from_etcd_until_they_leave(start_cluster):
    cluster = start_cluster(gateways=2)
    access = [word for word in command_line_of(cluster, "gateway-0") if word.startswith(("--cluster", "--etcd"))]

    def status():
        return json.loads(run_spillway("status", "--json", *access, "--secret-file", cluster.directory / "secret").stdout)

    def gateways(answer):
        return {node["name"]: (node["state"], node["clients"]) for node in answer["nodes"] if node["role"] == "gateway"}

    with connect_through(cluster, 1):
        eventually(lambda: gateways(status()) == {"gateway-0": ("up", 0), "gateway-1": ("up", 1)})
        assert gateways(json.loads(cluster.fetch("database-0", "/cluster"))) == gateways(status())
    eventually(lambda: status()["health"] == "healthy")
    assert cluster.dsn.startswith(status()["gateway_dsn"]) and cluster.status()["gateway_dsn"] == cluster.dsn != cluster.status()["dsn"]

    cluster.kill("gateway-0")
    cluster.signal("gateway-1", signal.SIGTERM)
    eventually(lambda: gateways(status()) == {"gateway-0": ("down", 0)})
    assert status()["health"] == "degraded"


def test_up_adds_gateways_to_a_cluster_that_runs(start_cluster):
    cluster = start_cluster(gateways=0, standbys=0)
    for _ in range(2):
        done = run_spillway("up", "--dir", cluster.directory, "--gateways", "1", "--gateway-workers", "1")
        assert "keeps the settings" not in done.stderr
        assert [node["name"] for node in cluster.nodes("gateway")] == ["gateway-0"]
    with psycopg.connect(done.stdout.splitlines()[-1]) as connection:
        assert one(connection, "SELECT pg_backend_pid()") >= 2**30


def test_a_node_with_a_role_file_from_before_gateways_serves_and_says_why_it_takes_none(start_cluster):
    cluster = start_cluster(gateways=1, standbys=0)
    words, key = command_line_of(cluster, "database-0"), cluster.directory / "credentials" / "database.key"
    cluster.kill("database-0")
    key.write_text(key.read_text().partition(" gateway ")[0] + "\n")
    log = cluster.directory / "logs" / "by-hand.log"
    with log.open("w") as output, subprocess.Popen(words, stdout=output, stderr=output) as database:
        try:
            eventually(lambda: psycopg.connect(cluster.status()["dsn"]).close() is None, tolerate=psycopg.OperationalError)
            eventually(lambda: "make it again with `spillway credentials`" in log.read_text())
            assert cluster.node("gateway-0")["state"] != "up"
        finally:
            database.kill()


@pytest.mark.parametrize("flags, complaint", [
    ([], "expected --etcd or --databases"), (["--databases=127.0.0.1:1", "--hold-timeout=0"], "--hold-timeout")])
def test_a_wrong_setting_is_refused(flags, complaint):
    done = run_spillway("gateway", "--cluster=0000000000000001", "--listen=127.0.0.1:2", "--clients=127.0.0.1:4", *flags, check=False)
    assert done.returncode == 2 and complaint in done.stderr


@pytest.mark.slow
def test_outcomes_are_in_no_dump_and_disturb_neither_verify_nor_a_restore(cluster, tmp_path):
    with connect_through(cluster) as connection:
        connection.execute("CREATE TABLE receipt (id int)")
        assert one(connection, "INSERT INTO receipt VALUES (7) RETURNING 'only in ' || 'a reply'") == "only in a reply"
        dump = subprocess.check_output(["pg_dump", cluster.dsn], text=True)
        assert "receipt" in dump and "only in" not in dump
        cluster.run("verify")
        cluster.run("verify-rows")
        cluster.run("backup", "--to", tmp_path / "backup")
    restored = Cluster(gateways=1)
    restored.run("restore", "--from", tmp_path / "backup", *restored.flags())
    with restored:
        assert restored.sql("UPDATE receipt SET id = id + 1 RETURNING id") == [(8,)]
        restored.run("verify")
