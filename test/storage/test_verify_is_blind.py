"""`spillway verify` reads all that a store needs after a restart: the indexes on disk and the manifests too.

Here the damage is on all three nodes, as it would be after three faults with a clean `verify` after each."""
import os
import struct

import psycopg
import pytest

from harness import eventually, load_cold_table

from .tools import wait_for_checkpoint, wait_for_health

STORES = ["storage-0", "storage-1", "storage-2"]
ROWS = 20_000


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


def damage_manifests(pages):
    for name in "manifest-0", "manifest-1":
        flip_bit(pages / name, 20)


def damage_an_index(pages):
    """That of the last run in the manifest's last edit, which ends with it. See src/storage/files/manifest.cc."""
    manifest = (pages / "manifest-0").read_bytes()
    places_size, = struct.unpack_from("<I", manifest, 28)  # After the frame, the magic, the version and the generation.
    offset, size, _ = struct.unpack_from("<QII", manifest, 32 + places_size - 16)
    last_block, first_sector, _ = struct.unpack_from("<IBB", manifest, offset + size - 6)
    blocks = next(n for n in range(1, 999) if struct.unpack_from("<I", manifest, offset + size - 6 - 4 * n) == (4 * n,))
    index_offset, _ = struct.unpack_from("<II", manifest, offset + size - 6 - 4 * blocks - 8)
    flip_bit(pages / "blocks", last_block * 2**18 + first_sector * 4096 + index_offset % 2**18 + 8)


@pytest.mark.parametrize("damage", [pytest.param(None, id="control"), damage_an_index, damage_manifests])
def test_what_verify_calls_sound_survives_a_restart(start_cluster, damage):
    cluster = start_cluster(memory_nodes=0, log_limit="64MiB")
    load_cold_table(cluster, ROWS, is_random=True)
    wait_for_checkpoint(cluster, STORES)
    eventually(lambda: all(cluster.metrics(name)["spillway_log_bytes"] < 2**24 for name in STORES))  # The log is freed.
    for name in STORES if damage else []:
        damage(cluster.directory / name / "pages")

    verdict = cluster.run("verify", check=False)
    assert (verdict.returncode != 0) == (damage is not None), verdict.stdout
    verdict = eventually(lambda: (again := cluster.run("verify", check=False)).returncode == 0 and again)
    wait_for_health(cluster)  # The repairs are on disk.
    cluster.run("down")
    cluster.run("up", "--timeout", "15", check=False)
    try:
        with cluster.try_to_connect() as connection:
            assert connection.execute("SELECT count(*) FROM cold").fetchall() == [(ROWS,)]
    except psycopg.Error as error:
        pytest.fail(f"verify said {verdict.stdout!r}, but then: {error}")
