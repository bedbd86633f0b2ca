"""Stopping, replacing and watching a gateway, as docs/guide/gateways.md describes it."""
import json
import signal
import tempfile
import threading
import time
from pathlib import Path

import pytest

from clients.raw import SYNC, Raw, run
from harness import eventually
from harness.cluster import run_spillway
from harness.marks import known_bug

from .helpers import connect_through, dsn_through, one
from .test_replacement import gateway_like

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]


def take_command_line(cluster):
    words = Path(f"/proc/{cluster.node('gateway-0')['pid']}/cmdline").read_text().rstrip("\0").split("\0")
    cluster.kill("gateway-0")
    return words


def status_with(cluster, role, *flags):
    """As on separate machines, where `status` knows the nodes only from etcd."""
    return run_spillway("status", *flags, "--cluster", cluster.id(), "--etcd", cluster.etcd_url().removeprefix("http://"),
                        "--secret-file", cluster.directory / "credentials" / f"{role}.key", check=False).stdout


@known_bug("the socket of the first gateway")
def test_a_gateway_has_its_unix_socket_after_a_second_one_was_stopped(start_cluster, tmp_path):
    cluster = start_cluster(gateways=1)
    with tempfile.TemporaryDirectory(dir="/tmp") as sockets:  # The path of a socket must be short.
        words = [*take_command_line(cluster), f"--socket-dir={sockets}"]
        with gateway_like(words, tmp_path / "first.log"):
            with gateway_like(words, tmp_path / "second.log") as second:
                second.terminate()
                second.wait(60)
            eventually(lambda: list(Path(sockets).iterdir()), timeout_s=10)
            assert one(connect_through(cluster, host=sockets), "SELECT 1") == 1


@known_bug("a pipeline in a gateway that stops", strict=False)
def test_a_replacement_leaves_no_payment_of_a_pipelining_client_in_doubt(start_cluster, tmp_path):
    cluster = start_cluster(gateways=1, zones=3, zone_round_trip="10ms")
    cluster.sql("CREATE TABLE payment (id bigserial PRIMARY KEY)")
    words = take_command_line(cluster)
    with gateway_like(words, tmp_path / "old.log", "--drain-timeout=1") as old, Raw(dsn_through(cluster)) as client:
        def keep_sending():
            try:
                while old.poll() is None:
                    client.send(run("INSERT INTO payment DEFAULT VALUES") + SYNC)
                    time.sleep(0.001)
            except OSError:
                pass

        with gateway_like(words, tmp_path / "new.log"):
            (sender := threading.Thread(target=keep_sending)).start()
            old.terminate()
            while not (outcome := client.outcome()):
                pass
            sender.join()
    assert outcome == ["57P01", "closed"]


@known_bug("SIGINT during a drain")
def test_sigint_stops_a_draining_gateway_at_once(start_cluster, tmp_path):
    cluster = start_cluster(gateways=1)
    with gateway_like(take_command_line(cluster), tmp_path / "gateway.log", "--drain-timeout=120") as gateway, connect_through(cluster):
        gateway.terminate()
        eventually(lambda: "clients to leave" in (tmp_path / "gateway.log").read_text())
        gateway.send_signal(signal.SIGINT)
        gateway.wait(10)


@known_bug("the successor leaves the list", strict=False)
def test_status_lists_the_successor_when_its_predecessor_has_left(start_cluster, tmp_path):
    cluster = start_cluster(gateways=1)
    words = take_command_line(cluster)
    for number in range(3):
        with gateway_like(words, tmp_path / f"old-{number}.log") as old, gateway_like(words, tmp_path / f"new-{number}.log"):
            old.terminate()
            old.wait(60)
            assert "gateway" in [node["role"] for node in json.loads(status_with(cluster, "administrator", "--json"))["nodes"]]


@known_bug("status with the key of a gateway")
def test_status_on_a_gateways_machine_does_not_call_a_working_cluster_down(start_cluster):
    headline = status_with(start_cluster(gateways=1), "gateway").splitlines()[0]
    assert not headline.startswith("Not serving")
