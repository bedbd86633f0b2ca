"""Disks that take turns under backup servers, and links that leave them (K8)."""
import re
import shutil

import pytest

from harness.machines import SERVERS, add_rows, create_cluster

from .tools import let_the_archive_catch_up

pytestmark = pytest.mark.slow


def copy(machines, source, target):
    for server in SERVERS:
        shutil.copytree(machines.disk(server) / source, machines.disk(server) / target)


def move(machines, source, target):
    for server in SERVERS:
        (machines.disk(server) / source).rename(machines.disk(server) / target)


def expire(machines, directory, *flags):
    return machines.operate("expire-backups", "--in", f"{machines.servers}/{directory}", "--keep", 1,
                            "--archive", f"{machines.servers}/archive", *flags, check=False)


@pytest.fixture
def has_first_log(machines):
    """After two backups, of which only the first needs that log. Expiry spares a file that may still grow, so some of it always stays."""
    create_cluster(machines)
    machines.operate("backup", "--to", f"{machines.servers}/daily/january")
    add_rows(machines, 0, 30000)
    machines.operate("backup", "--to", f"{machines.servers}/daily/february")
    let_the_archive_catch_up(machines)
    files = list(machines.directory.glob(f"*/archive/*/*/{0:016x}*.v3"))  # Not the tails from before the first primary, which nobody needs.
    assert files
    return lambda: all(file.exists() for file in files)


def test_a_copy_that_expires_speaks_only_for_itself(machines, has_first_log):
    copy(machines, "daily/january", "usb/january")
    assert expire(machines, "usb").returncode == 0
    move(machines, "usb", "safe")
    copy(machines, "daily", "usb")
    for directory in "usb", "daily":
        refused = expire(machines, directory)
    assert has_first_log() and "usb/january" in refused.stderr

    move(machines, "usb", "second-disk")
    move(machines, "safe", "usb")
    copy(machines, "daily/february", "usb/february")
    assert expire(machines, "usb").returncode == 0 and not has_first_log()


def test_nor_for_the_original_whose_place_it_has_taken(machines, has_first_log):
    move(machines, "daily", "safe")
    copy(machines, "safe", "daily")
    refused = expire(machines, "daily")
    assert has_first_log() and not any(machines.directory.glob("*/daily/january"))
    assert expire(machines, "daily", "--forget", re.search(r"--forget (\w+)", refused.stderr)[1]).returncode == 0
    assert not has_first_log()


def lose_the_labels(machines, backup):
    for label in machines.directory.glob(f"*/{backup}/label"):
        label.unlink()


def remove_half(machines, backup):
    """As an expiry leaves it that is killed at the last server."""
    lose_the_labels(machines, backup)
    (machines.disk(SERVERS[-1]) / backup / "expired").touch()
    for server in SERVERS[:-1]:
        shutil.rmtree(machines.disk(server) / backup)


@pytest.mark.parametrize("spoil", [lose_the_labels, remove_half])
def test_nor_does_a_copy_without_labels(machines, has_first_log, spoil):
    move(machines, "daily", "safe")
    copy(machines, "safe", "daily")
    spoil(machines, "daily/january")
    assert "--forget" in expire(machines, "daily").stderr
    assert has_first_log() and not any(machines.directory.glob("*/daily/january"))


@pytest.fixture
def first_mark(machines):
    """A link on each server keeps the mark of the first backup, which that removes at its end."""
    for server in SERVERS:
        mark = machines.disk(server) / "daily/january/unfinished"
        mark.parent.mkdir(parents=True)
        mark.touch()
        (machines.disk(server) / "mark").hardlink_to(mark)
    return "mark"


@pytest.mark.parametrize("is_copy", [True, False], ids=["copy", "original"])
def test_a_backup_that_has_not_ended_frees_its_log_only_if_it_is_the_original(machines, first_mark, has_first_log, is_copy):
    if is_copy:
        move(machines, "daily", "safe")
        copy(machines, "safe", "daily")
    lose_the_labels(machines, "daily/january")
    move(machines, first_mark, "daily/january/unfinished")
    (machines.disk(SERVERS[0]) / "daily/january/expired").touch()  # Or the later one would have to be a minute old.
    assert ("--forget" in expire(machines, "daily").stderr) == is_copy
    assert has_first_log() == is_copy and not any(machines.directory.glob("*/daily/january"))


def test_an_original_stays_one_when_a_server_gets_a_new_disk(machines, has_first_log):
    disk = machines.disk(SERVERS[0])
    shutil.copytree((disk / "daily").rename(disk / "old-disk"), disk / "daily")
    assert expire(machines, "daily").returncode == 0 and not has_first_log()


def test_a_link_that_leaves_the_servers_directory_is_named_where_a_base_is_needed(machines):
    create_cluster(machines)
    for day in "monday", "tuesday":
        machines.operate("backup", "--to", f"{machines.servers}/daily/{day}", "--incremental")
    for server in SERVERS:
        outside = (machines.disk(server) / "daily").rename(machines.directory / f"outside-{server}")
        (outside / "wednesday").mkdir()
        for day in "monday", "tuesday", "wednesday":
            (machines.disk(server) / f"to-{day}").symlink_to(outside / day)

    machines.operate("check-backup", "--from", f"{machines.servers}/to-monday")
    for words, link in ("check-backup --from", "to-tuesday"), ("backup --incremental --to", "to-wednesday"):
        refused = machines.operate(*words.split(), f"{machines.servers}/{link}", check=False)
        assert refused.returncode != 0 and "leads out of the server's directory" in refused.stderr
    machines.operate("backup", "--to", f"{machines.servers}/to-wednesday")
