"""Who may talk to the nodes."""
import contextlib
import re
import shutil
import signal
import socket
import struct
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import Writers, allow_many_connections, eventually, run_spillway


@pytest.fixture
def secured(start_cluster):
    return start_cluster(tls=True, local_cache="1MiB")


def access_flags(cluster, secret, tls, authority=None):
    flags = ["--cluster", cluster.id(), "--etcd", cluster.etcd_url(), "--secret-file", secret]
    return flags + (["--tls-certificate", tls / "node.pem", "--tls-key", tls / "node.key",
                     "--tls-authority", (authority or tls) / "authority.pem"] if tls else [])


def test_a_cluster_works_and_fails_over_with_tls_everywhere(secured):
    with Writers(secured) as writers:
        writers.make_progress(3000)
        secured.signal("database-0", signal.SIGKILL)
        writers.make_progress()
    assert secured.counters()["remote_reads"] > 0
    with secured.connect() as connection:
        assert connection.pgconn.ssl_in_use


def test_an_order_needs_both_the_secret_and_a_certificate(secured, start_cluster, tmp_path):
    secret, tls = secured.directory / "secret", secured.directory / "tls"
    stranger = start_cluster(tls=True, memory_nodes=0, standbys=0).directory

    def refusal(*access, **authority):
        done = run_spillway("switchover", *access_flags(secured, *access, **authority), check=False)
        assert done.returncode == 1
        return done.stderr

    assert "different cluster secrets" in refusal(stranger / "secret", tls)
    assert "etcd" in refusal(secret, stranger / "tls", authority=tls)
    assert "etcd" in refusal(secret, None)
    shutil.copy(secret, tmp_path / "secret")
    (tmp_path / "secret").chmod(0o644)
    assert "everyone may read" in refusal(tmp_path / "secret", tls)
    assert secured.status()["epoch"] == 1
    run_spillway("switchover", *access_flags(secured, secret, tls))


def address_of(text):
    host, port = text.removeprefix("http://").removesuffix("/metrics").split(":")
    return host, int(port)


@contextlib.contextmanager
def started_with(cluster, name, flag):
    """Runs the node as `up` does, but for one flag."""
    words = Path(f"/proc/{cluster.node(name)['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.kill(name)
    with subprocess.Popen([*words, flag]) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.mark.parametrize("name", ["storage-1", "memory-0", "database-1"])
def test_status_names_a_node_that_runs_with_the_wrong_secret(start_cluster, tmp_path, name):
    cluster = start_cluster()
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("not the secret of this cluster")
    with started_with(cluster, name, f"--secret-file={tmp_path / 'secret'}"):
        eventually(lambda: "different cluster secrets" in cluster.node(name)["trouble"])
        assert cluster.node(name)["state"] == "down"  # It cannot prove that it is that node.
        assert cluster.run("status").stdout.startswith("Degraded")
    cluster.up()
    eventually(lambda: cluster.run("status").stdout.startswith("Healthy"))


def test_idle_strangers_lock_nobody_out(start_cluster):
    allow_many_connections()
    cluster = start_cluster(standbys=0, memory_nodes=0)
    node = cluster.primary()
    with started_with(cluster, node["name"], "--max-connections=10"), contextlib.ExitStack() as strangers:
        cluster.sql("SELECT 1")
        for address, count in (node["metrics_url"], 300), (node["client_address"], 1100), (node["address"], 4200):
            for _ in range(count):
                strangers.enter_context(socket.create_connection(address_of(address)))
        cluster.try_to_connect(connect_timeout=60).close()
        assert cluster.fetch(node["name"], "/health") == "up\n"
        assert "leads already" in cluster.run("switchover", "--to", node["name"]).stdout


def test_a_failover_does_not_tell_which_users_exist(start_cluster):
    def salt_of(user):
        with socket.create_connection(address_of(cluster.primary()["client_address"]), timeout=60) as stranger:
            startup = struct.pack("!I", 3 << 16) + b"user\0" + user + b"\0\0"
            stranger.sendall(struct.pack("!I", len(startup) + 4) + startup)
            stranger.recv(1000)
            first = b"n,,n=,r=nonce"
            response = b"SCRAM-SHA-256\0" + struct.pack("!I", len(first)) + first
            stranger.sendall(b"p" + struct.pack("!I", len(response) + 4) + response)
            return re.search(b",s=.*", stranger.recv(1000))[0]

    cluster = start_cluster()
    cluster.sql("CREATE USER ada PASSWORD 'x'")
    before = salt_of(b"ada"), salt_of(b"nobody")
    cluster.run("switchover")
    assert (salt_of(b"ada"), salt_of(b"nobody")) == before


@pytest.mark.parametrize("role, most", [("IN ROLE pg_read_all_data, pg_write_all_data", 7), ("", 4)], ids=["writer", "reader"])
def test_the_administrator_gets_in_when_others_have_taken_all_that_they_can(start_cluster, role, most):
    cluster = start_cluster(standbys=0, memory_nodes=0)
    with started_with(cluster, "database-0", "--max-connections=10"):
        cluster.sql(f"CREATE USER hog PASSWORD 'x' {role}")
        hogs = [cluster.connect(user="hog", password="x") for _ in range(most)]
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            cluster.try_to_connect(user="hog", password="x")
        cluster.sql("DROP USER hog")
        eventually(lambda: cluster.metrics("database-0")["spillway_client_connections"] == 0)
        for hog in hogs:
            hog.close()
