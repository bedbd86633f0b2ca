"""A backup from before 0.5.0 has no signed head in its label, and one storage node may have forged the one in its pages
(docs/guide/security.md). Each test takes a present backup, and rewrites its label as such a release would have."""
import struct

import pytest

from harness import Cluster, eventually
from harness.marks import known_bug

from .heads import await_sealing
from .test_lone_keeper import crc32c, encoded
from .test_storage_node_forgeries import FORGED, logs_in, spoil_heads_in_pages, stop_and_forge


def sized(text):
    return struct.pack("<I", len(text)) + text


def back_up_as_of_old(cluster, place, machines):
    cluster.run("backup", "--to", place)
    content = (place / "label").read_bytes()
    [size] = struct.unpack("<Q", content[-12:-4])
    body, ending = content[12:12 + size], sized(str(cluster.directory).encode())
    body = body[:body.rindex(ending)]
    if machines == "separate":
        for keeper in (node["address"] for node in cluster.nodes("storage")):
            body = body.replace(encoded(keeper), encoded(keeper.replace("127.0.0.1", "keeper.invalid")))
        ending = sized(b"")
    body += ending
    framed = b"SPILLBAK" + struct.pack("<I", 4) + body
    framed += bytes(-(len(framed) + 12) % 4096) + struct.pack("<Q", len(body))
    (place / "label").write_bytes(framed + struct.pack("<I", crc32c(framed)))


def restore_with_key(cluster, place):
    restored = Cluster(memory_nodes=0, standbys=0)
    restored.run("restore", "--from", place, "--secret-file", cluster.directory / "secret", *restored.flags())
    return restored


def test_true_users_are_restored(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.sql("CREATE USER till PASSWORD 'a'")
    await_sealing(cluster)
    back_up_as_of_old(cluster, tmp_path / "backup", "separate")
    with restore_with_key(cluster, tmp_path / "backup") as restored:
        assert logs_in(restored, "till")
        eventually(lambda: restored.status()["health"] == "healthy")


@known_bug("old backups whose users nothing proves", case="one")
@pytest.mark.parametrize("machines", ["separate", "one"])
def test_a_forged_user_is_not_believed_for_want_of_a_head(start_cluster, tmp_path, machines):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    stop_and_forge(cluster)
    spoil_heads_in_pages(cluster)
    cluster.up()
    back_up_as_of_old(cluster, tmp_path / "backup", machines)
    with restore_with_key(cluster, tmp_path / "backup") as restored:
        assert not logs_in(restored, FORGED)
        eventually(lambda: f'ignores user "{FORGED}"' in restored.run("status", check=False).stdout)
