"""What a node demands unless it is told otherwise, and the login of the monitoring port (docs/guide/security.md)."""
import base64
import contextlib
import http.server
import json
import ssl
import threading
import urllib.error
import urllib.request

import psycopg
import pytest

from harness import eventually, run_spillway
from harness.machines import DATABASE, KEEPERS, Machines, create_cluster

from .test_known_keepers import wait_for_words


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Machines(tmp_path, cleanup)


def write_secret(path, content):
    path.write_bytes(content)
    path.chmod(0o600)
    return path


def refusal_of(tmp_path, *flags):
    """It never starts, since its own file of keys is missing."""
    done = run_spillway("database", "--cluster=00000000000000ff", "--etcd=127.0.0.1:1", "--listen=127.0.0.1:1", "--clients=127.0.0.1:3",
                        "--dir", tmp_path / "node", "--local-cache=8MiB", "--secret-file", tmp_path / "missing.key", *flags, check=False)
    assert done.returncode == 2
    return done.stderr


def test_a_node_without_a_password_starts_only_if_that_is_meant(tmp_path):
    for flags in [], ["--no-password=false"]:
        assert "--no-password" in refusal_of(tmp_path, *flags)
    assert "missing.key" in refusal_of(tmp_path, "--no-password")


@pytest.mark.parametrize("flag", ["--password-file", "--monitor-token-file"])
@pytest.mark.parametrize("line", [b"sesame \n", b"sesame\t", b"sesame \r\n", b" sesame\n", b" \n"])
def test_white_space_around_a_password_is_named(tmp_path, flag, line):
    path = write_secret(tmp_path / "password", line)
    assert f"{path} begins or ends with a space" in refusal_of(tmp_path, "--no-password", flag, path)


def test_a_password_counts_beside_no_password_and_as_an_editor_saves_it(machines, tmp_path):
    for number in KEEPERS:
        machines.run_on(number, "storage", "--create", machines.addresses(KEEPERS))
        machines.start("storage", number)
    machines.start_database_node(DATABASE, "--password-file", write_secret(tmp_path / "password", b"\xef\xbb\xbfopen sesame\r\n"))
    host, port = machines.address(DATABASE, 2).split(":")
    login = {"host": host, "port": port, "user": "spillway"}
    eventually(lambda: psycopg.connect(**login, password="open sesame"), tolerate=psycopg.OperationalError).close()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(**login, password="another")


def test_a_cluster_of_one_keeper_needs_its_count_only_while_nobody_remembers_it(machines, capfd):
    machines.run_on(1, "storage", "--create", machines.address(1))
    machines.start("storage", 1)
    machines.start_database_node(DATABASE)
    wait_for_words(capfd, "--keeper-count 1")
    eventually(lambda: "--keeper-count 1" in machines.operate("status", check=False).stdout)
    machines.kill(DATABASE)
    machines.start_database_node(DATABASE, "--keeper-count=1")
    machines.sql("CREATE TABLE entry (id int)")
    eventually(lambda: json.loads((machines.disk(DATABASE) / "roster.json").read_text())["keepers"]["voters"])
    machines.kill(DATABASE)
    machines.start_database_node(DATABASE)
    assert machines.sql("SELECT count(*) FROM entry") == [(0,)]


def test_the_monitoring_port_asks_for_its_token(machines, tmp_path):
    flag = f'monitor-token-file = "{write_secret(tmp_path / "token", b"open:sesame")}"'
    for table in "[database]", "[storage]":
        machines.config.write_text(machines.config.read_text().replace(table, f"{table}\n{flag}"))
    create_cluster(machines)
    machines.wait_until_healthy_with(4)

    unverified = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    unverified.check_hostname, unverified.verify_mode = False, ssl.CERT_NONE

    def get(number, path, authorization="", scheme="http"):
        request = urllib.request.Request(f"{scheme}://{machines.address(number, 1)}{path}", headers={"Authorization": authorization})
        try:
            with urllib.request.urlopen(request, context=unverified) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.headers["WWW-Authenticate"]

    def basic(login):
        return "Basic " + base64.b64encode(login).decode()

    for number, path in (DATABASE, "/"), (DATABASE, "/cluster"), (DATABASE, "/status"), (DATABASE, "/metrics?/health"), (1, "/metrics"):
        for wrong in "", "Bearer", "Bearer open:sesam", "open:sesame", "Basic !", basic(b"open:sesame"):
            assert get(number, path, wrong) == (401, 'Basic realm="Spillway"'), (path, wrong)
        for right in "Bearer open:sesame", basic(b"anybody:open:sesame"):
            assert get(number, path, right)[0] == 200, (path, right)
    assert [get(DATABASE, path)[0] for path in ("/health", "/primary", "/replica")] == [200, 200, 503]
    assert json.loads(get(DATABASE, "/cluster", "Bearer open:sesame")[1])["serving"]
    assert [get(DATABASE, "/metrics", f"Bearer {token}", "https")[0] for token in ("open:sesame", "wrong")] == [200, 401]


def test_status_does_not_take_an_answer_over_http_for_a_dead_nodes(machines):
    create_cluster(machines)
    machines.wait_until_healthy_with(4)
    for role in "database", "storage", "memory", "backup":
        assert json.loads(machines.operate("status", "--json", "--secret-file", machines.key(role)).stdout)["serving"], role
    with urllib.request.urlopen(f"http://{machines.address(DATABASE, 1)}/status") as answer:
        last_words = answer.read()
    machines.kill(DATABASE)

    class StandIn(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(last_words), last_words))

    host, port = machines.address(DATABASE, 1).split(":")
    with eventually(lambda: http.server.HTTPServer((host, int(port)), StandIn), tolerate=OSError) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        health = machines.status()["health"]
        server.shutdown()
    assert health == "not-serving"
