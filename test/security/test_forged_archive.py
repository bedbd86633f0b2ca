"""A storage node that forges its archive cannot bring a dropped user back in a restore (docs/guide/security.md)."""
import datetime
import shutil
import struct

import pytest

from backup.tools import let_the_archive_catch_up
from harness import Cluster
from harness.marks import known_bug

from .test_lone_keeper import crc32c
from .test_storage_node_forgeries import logs_in

KEEPERS = [f"storage-{number}" for number in range(3)]
TICK, DAY_US = 1, 86_400_000_000


def postpone_the_tick(group):
    """A restore then ends before it."""
    if group[7] >> 4 == TICK:
        struct.pack_into("<QQ", group, 10, *(time + DAY_US for time in struct.unpack_from("<QQ", group, 10)))


def spare_the_user(group):
    group[:] = group.replace(b"dropped", b"another")


def forge(node, position, edit):
    """Edits each group from that position on, and mends the checksums (src/backup/format/archive_format.cc)."""
    for file in node.glob("*.v3"):
        content, chunk = bytearray(file.read_bytes()), 0
        while chunk < len(content):
            start, size = struct.unpack_from("<Q8xI", content, chunk + 12)
            groups = at = chunk + 32
            while at < groups + size:
                group = content[at:at + (struct.unpack_from("<I", content, at + 4)[0] & 0xFFFFFFF)]
                if start + at - groups >= position:
                    edit(group)
                    content[at:at + len(group)] = struct.pack("<I", crc32c(group[4:])) + group[4:]
                at += len(group)
            if start + size > position:
                struct.pack_into("<I", content, chunk, crc32c(content[chunk + 4:chunk + 28] + content[groups:at]))
            chunk = at
        file.write_bytes(content)


@pytest.fixture(scope="module")
def drop(tmp_path_factory):
    """A backup and an archive, a position before a user was dropped, and a time after that."""
    place = tmp_path_factory.mktemp("drop")
    with Cluster(memory_nodes=0, standbys=0, archive=place / "archive") as cluster:
        cluster.sql("CREATE USER dropped PASSWORD 'a'; CREATE USER till PASSWORD 'a'")
        cluster.run("backup", "--to", place / "backup")
        position = cluster.metrics("database-0")["spillway_log_end_bytes"]
        cluster.sql("CREATE TABLE dropped (); DROP USER dropped")
        until = datetime.datetime.now(datetime.UTC) + datetime.timedelta(milliseconds=2)
        cluster.sql("SELECT pg_sleep(0.01); CREATE TABLE later ()")
        let_the_archive_catch_up(cluster, "database-0", KEEPERS)
    return place, position, until.isoformat(timespec="milliseconds")


def restore(drop, archive):
    place, _, until = drop
    restored = Cluster(memory_nodes=0, standbys=0)
    return restored, restored.run("restore", "--from", place / "backup", "--from-archive", archive, "--until", until, *restored.flags(),
                                  check=False)


def nodes_in_copy_of_archive(drop, tmp_path):
    shutil.copytree(drop[0] / "archive", tmp_path / "archive")
    return sorted(node for node in tmp_path.glob("archive/*/*") if any(node.glob("*.v3")))


@pytest.mark.parametrize("liar", [0, 2])
@pytest.mark.parametrize("edit", [postpone_the_tick, spare_the_user])
def test_a_copy_that_the_others_contradict_is_named_and_not_restored(drop, tmp_path, edit, liar):
    node = nodes_in_copy_of_archive(drop, tmp_path)[liar]
    forge(node, drop[1], edit)
    refused, done = restore(drop, tmp_path / "archive")
    shutil.rmtree(refused.directory)
    assert done.returncode != 0 and "have different log" in done.stderr and str(node) in done.stderr, done.stderr

    shutil.rmtree(node)
    restored, done = restore(drop, tmp_path / "archive")
    assert done.returncode == 0, done.stderr
    with restored:
        assert logs_in(restored, "till") and not logs_in(restored, "dropped")


@known_bug("log that only a forger has archived")
def test_nor_is_one_that_no_other_node_has(drop, tmp_path):
    liar, *others = nodes_in_copy_of_archive(drop, tmp_path)
    forge(liar, drop[1], postpone_the_tick)
    for node in others:
        shutil.rmtree(node)
    restored, done = restore(drop, tmp_path / "archive")
    with restored:
        assert done.returncode != 0 or not logs_in(restored, "dropped")
