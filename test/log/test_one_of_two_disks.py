"""A keeper whose log lies on a disk of its own loses one of its two disks, gets one back, or finds one full."""
import contextlib
import shutil
import subprocess
import time

import psycopg
import pytest

from chaos.disks import Volume
from harness import eventually
from harness.marks import known_bug, needs_root
from harness.rig import Rig

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

KEEPERS, STORES, DATABASE = (1, 2, 3), (21, 22, 23), 11


class TwoDiskRig(Rig):
    def log_disk(self, number):
        return self.directory / f"log-disk-{number}"

    def create(self):
        for number in KEEPERS:
            self._link_log(number)
        self.add_keepers(KEEPERS, "--log-limit", "64MiB")
        self.add_database(DATABASE)
        self.sql_somewhere([DATABASE], "CREATE TABLE t (id int PRIMARY KEY, memo text)")

    def _link_log(self, number):
        self.data.setdefault(number, self.directory / str(number)).mkdir(exist_ok=True)
        self.log_disk(number).mkdir(exist_ok=True)
        (self.data[number] / "log").symlink_to(self.log_disk(number))

    def replace_disk_of_pages(self, number):
        shutil.rmtree(self.data[number])
        self._link_log(number)

    def replace_disk_of_log(self, number):
        shutil.rmtree(self.log_disk(number))
        self.log_disk(number).mkdir()

    def copy_log(self, number):
        copy = self.directory / f"copy-of-log-{number}"
        subprocess.run(["cp", "-a", self.log_disk(number), copy], check=True)
        return copy

    def put_log_back(self, number, copy):
        shutil.rmtree(self.log_disk(number))
        copy.rename(self.log_disk(number))

    def headline(self):
        return self.run("status", check=False).stdout.split("\n\n")[0]


@pytest.fixture
def rig():
    with TwoDiskRig() as rig:
        rig.create()
        rig.wait_until_healthy(4)
        yield rig


def cut_power(rig):
    for number in DATABASE, *KEEPERS:
        rig.kill(number)


def restore_power(rig):
    for number in *KEEPERS, DATABASE:
        rig.start(number)


def write_twice_the_limit(rig):
    """Some 130 MB of log, over a table that stays small. A refusal is tried again for 20 s."""
    for turn in range(45):
        deadline = time.monotonic() + 20
        while True:
            try:
                rig.sql(DATABASE, f"""INSERT INTO t SELECT id, repeat(md5((id + {turn})::text), 30) FROM generate_series(1, 3000) id
                                      ON CONFLICT (id) DO UPDATE SET memo = excluded.memo""")
                break
            except psycopg.Error as failure:
                assert time.monotonic() < deadline, f"{failure}\n{rig.headline()}"
                time.sleep(0.2)


def lose_disks_without_pages_or_log(rig, numbers):
    """The keepers are drained first, so those disks hold no copy of a page and no log."""
    for number in STORES:
        rig.add_storage(number, "--keepers", ",".join(map(rig.address, KEEPERS)))
    rig.wait_until_healthy(7)
    for number in KEEPERS:
        eventually(lambda host=number: rig.run("drain-storage", f"storage-127.0.1.{host}", check=False).returncode == 0)
    eventually(lambda: all(rig.metrics(number)["spillway_store_shards"] == 0 for number in KEEPERS))
    cut_power(rig)
    for number in numbers:
        rig.replace_disk_of_pages(number)
    restore_power(rig)
    write_twice_the_limit(rig)


@known_bug("two keepers without their pages", strict=False)
def test_writes_go_on_after_two_keepers_have_lost_the_disk_that_has_no_log(rig):
    lose_disks_without_pages_or_log(rig, (1, 2))


def come_back_on_an_old_log(rig, has_started_without_it):
    rig.kill(1)
    old_log = rig.copy_log(1)
    if has_started_without_it:  # As below a mount point on which the disk was not mounted.
        rig.replace_disk_of_log(1)
    rig.start(1)
    rig.wait_until_healthy(4)
    rig.sql(DATABASE, "INSERT INTO t VALUES (1, '')")
    time.sleep(2)
    cut_power(rig)
    rig.put_log_back(1, old_log)
    restore_power(rig)
    try:
        assert rig.sql_somewhere([DATABASE], "SELECT id FROM t") == [(1,)]
    except AssertionError as failure:
        pytest.fail(f"{failure}\n{rig.headline()}")


@known_bug("a log that was not mounted", strict=False)
def test_a_power_cut_heals_if_one_keeper_gets_the_disk_back_that_it_once_started_without(rig):
    come_back_on_an_old_log(rig, has_started_without_it=True)


def check_that_a_full_disk_shows(folder, holds_only_the_log):
    with contextlib.closing(Volume(folder / "disk", "120M")) as disk, TwoDiskRig() as rig:
        usual_place = rig.log_disk
        rig.log_disk = lambda number: disk.data / "own-log" if number == 1 else usual_place(number)
        if not holds_only_the_log:
            rig.data[1] = disk.data / "node"
        rig.create()
        rig.wait_until_healthy(4)
        disk.fill()
        time.sleep(12)  # A node measures its disk every ten seconds.
        room = {name: value for name, value in rig.metrics(1).items() if "free_bytes" in name}
        assert min(room.values()) < 10e6, f"{room}; {rig.headline()}"


@known_bug("room on the disk of the log")
@needs_root
def test_a_full_disk_of_the_log_shows_in_the_metrics(tmp_path):
    check_that_a_full_disk_shows(tmp_path, holds_only_the_log=True)
