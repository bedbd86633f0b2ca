"""A memory node with access to etcd may slow the cluster, but not crash the primary. A survey has a task for each
registered node, anybody may ask for one, and a process can map only so many stacks."""
import contextlib
import socket
import time

from harness import allow_many_connections, is_running
from harness.intruder import Etcd, RoleFile

from .tools import connect_to


def test_the_status_page_of_a_large_roster_does_not_crash_the_primary(start_cluster):
    allow_many_connections()
    cluster = start_cluster()
    primary, etcd, stolen = cluster.primary(), Etcd(cluster), RoleFile(cluster, "memory")
    record = etcd.get("roster/nodes/memory-0")
    with socket.create_server(("127.0.0.1", 0), backlog=1) as silent:
        for i in range(600):
            key, monitor = f"roster/nodes/m{i}", f"127.0.0.1:{silent.getsockname()[1]}"
            etcd.put(key, stolen.sign(etcd.prefix + key, record | {"name": f"m{i}", "monitor": monitor, "address": "127.0.0.1:1"}))
        time.sleep(3)
        for _ in range(5):
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                for page in [stack.enter_context(connect_to(primary["metrics_url"].split("/")[2])) for _ in range(125)]:
                    page.sendall(b"GET /cluster HTTP/1.1\r\n\r\n")
                time.sleep(2)
    assert is_running(primary["pid"])
