"""A full disk stops no node (B4), and log that is kept for a dead node stops no writes for good (W3, H6)."""
import contextlib
import shutil
import signal
import subprocess
import time

import psycopg
import pytest

from chaos.disks import BtrfsVolume, Volume
from harness import eventually, noise
from harness.marks import known_bug, needs_root
from harness.rig import Rig

KEEPERS, STORES, PRIMARY = (1, 2, 3), (4, 5, 6, 7, 8), 11
pytestmark = needs_root


@pytest.fixture
def mount(tmp_path):
    with contextlib.ExitStack() as disks:
        yield lambda name, size, kind=Volume: disks.enter_context(contextlib.closing(kind(tmp_path / str(name), size)))


@pytest.fixture
def rig(mount):
    """Its nodes end before the disks are unmounted."""
    with Rig() as rig:
        yield rig


def start(rig, log_limit):
    rig.add_keepers(KEEPERS, "--log-limit", log_limit)
    rig.add_database(PRIMARY, cache="128MiB")
    rig.sql_somewhere([PRIMARY], "CREATE TABLE entry (id int PRIMARY KEY, memo text)")
    rig.wait_until_healthy(4)


def write(rig, turn, first=0, rows=2000):
    """About a kilobyte of log for each row."""
    rig.sql(PRIMARY, f"INSERT INTO entry SELECT id, {noise(900 + turn % 97)} FROM generate_series({first + 1}, {first + rows}) id "
                     "ON CONFLICT (id) DO UPDATE SET memo = excluded.memo")


def test_a_full_btrfs_stops_no_node(rig, mount):
    disk = mount("shared", "700M", BtrfsVolume)
    rig.data = {number: disk.data / str(number) for number in KEEPERS}
    start(rig, "64MiB")
    subprocess.run(["dd", "if=/dev/zero", f"of={disk.root}/filler", "bs=1M", "conv=fsync"], capture_output=True, timeout=120)
    with pytest.raises(psycopg.Error) as refusal:
        for turn in range(2000):
            write(rig, turn, first=turn * 300, rows=300)
    assert [rig.log(number)[-200:] for number in KEEPERS if rig.processes[number].poll() is not None] == []
    assert refusal.value.sqlstate.startswith("53")
    disk.make_room()
    rig.sql_somewhere([PRIMARY], "UPDATE entry SET memo = 'again'")


def test_a_full_btrfs_with_a_snapshot_stops_no_node(rig, mount):
    """Then even a file that is overwritten in place needs room."""
    disk = mount("shared", "700M", BtrfsVolume)
    rig.data = {number: disk.data / str(number) for number in KEEPERS}
    start(rig, "64MiB")
    write(rig, 0)
    subprocess.run(["btrfs", "subvolume", "snapshot", disk.root, disk.root / "snapshot"], check=True)
    subprocess.run(["dd", "if=/dev/zero", f"of={disk.root}/filler", "bs=1M", "conv=fsync"], capture_output=True, timeout=120)
    with pytest.raises(psycopg.Error):
        for turn in range(2000):
            write(rig, turn)
    assert [rig.log(number)[-200:] for number in KEEPERS if rig.processes[number].poll() is not None] == []
    disk.make_room()
    rig.sql_somewhere([PRIMARY], "UPDATE entry SET memo = 'again'")
    assert rig.sql(PRIMARY, "SELECT count(*) FROM entry WHERE memo = 'again'") == [(2000,)]


def test_a_full_disk_does_not_stop_a_keeper_whose_directory_was_copied_with_holes(rig, mount):
    start(rig, "256MiB")
    rig.kill(3, signal.SIGTERM)
    disk = mount(3, "300M")
    subprocess.run(["cp", "-aT", "--sparse=always", rig.data[3], disk.data], check=True)
    shutil.rmtree(rig.data[3])
    rig.data[3].symlink_to(disk.data)
    rig.start(3)
    rig.wait_until_healthy(4)
    disk.fill()
    for turn in range(10):
        write(rig, turn, first=turn * 2000)
    with contextlib.suppress(subprocess.TimeoutExpired):
        rig.processes[3].wait(2)
    assert rig.processes[3].poll() is None, rig.log(3)[-300:]
    assert "waits for room" not in rig.log(3)


def test_the_log_that_is_kept_for_a_dead_keeper_stops_no_commit(rig, mount):
    rig.data = {number: mount(number, "680M").data for number in KEEPERS}
    start(rig, "512MiB")
    for turn in range(500):
        if turn == 65:  # The table is whole, with 130 MB.
            rig.kill(3)
        write(rig, turn, first=turn % 65 * 2000)


def test_two_lost_holders_are_replaced_although_the_log_has_filled_the_keepers_disks(rig, mount):
    rig.data = {number: mount(number, "200M").data for number in KEEPERS}
    start(rig, "512MiB")
    for number in STORES:
        rig.add_storage(number, "--keepers", ",".join(map(rig.address, KEEPERS)))
    rig.wait_until_healthy(9)
    for number in KEEPERS:  # So their disks hold only the log.
        eventually(lambda number=number: rig.run("drain-storage", f"storage-127.0.1.{number}", check=False).returncode == 0)
    rig.wait_until_healthy(9)
    rig.kill(STORES[0])
    rig.kill(STORES[1])
    end = time.monotonic() + 90  # They count as lost after 60 s.
    for rows in 2000, 50, 1:
        with pytest.raises(psycopg.OperationalError):
            for turn in range(3000):
                write(rig, turn, rows=rows)
    rig.sql_somewhere([PRIMARY], "UPDATE entry SET memo = 'again'", timeout_s=end - time.monotonic())


@pytest.mark.slow
@known_bug("log that was copied onto btrfs", strict=False)
def test_a_full_btrfs_refuses_writes_to_a_log_that_was_copied_there(rig, mount):
    disk = mount("shared", "700M", BtrfsVolume)
    rig.data = {number: disk.data / str(number) for number in KEEPERS}
    start(rig, "64MiB")
    for number in KEEPERS:
        rig.kill(number)
        for segment in list(rig.data[number].glob("log/*.log")):
            contents = segment.read_bytes()
            segment.unlink()
            segment.write_bytes(contents)
        rig.start(number)
        rig.wait_until_healthy(4)
    subprocess.run(["dd", "if=/dev/zero", f"of={disk.root}/filler", "bs=1M", "conv=fsync"], capture_output=True, timeout=120)
    with pytest.raises(psycopg.Error) as refusal:
        for turn in range(2000):
            write(rig, turn, first=turn * 300, rows=300)
    disk.make_room()
    assert (refusal.value.sqlstate or "").startswith("53")
