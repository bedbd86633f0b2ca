"""What nodes meet outside the cluster: containers, a full etcd, files from other systems, signals and exporters."""
import base64
import contextlib
import json
import os
import signal
import subprocess
import urllib.request

import pytest

from harness import PortBlock, eventually, read_metrics
from harness.cluster import ClusterWithoutIoUring


def test_without_io_uring_commits_outlive_every_node():
    with ClusterWithoutIoUring(local_cache="4MiB", tls=True) as cluster:
        cluster.sql("CREATE TABLE t (id int PRIMARY KEY, filler text)")
        cluster.sql("INSERT INTO t SELECT i, repeat('x', 500) FROM generate_series(1, 40000) i")
        assert (cluster.directory / "logs/storage-0.log").read_text().count("using epoll") == 1
        for node in cluster.status()["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
        eventually(lambda: all(node["pid"] is None for node in json.loads(cluster.run("status", "--json", check=False).stdout)["nodes"]))
        cluster.up()
        assert cluster.sql("SELECT count(*), sum(id) FROM t") == [(40000, 40000 * 40001 // 2)]
        eventually(lambda: cluster.status()["health"] == "healthy")
        cluster.run("verify")


def test_status_names_a_full_etcd(start_cluster):
    cluster = start_cluster()

    def call(method, request):
        with urllib.request.urlopen(f"{cluster.etcd_url()}/v3/maintenance/{method}", json.dumps(request).encode(), timeout=30) as answer:
            return json.load(answer)

    alarm = {"memberID": call("status", {})["header"]["member_id"], "alarm": "NOSPACE"}
    call("alarm", alarm | {"action": "ACTIVATE"})
    eventually(lambda: "finds etcd full" in cluster.run("status").stdout)
    assert cluster.status()["health"] == "degraded"
    eventually(lambda: cluster.metrics("database-0")["spillway_etcd_reachable"] == 0)
    call("alarm", alarm | {"action": "DEACTIVATE"})
    eventually(lambda: cluster.status()["health"] == "healthy")


def test_status_names_an_etcd_that_refuses_the_nodes(start_cluster):
    cluster = start_cluster()

    def call(method, request, **headers):
        url = f"{cluster.etcd_url()}/v3/auth/{method}"
        with urllib.request.urlopen(urllib.request.Request(url, json.dumps(request).encode(), headers), timeout=30) as answer:
            return json.load(answer)

    root = {"name": "root", "password": "for-a-test"}
    call("user/add", root)
    call("role/add", {"name": "root"})
    call("user/grant", {"user": "root", "role": "root"})
    call("enable", {})
    eventually(lambda: "is refused by etcd" in cluster.run("status").stdout)
    assert cluster.status()["health"] == "degraded"
    call("disable", {}, Authorization=call("authenticate", root)["token"])
    eventually(lambda: cluster.status()["health"] == "healthy")


@pytest.mark.parametrize("saved, typed", [("sesame\r\n", "sesame"), ("\ufeffsesame\r\n", "sesame"), ("two\u00a0words\n", "two\u00a0words")])
def test_a_password_file_may_come_from_any_editor(start_cluster, saved, typed):
    cluster = start_cluster(standbys=0, memory_nodes=0)
    cluster.run("down")
    (cluster.directory / "password").write_bytes(saved.encode())
    cluster.up()
    cluster.try_to_connect(password=typed).close()


def test_a_password_beyond_ascii_is_normalised_as_clients_do(cluster):
    cluster.sql("CREATE USER zoe PASSWORD 'zwo\u0308lf\u00a0\ufb01'")
    cluster.try_to_connect(user="zoe", password="zw\u00f6lf fi").close()


def test_sighup_renews_a_certificate_and_keeps_the_old_one_if_the_new_is_bad(start_cluster):
    cluster = start_cluster(tls=True, standbys=0)
    files = cluster.directory / "tls"

    def openssl(*words, **options):
        return subprocess.run(["openssl", *words], cwd=files, capture_output=True, text=True, check=True, **options).stdout

    def is_served(certificate):
        return certificate in openssl("s_client", "-starttls", "postgres", "-connect", cluster.primary()["client_address"], input="")

    def hang_up_on_all():
        for node in cluster.status()["nodes"]:
            if node["role"] != "etcd":
                cluster.signal(node["name"], signal.SIGHUP)

    old = (files / "node.pem").read_text()
    renewed = openssl("req", "-x509", "-key", "node.key", "-subj", "/CN=renewed", "-addext", "subjectAltName=IP:127.0.0.1")
    with cluster.connect() as session:
        (files / "node.pem").write_text(base64.b64encode(b"half a file").decode())
        cluster.signal("database-0", signal.SIGHUP)
        eventually(lambda: "The old one stays in use" in cluster.logs())
        (files / "node.pem").write_text(old)
        assert is_served(old)

        (files / "authority.pem").write_text((files / "authority.pem").read_text() + renewed)
        (files / "node.pem").write_text(renewed)
        hang_up_on_all()
        eventually(lambda: is_served(renewed))
        cluster.try_to_connect(channel_binding="require").close()
        session.execute("CREATE TABLE t (id int)")
    assert all(node["pid"] for node in cluster.status()["nodes"])


def test_the_stock_exporter_scrapes_without_an_error(cluster, tmp_path):
    with contextlib.ExitStack() as cleanup:
        ports = PortBlock()
        cleanup.callback(ports.release)
        source = " ".join(f"{key}={value}" for key, value in (cluster.login() | {"sslmode": "disable"}).items())
        exporter = cleanup.enter_context(subprocess.Popen(
            ["prometheus-postgres-exporter", f"--web.listen-address=127.0.0.1:{ports.first}"],
            env=os.environ | {"DATA_SOURCE_NAME": source}, stderr=cleanup.enter_context((tmp_path / "log").open("w"))))
        cleanup.callback(exporter.kill)
        metrics = eventually(lambda: read_metrics(f"http://127.0.0.1:{ports.first}/metrics"), tolerate=OSError)
    assert not [line for line in (tmp_path / "log").read_text().splitlines() if " err=" in line]
    assert metrics["pg_up"] == 1 and metrics["pg_exporter_last_scrape_error"] == 0
