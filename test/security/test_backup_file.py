"""docs/guide/security.md lets whoever has the `backup` file read all data and hold up checkpoints. It can also stop the cluster."""
import contextlib
import functools
import struct
import time

import psycopg

from harness import eventually, is_running, noise
from harness.intruder import Call, RoleFile, _crc32c
from harness.marks import known_bug

TABLE = [_crc32c(bytes([byte]), 0xFFFFFFFF) ^ 0xFFFFFFFF for byte in range(256)]


def frame(kind, payload):
    fields = struct.pack("<IIH", len(payload), 0, kind)
    checksum = functools.reduce(lambda crc, byte: crc >> 8 ^ TABLE[crc & 0xFF ^ byte], fields + payload, 0xFFFFFFFF) ^ 0xFFFFFFFF
    return struct.pack("<I", checksum) + fields + struct.pack("<H", _crc32c(fields) & 0xFFFF) + payload


def send(call, frames):
    with contextlib.suppress(OSError):
        for at in range(0, len(frames), 60000):
            call._send_record(call._sending.encrypt_with_ad(b"", frames[at:at + 60000]))


def test_requests_for_pages_do_not_crash_a_storage_node(start_cluster):
    """Each connection may have 1,024 requests under way, each with a task. 32,000 stacks would exhaust vm.max_map_count."""
    cluster = start_cluster()
    node, stolen = cluster.node("storage-0"), RoleFile(cluster, "backup")
    future_page = frame(3, struct.pack("<QQQ", 1, 2, 1 << 50))  # read_latest_page waits for that version.
    with contextlib.ExitStack() as stack:
        calls = [stack.enter_context(Call(cluster, node["address"], "page_peer", stolen)) for _ in range(100)]
        for call in calls:
            send(call, future_page * 1024)
        time.sleep(3)
    assert is_running(node["pid"])


def test_two_reports_do_not_keep_the_next_primary_from_its_pages(start_cluster):
    """If a keeper's node sent them with the placement, that reply would be too large, and no new primary would learn where
    the pages are."""
    cluster = start_cluster(storage_nodes=16, memory_nodes=0)
    cluster.sql(f"CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t SELECT i, {noise(3000)} FROM generate_series(1, 110000) i")
    eventually(lambda: cluster.status()["health"] == "healthy")

    def count_after_a_switchover():
        cluster.run("switchover", check=False)
        deadline, failure = time.monotonic() + 30, None
        while time.monotonic() < deadline:
            try:
                with cluster.try_to_connect(options="-c statement_timeout=20s") as connection:
                    return connection.execute("SELECT count(*) FROM t").fetchone()[0]
            except psycopg.Error as latest:
                failure = str(latest)
                time.sleep(0.5)
        return failure

    assert count_after_a_switchover() == 110000  # The control.
    zone = bytes(17 << 20)
    reports = b"".join(frame(2, struct.pack("<BI1sHI", 2, 1, b"b", port, len(zone)) + zone + bytes(6 * 8 + 2 * 32)) for port in (1, 2))
    for keeper in range(3):
        with Call(cluster, cluster.node(f"storage-{keeper}")["address"], "fleet", RoleFile(cluster, "backup")) as call:
            send(call, reports)
            time.sleep(1)
    assert count_after_a_switchover() == 110000
