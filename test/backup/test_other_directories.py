"""Expiry keeps the log of the backups in other directories too (K8)."""
import contextlib
import re
import shutil
import subprocess

import pytest

from chaos.disks import Volume
from harness import Cluster, eventually, noise, run_spillway
from harness.machines import create_cluster
from harness.marks import known_bug, needs_root

from .tools import let_the_archive_catch_up, restore_and_ask


@pytest.fixture
def expire(start_cluster, tmp_path):
    """The monthly backup is older than the daily one by more than one file of the archive."""
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive", log_limit="64MiB")
    cluster.run("backup", "--to", tmp_path / "monthly/january")
    cluster.sql("CREATE TABLE entry (id int PRIMARY KEY, memo text)")
    cluster.sql(f"INSERT INTO entry SELECT id, {noise(3000)} FROM generate_series(1, 10000) id")
    cluster.run("backup", "--to", tmp_path / "daily/monday")
    let_the_archive_catch_up(cluster, "database-0", ["storage-0", "storage-1", "storage-2"])
    command = ["expire-backups", "--in", tmp_path / "daily", "--keep", 1, "--archive", tmp_path / "archive"]
    return lambda *flags: run_spillway(*command, *flags, check=False)


def has_first_log(tmp_path):
    return any(tmp_path.glob(f"archive/*/*/{0:016x}*"))


def records_of(archive, directory):
    return [record for record in archive.glob("*.backups-*") if record.read_text().startswith(f"{directory.resolve()}/")]


def wait_for_records(archive, directory):
    eventually(lambda: len(records_of(archive, directory)) == 3)


def forget(archive, directory):
    wait_for_records(archive, directory)
    for record in records_of(archive, directory):
        record.unlink()


def test_the_log_is_kept_for_as_long_as_a_backup_elsewhere(expire, tmp_path):
    kept = expire()
    done, rows = restore_and_ask("SELECT count(*) FROM entry",
                                 "--from", tmp_path / "monthly/january", "--from-archive", tmp_path / "archive")
    assert rows == [(10000,)], done.stderr
    assert kept.returncode == 0 and "monthly/january" in kept.stdout
    shutil.copytree(tmp_path / "daily/monday", tmp_path / "monthly/monday")
    run_spillway("expire-backups", "--in", tmp_path / "monthly", "--keep", 1)
    assert expire().returncode == 0 and not has_first_log(tmp_path)


def test_no_log_is_removed_while_another_directory_or_its_record_cannot_be_read(expire, tmp_path):
    (tmp_path / "monthly").rename(tmp_path / "unmounted")
    refused = expire()
    assert refused.returncode == 1 and "monthly" in refused.stderr
    for record in tmp_path.glob("archive/*.backups-*"):
        record.write_text("/")
    assert expire().returncode == 1 and has_first_log(tmp_path)
    assert expire("--ignore-other-backups").returncode == 0 and not has_first_log(tmp_path)


def test_directories_on_backup_servers_are_recorded_too(machines):
    create_cluster(machines)
    archive = f"{machines.servers}/archive"
    for place in "monthly/january", "daily/monday":
        machines.operate("backup", "--to", f"{machines.servers}/{place}")
    command = ["expire-backups", "--in", f"{machines.servers}/daily", "--keep", 1, "--archive", archive]
    eventually(lambda: "monthly/january" in machines.operate(*command, check=False).stdout)


def test_a_backup_behind_a_link_on_backup_servers_has_its_base(machines):
    create_cluster(machines)
    machines.operate("backup", "--to", f"{machines.servers}/daily/monday")
    machines.operate("backup", "--to", f"{machines.servers}/beside-the-link")
    bases = list(machines.directory.glob("**/daily/monday"))
    assert len(bases) == 3
    for base in bases:
        base.with_name("tuesday").mkdir()
        base.parent.with_name("latest").symlink_to("daily/tuesday")
    assert "monday" in machines.operate("backup", "--to", f"{machines.servers}/latest", "--incremental").stdout
    for name in "latest", "daily/tuesday":
        machines.operate("check-backup", "--from", f"{machines.servers}/{name}")


def test_an_empty_mount_point_keeps_the_log_until_its_records_are_removed(expire, tmp_path):
    (tmp_path / "monthly").rename(tmp_path / "unmounted")
    (tmp_path / "monthly").mkdir()
    refused = expire()
    assert refused.returncode == 1 and "monthly" in refused.stderr and has_first_log(tmp_path)
    forget(tmp_path / "archive", tmp_path / "monthly")
    assert expire().returncode == 0 and not has_first_log(tmp_path)


def test_another_disk_at_the_same_mount_point_keeps_the_log(expire, tmp_path):
    (tmp_path / "monthly").rename(tmp_path / "unmounted")
    shutil.copytree(tmp_path / "daily", tmp_path / "monthly")
    expire()
    assert has_first_log(tmp_path)


def words_to_forget(refused):
    assert refused.returncode == 1
    return "--forget", ",".join(re.findall(r"--forget (\w+)", refused.stderr))


def test_a_backup_that_was_moved_keeps_its_log_until_it_is_forgotten(expire, tmp_path):
    (tmp_path / "monthly/january").rename(tmp_path / "vault")
    shutil.copytree(tmp_path / "daily/monday", tmp_path / "monthly/monday")
    words = words_to_forget(expire())
    assert expire(*words, "--dry-run").returncode == 0 and expire("--forget", "january").returncode == 2
    assert expire().returncode == 1 and has_first_log(tmp_path)
    assert expire(*words).returncode == 0 and not has_first_log(tmp_path)


def test_a_copy_that_expires_does_not_speak_for_an_absent_original(expire, tmp_path):
    shutil.copytree(tmp_path / "monthly/january", tmp_path / "daily/january")
    (tmp_path / "monthly").rename(tmp_path / "unmounted")
    assert expire().returncode == 1 and has_first_log(tmp_path) and not (tmp_path / "daily/january").exists()


def expire_in(directory, archive):
    return run_spillway("expire-backups", "--in", directory, "--keep", 1, "--archive", archive, check=False)


def put_a_recorded_copy_in_the_safe(tmp_path):
    shutil.copytree(tmp_path / "monthly", tmp_path / "usb")
    assert expire_in(tmp_path / "usb", tmp_path / "archive").returncode == 0
    (tmp_path / "usb").rename(tmp_path / "safe")
    (tmp_path / "usb").mkdir()


def test_forgetting_one_copy_spares_another_that_is_absent(expire, tmp_path):
    put_a_recorded_copy_in_the_safe(tmp_path)
    shutil.rmtree(tmp_path / "monthly/january")
    refused = expire("--forget", re.search(r"--forget (\w+): \S*monthly/january", expire().stderr)[1])
    assert has_first_log(tmp_path) and "usb/january" in refused.stderr
    assert expire(*words_to_forget(refused)).returncode == 0 and not has_first_log(tmp_path)


def test_a_copied_tombstone_does_not_speak_for_another_directory(expire, tmp_path):
    put_a_recorded_copy_in_the_safe(tmp_path)
    shutil.copytree(tmp_path / "daily/monday", tmp_path / "monthly/monday")
    expire_in(tmp_path / "monthly", tmp_path / "archive")
    shutil.copytree(tmp_path / "monthly/monday", tmp_path / "usb/monday")
    assert "usb/january" in expire().stderr and has_first_log(tmp_path)


def test_a_copy_that_expires_does_not_speak_for_one_on_another_disk_at_that_mount_point(expire, tmp_path):
    put_a_recorded_copy_in_the_safe(tmp_path)
    shutil.copytree(tmp_path / "monthly/january", tmp_path / "usb/january")
    for directory in "usb", "monthly":
        shutil.copytree(tmp_path / "daily", tmp_path / directory, dirs_exist_ok=True)
        expire_in(tmp_path / directory, tmp_path / "archive")
    assert has_first_log(tmp_path)
    shutil.rmtree(tmp_path / "usb")
    (tmp_path / "safe").rename(tmp_path / "usb")
    shutil.copytree(tmp_path / "daily", tmp_path / "usb", dirs_exist_ok=True)
    assert expire_in(tmp_path / "usb", tmp_path / "archive").returncode == 0 and not has_first_log(tmp_path)


@contextlib.contextmanager
def mounted(image, place):
    place.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image, place], check=True)
    try:
        yield place / "backups"
    finally:
        eventually(lambda: subprocess.run(["umount", place], check=False).returncode == 0)


@needs_root
@known_bug("a clone of a disk at the same mount point", case="clone")
@pytest.mark.parametrize("is_clone", [False, True], ids=["no times of birth", "clone"])
def test_two_disks_that_are_hard_to_tell_apart_take_turns(expire, tmp_path, is_clone):
    """Inodes of 128 bytes have no room for a time of birth."""
    images, usb, archive = [tmp_path / "first.image", tmp_path / "second.image"], tmp_path / "usb", tmp_path / "archive"
    for image in images:
        subprocess.run(["mkfs.ext4", "-q", "-I", "256" if is_clone else "128", image, "200M"], check=True, capture_output=True)
        with mounted(image, usb) as backups:
            shutil.copytree(tmp_path / "monthly", backups)
    if is_clone:
        subprocess.run(["cp", "--sparse=always", *images], check=True)
    for image in images:
        with mounted(image, usb) as backups:
            assert expire_in(backups, archive).returncode in (0, 1)
    shutil.copytree(tmp_path / "daily", tmp_path / "monthly", dirs_exist_ok=True)
    expire_in(tmp_path / "monthly", archive)
    with mounted(images[1], usb) as backups:
        shutil.copytree(tmp_path / "daily", backups, dirs_exist_ok=True)
        expire_in(backups, archive)
        assert not (backups / "january").exists()
    assert has_first_log(tmp_path)


@known_bug("a copy that no command has seen")
def test_a_copy_that_no_command_has_seen_keeps_its_log(expire, tmp_path):
    shutil.copytree(tmp_path / "monthly", tmp_path / "usb")
    shutil.copytree(tmp_path / "daily/monday", tmp_path / "monthly/monday")
    expire_in(tmp_path / "monthly", tmp_path / "archive")
    assert has_first_log(tmp_path)


def test_it_still_restores_to_its_own_end_and_a_later_time_is_refused(expire, tmp_path):
    shutil.copytree(tmp_path / "monthly", tmp_path / "usb")
    shutil.copytree(tmp_path / "daily/monday", tmp_path / "monthly/monday")
    expire_in(tmp_path / "monthly", tmp_path / "archive")
    question, source = "SELECT to_regclass('entry')", ["--from", tmp_path / "usb/january"]
    assert restore_and_ask(question, *source)[1] == [(None,)]
    refused, _ = restore_and_ask(question, *source, "--from-archive", tmp_path / "archive", "--accept-archive-end")
    assert refused.returncode == 1 and "lacks the log" in refused.stderr


@known_bug("over 100 expiries without the archive")
def test_many_expiries_without_the_archive_ask_for_no_forget(expire, tmp_path):
    monthly = tmp_path / "monthly"
    for day in "monday", "tuesday":
        shutil.copytree(tmp_path / "daily/monday", monthly / day)
        run_spillway("expire-backups", "--in", monthly, "--keep", 1)
        for tombstone in list(monthly.glob("monday/outlived-*")):
            _, start, _, directory = tombstone.name.split("-")
            for later in range(1, 101):  # As that many more expiries would leave them.
                tombstone.with_name(f"outlived-{int(start, 16) + later:016x}-{later:016x}-{directory}").touch()
    assert expire().returncode == 0


def test_a_new_archive_does_not_miss_backups_that_have_expired(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.run("configure", "--archive", tmp_path / "old")
    for day in range(3):
        cluster.run("backup", "--to", tmp_path / f"daily/{day}")
        assert expire_in(tmp_path / "daily", tmp_path / "old").returncode == 0
    cluster.run("configure", "--archive", tmp_path / "new")
    eventually(lambda: len(records_of(tmp_path / "new", tmp_path / "daily")) == 9 and any(tmp_path.glob("new/*/*/*.v3")))
    assert expire_in(tmp_path / "daily", tmp_path / "new").returncode == 0
    wait_for_records(tmp_path / "new", tmp_path / "daily")


def test_log_from_before_the_records_is_kept_until_the_operator_lets_it_go(expire, tmp_path):
    wait_for_records(tmp_path / "archive", tmp_path / "monthly")
    for record in tmp_path.glob("archive/*.backups-*"):  # As 0.3.0 left its archive.
        record.unlink()
    assert words_to_forget(expire()) == ("--forget", "unrecorded") and has_first_log(tmp_path)
    run_spillway("expire-backups", "--in", tmp_path / "monthly", "--keep", 1, "--archive", tmp_path / "archive", check=False)
    assert expire("--forget", "unrecorded").returncode == 0 and has_first_log(tmp_path)
    shutil.rmtree(tmp_path / "monthly")
    words = words_to_forget(expire())
    assert "unrecorded" not in words[1] and expire(*words).returncode == 0 and not has_first_log(tmp_path)


def test_a_directory_is_recorded_without_the_link_that_led_to_it(start_cluster, tmp_path):
    (tmp_path / "2026").mkdir()
    (tmp_path / "this-year").symlink_to("2026")
    start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive").run("backup", "--to", tmp_path / "this-year/december")
    wait_for_records(tmp_path / "archive", tmp_path / "2026")


def test_a_backup_is_recorded_without_the_link_that_was_its_name(start_cluster, tmp_path):
    (tmp_path / "2026/december").mkdir(parents=True)
    (tmp_path / "this-month").symlink_to("2026/december")
    start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive").run("backup", "--to", tmp_path / "this-month")
    wait_for_records(tmp_path / "archive", tmp_path / "2026")


def test_a_new_archive_learns_of_directories_from_before_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.run("configure", "--archive", tmp_path / "old")
    cluster.run("backup", "--to", tmp_path / "monthly/january")
    cluster.run("down")
    cluster.up()
    cluster.run("configure", "--archive", tmp_path / "new")
    wait_for_records(tmp_path / "new", tmp_path / "monthly")


@needs_root
def test_a_backup_beside_a_full_archive_is_recorded_after_a_restart(tmp_path):
    with contextlib.closing(Volume(tmp_path / "disk", "100M")) as disk:
        with Cluster(memory_nodes=0, standbys=0, archive=disk.data / "archive") as cluster:
            disk.fill()
            cluster.run("backup", "--to", tmp_path / "monthly/january")
            cluster.run("down")
            disk.make_room()
            cluster.up()
            wait_for_records(disk.data / "archive", tmp_path / "monthly")


def test_records_that_were_removed_stay_away(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=archive)
    cluster.run("backup", "--to", tmp_path / "once/copy")
    forget(archive, tmp_path / "once")
    cluster.run("configure", "--log-limit", "512MiB")
    cluster.run("backup", "--to", tmp_path / "weekly/first")
    wait_for_records(archive, tmp_path / "weekly")
    assert records_of(archive, tmp_path / "once") == []
