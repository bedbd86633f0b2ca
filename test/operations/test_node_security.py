"""Who may talk to the nodes."""
import json
import shutil
import signal

import pytest

from harness import Writers, run_spillway


@pytest.fixture
def secured(start_cluster):
    return start_cluster(tls=True, local_cache="1MiB")


def access_flags(cluster, secret, tls, authority=None):
    identifier = json.loads((cluster.directory / "cluster.json").read_text())["cluster"]
    flags = ["--cluster", identifier, "--etcd", cluster.node("etcd-0")["metrics_url"].removesuffix("/metrics"), "--secret-file", secret]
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
