"""Beyond loopback, clients get TLS without anybody having asked for it (docs/guide/security.md)."""
import asyncio
import socket
import subprocess

import asyncpg
import psycopg
import pytest

from harness import Cluster, eventually
from harness.marks import needs_root
from harness.rig import private_network
from storage.tools import command_of, start_by_hand

HOST = "192.0.2.1"  # On the test's own network.
JAVA = """class Client { public static void main(String[] words) throws Exception {
    var connection = java.sql.DriverManager.getConnection(words[0], "spillway", words[1]);
    System.out.print(connection.createStatement().execute("SELECT 1")); } }"""


@needs_root
@pytest.mark.parametrize("has_certificate, flags", [(False, []), (True, []), (False, ["--allow-clients-without-tls"])])
def test_tls_is_demanded_unless_the_operator_waives_it(tmp_path, has_certificate, flags):
    with private_network(), Cluster(memory_nodes=0, standbys=0, log_limit="64MiB", tls="true" if has_certificate else None) as cluster:
        subprocess.run(["ip", "address", "add", HOST, "dev", "lo"], check=True)
        login, command = cluster.login() | {"host": HOST}, command_of(cluster, "database-0") + flags
        cluster.kill("database-0")
        start_by_hand(cluster, "database-0", [word.replace(f"127.0.0.1:{login['port']}", f"{HOST}:{login['port']}") for word in command])

        with eventually(lambda: psycopg.connect(**login), tolerate=psycopg.OperationalError) as connection:
            assert connection.pgconn.ssl_in_use
        psycopg.connect(**login, channel_binding="require").close()
        if not flags:
            with pytest.raises(psycopg.OperationalError, match="requires TLS"):
                psycopg.connect(**login, sslmode="disable")
            with pytest.raises(asyncpg.InvalidPasswordError):  # It tries again without TLS, and reports only that attempt.
                asyncio.run(asyncpg.connect(host=HOST, port=login["port"], user="spillway", password="wrong"))
            return
        psycopg.connect(**login, sslmode="disable").close()
        (tmp_path / "Client.java").write_text(JAVA)
        url = f"jdbc:postgresql://{HOST}:{login['port']}/spillway?sslmode=require"
        java = ["java", "-cp", "/usr/share/java/postgresql.jar", tmp_path / "Client.java", url, login["password"]]
        assert subprocess.check_output(java, text=True) == "true"


@needs_root
@pytest.mark.parametrize("listened, source", [("[::]", "127.0.0.1"), ("127.0.0.1", HOST)])
def test_a_client_on_loopback_needs_no_tls(listened, source):
    with private_network(), Cluster(memory_nodes=0, standbys=0, log_limit="64MiB") as cluster:
        subprocess.run(["ip", "address", "add", HOST, "dev", "lo"], check=True)
        port, command = int(cluster.login()["port"]), command_of(cluster, "database-0")
        cluster.kill("database-0")
        start_by_hand(cluster, "database-0", [word.replace(f"127.0.0.1:{port}", f"{listened}:{port}") for word in command])
        eventually(lambda: psycopg.connect(**cluster.login()), tolerate=psycopg.OperationalError).close()
        startup = b"\0\3\0\0user\0spillway\0\0"
        with socket.create_connection(("127.0.0.1", port), source_address=(source, 0)) as client:
            client.sendall((4 + len(startup)).to_bytes(4, "big") + startup)
            assert client.recv(1) == b"R"  # It asks for the password.
