"""What docs/guide/security.md says that the design leaves open."""
import contextlib
import json
import socket

import pytest

from harness import eventually
from harness.intruder import Etcd, RoleFile, host_and_port
from harness.marks import known_bug

SECRET = "q7Zk2Vx9Lm4Rt8Wb"  # Nothing repeats in it, so compression leaves it whole.


@known_bug("rows in the clear")
@pytest.mark.parametrize("place", ["disks", "backup"])
def test_no_file_shows_a_row(cluster, tmp_path, place):
    cluster.sql(f"CREATE TABLE on_{place} AS SELECT '{SECRET}'::text AS secret")
    if place == "backup":
        cluster.run("backup", "--to", tmp_path / "backup")
    files = (tmp_path if place == "backup" else cluster.directory).rglob("*")
    assert not any(SECRET.encode() in file.read_bytes() for file in files if file.is_file())


@known_bug("nodes of a role share their keys")
def test_a_node_cannot_register_in_the_place_of_another(start_cluster):
    cluster = start_cluster(standbys=0)
    etcd, key_of_any_memory_node = Etcd(cluster), RoleFile(cluster, "memory")
    record = etcd.get("roster/nodes/memory-0")
    cluster.kill("memory-0")
    for name in "memory-0", "afterwards":
        key = f"roster/nodes/{name}"
        forged = record | {"name": name, "zone": "forged"} | ({"address": record["monitor"]} if name == "afterwards" else {})
        etcd.put(key, key_of_any_memory_node.sign(etcd.prefix + key, forged))
    roster = cluster.directory / "database-0" / "roster.json"
    records = eventually(lambda: "afterwards" in (kept := json.loads(roster.read_text())["records"]) and kept)
    assert records["memory-0"]["zone"] != "forged"


@known_bug("the monitoring port beside a flood from many addresses")
def test_many_addresses_do_not_push_a_slow_caller_out_of_the_monitoring_port(cluster):
    port = host_and_port(cluster.primary()["metrics_url"].split("/")[2])

    def asks(caller):
        caller.sendall(b"GET /health HTTP/1.1\r\n\r\n")
        return caller.recv(100).startswith(b"HTTP/1.1 200")
    with contextlib.ExitStack() as connections:
        first, *_, last = (connections.enter_context(socket.create_connection(port, 30, (f"127.9.0.{number}", 0)))
                           for number in range(1, 200))
        asks(last)
        assert asks(first)
