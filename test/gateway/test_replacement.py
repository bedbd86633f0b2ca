"""A gateway is replaced while it runs."""
import contextlib
import signal
import subprocess
import tempfile
from pathlib import Path

import psycopg
import pytest

from clients.raw import Raw, query
from harness import Background, eventually

from .helpers import connect_through, dsn_through, gateway_address, one


@contextlib.contextmanager
def gateway_like(words, log, *flags):
    with log.open("w") as output, subprocess.Popen([*words, *flags], stdout=output, stderr=output) as process:
        try:
            eventually(lambda: process.poll() is not None or "the primary is at" in log.read_text())
            yield process
        finally:
            process.kill()


@pytest.fixture
def words(cluster):
    """The command line of gateway-0, which is stopped meanwhile."""
    command = Path(f"/proc/{cluster.node('gateway-0')['pid']}/cmdline").read_text().rstrip("\0").split("\0")
    cluster.kill("gateway-0")
    yield command
    cluster.up()


@pytest.fixture
def sockets():
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:  # The path of a socket must be short.
        yield Path(directory)


def test_a_successor_takes_new_clients_while_the_old_gateway_drains(cluster, words, sockets, tmp_path):
    flags = f"--socket-dir={sockets}", "--drain-timeout=1"
    dsns, logins, errors = [dsn_through(cluster), dsn_through(cluster, host=sockets)], [], []

    def log_in():
        while not callers.stopping.is_set():
            try:
                psycopg.connect(dsns[len(logins) % 2]).close()
                logins.append(1)
            except psycopg.Error as error:
                errors.append(error)

    def await_logins():
        goal = len(logins) + 20
        eventually(lambda: len(logins) >= goal)

    with gateway_like(words, tmp_path / "old.log", *flags) as old, Raw(dsns[1]) as idle, Raw(dsns[0]) as busy:
        assert busy.send(query("BEGIN")).outcome() == []
        with (callers := Background(log_in, 4)), gateway_like(words, tmp_path / "new.log", *flags):
            try:
                await_logins()
                old.send_signal(signal.SIGTERM)
                assert idle.outcome() == ["57P01", "closed"]
                assert busy.send(query("COMMIT")).answer() == "C(COMMIT) Z(I)"
                assert busy.outcome() == ["57P01", "closed"]
                assert old.wait(60) == 0
                await_logins()
            finally:
                callers.__exit__()
    assert errors == []


def test_the_socket_is_removed_at_the_end_and_no_other_file_is_replaced(cluster, words, sockets, tmp_path):
    path = sockets / f".s.PGSQL.{gateway_address(cluster)[1]}"
    with gateway_like(words, tmp_path / "first.log", f"--socket-dir={sockets}") as gateway:
        with connect_through(cluster, host=sockets) as connection:
            assert one(connection, "SELECT 1") == 1
        gateway.send_signal(signal.SIGTERM)
        assert gateway.wait(60) == 0
    assert list(sockets.iterdir()) == []

    path.write_text("precious")
    with gateway_like(words, tmp_path / "second.log", f"--socket-dir={sockets}") as gateway:
        assert gateway.wait(60) != 0
    assert "another file is there" in (tmp_path / "second.log").read_text()
    assert path.read_text() == "precious"
