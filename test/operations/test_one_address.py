"""Load balancers find the primary as they do under Patroni."""
import configparser
import contextlib
import http.client
import os
import re
import signal
import subprocess
from urllib.parse import urlsplit

import psycopg
import pytest

from harness import eventually
from harness.cluster import ROOT
from harness.ports import PortBlock


def ask(node, method, path):
    connection = http.client.HTTPConnection(urlsplit(node["metrics_url"]).netloc, timeout=30)
    connection.request(method, path)
    return connection.getresponse().status


@pytest.mark.parametrize("method", ["GET", "HEAD", "OPTIONS"])
def test_each_node_says_whether_it_has_the_role(cluster, method):
    nodes = [cluster.nodes(role)[0] for role in ("primary", "standby", "storage")]
    assert [ask(node, method, "/primary") for node in nodes] == [200, 503, 503]
    eventually(lambda: [ask(node, method, "/replica") for node in nodes] == [503, 200, 503])
    assert [ask(node, method, "/health") for node in nodes] == [200, 200, 200]


@contextlib.contextmanager
def running(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield
        finally:
            process.kill()


def haproxy(cluster, directory, port):
    text = re.sub(r" *server .*:.*\n", "", (ROOT / "deploy/haproxy.cfg").read_text()).replace(":5432", f"127.0.0.1:{port}")
    for node in cluster.nodes("primary") + cluster.nodes("standby"):
        text += f"    server {node['name']} {node['client_address']} port {urlsplit(node['metrics_url']).port}\n"
    (directory / "haproxy.cfg").write_text(text)
    return running("/usr/sbin/haproxy", "-db", "-f", directory / "haproxy.cfg")


def pgbouncer(cluster, directory, port, server_port):
    settings = configparser.ConfigParser()
    settings.read_string((ROOT / "deploy/pgbouncer.ini").read_text().replace("port=5432", f"port={server_port}"))
    settings["pgbouncer"].update(listen_port=str(port), auth_file="users", unix_socket_dir="")
    with open(directory / "pgbouncer.ini", "w") as file:
        settings.write(file)
    (directory / "users").write_text(f'"spillway" "{cluster.login()["password"]}"\n')
    directory.chmod(0o755)
    user = "nobody" if os.geteuid() == 0 else None  # It refuses to run as root.
    return running("/usr/sbin/pgbouncer", "--quiet", "pgbouncer.ini", cwd=directory, user=user)


@pytest.mark.slow
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_the_shipped_configuration_of_haproxy_follows_a_failover(start_cluster, tmp_path, fault):
    cluster = start_cluster()
    with PortBlock() as ports, haproxy(cluster, tmp_path, ports.first):
        login = cluster.login() | {"port": ports.first, "autocommit": True, "connect_timeout": 2}

        def connect():
            return eventually(lambda: psycopg.connect(**login), tolerate=psycopg.OperationalError)

        old = cluster.primary()["name"]
        try:
            with connect() as before:
                before.execute("CREATE TABLE note (id int); INSERT INTO note VALUES (7)")
                cluster.signal(old, fault)
                with pytest.raises(psycopg.OperationalError):
                    eventually(lambda: before.execute("SELECT 1") is None)
            with connect() as after:
                assert after.execute("SELECT id FROM note").fetchall() == [(7,)]
        finally:
            if fault == signal.SIGSTOP:
                cluster.kill(old)


def test_the_shipped_configuration_of_pgbouncer_does_not_pause_after_a_failover(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.sql("CREATE TABLE note (id int)")
    with PortBlock() as ports, haproxy(cluster, tmp_path, ports.first), pgbouncer(cluster, tmp_path, ports.first + 1, ports.first):
        login = cluster.login() | {"port": ports.first + 1, "autocommit": True, "connect_timeout": 2}

        def write():
            with psycopg.connect(**login) as connection:
                return connection.execute("INSERT INTO note VALUES (7)").rowcount

        eventually(write, tolerate=psycopg.OperationalError)
        cluster.kill(cluster.primary()["name"])
        eventually(write, timeout_s=10, tolerate=psycopg.OperationalError)  # Its default pause is 15 s.
