"""The folder `log` of a keeper may be another disk, from the start or later."""
import shutil
import subprocess

import pytest

from harness.rig import Rig

pytestmark = pytest.mark.slow

KEEPERS, DATABASE = (1, 2, 3), 11


@pytest.fixture
def rig():
    with Rig() as rig:
        yield rig


def add_nodes(rig):
    rig.add_keepers(KEEPERS, "--log-limit", "64MiB")
    rig.add_database(DATABASE)
    rig.sql_somewhere([DATABASE], "CREATE TABLE t AS SELECT 7 AS id")


def stop(rig):
    for number in DATABASE, *KEEPERS:
        rig.kill(number)


def start_and_read(rig):
    for number in *KEEPERS, DATABASE:
        rig.start(number)
    rig.wait_until_healthy(4)
    return rig.sql_somewhere([DATABASE], "SELECT id FROM t")


def create(rig, number, *flags):
    command = [*rig._commands[number], "--create", ",".join(map(rig.address, KEEPERS)), *flags]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def empty(folder):
    shutil.rmtree(folder, ignore_errors=True)
    (folder / "lost+found").mkdir(parents=True)
    return folder


def test_a_log_is_moved_to_another_disk_and_either_disk_is_replaced(rig, tmp_path):
    add_nodes(rig)
    stop(rig)
    disks = {number: tmp_path / str(number) for number in KEEPERS}
    for number, disk in disks.items():
        log = rig.data[number] / "log"
        log.symlink_to(shutil.move(log, disk))
    assert start_and_read(rig) == [(7,)]

    rig.kill(1)
    (empty(rig.data[1]) / "log").symlink_to(disks[1])
    assert "already holds" in create(rig, 1).stderr
    rig.start(1)
    rig.wait_until_healthy(4)

    rig.kill(2)
    shutil.rmtree(disks[2])
    assert subprocess.run(rig._commands[2], timeout=60, check=False).returncode != 0
    empty(disks[2])
    rig.start(2)
    rig.wait_until_healthy(4)


def test_a_node_is_created_or_restored_beside_an_empty_disk_for_its_log(rig, tmp_path):
    def give_new_disks(number):
        disk = empty(tmp_path / str(number))
        (empty(rig.data[number]) / "log").symlink_to(disk)
        return disk

    with Rig() as source:
        add_nodes(source)
        source.run("backup", "--to", tmp_path / "backup")
    rig.add_keepers(KEEPERS, "--log-limit", "64MiB")
    for number in KEEPERS:
        rig.kill(number)
    for number in KEEPERS:
        disk = give_new_disks(number)
        assert create(rig, number).returncode == 0 and (disk / "control").exists()
        give_new_disks(number)
        assert create(rig, number, "--restore", tmp_path / "no-backup").returncode != 0
        assert create(rig, number, "--restore", tmp_path / "backup").returncode == 0 and (disk / "control").exists()
        rig.start(number)
    rig.add_database(DATABASE)
    assert rig.sql_somewhere([DATABASE], "SELECT id FROM t") == [(7,)]
