"""Once an empty backup server replaces a lost one, the keepers make its files again. They first look a minute after their start."""
import shutil
import time

import pytest

from harness import eventually, noise, run_spillway
from harness.machines import DATABASE, SERVERS, add_rows, create_cluster

from .tools import let_the_archive_catch_up


def archive_rows(machines, rows):
    create_cluster(machines)
    time.sleep(12)  # For 10 s, a new cluster makes second copies.
    machines.operate("backup", "--to", machines.directory / "daily/monday")
    add_rows(machines, 0, rows)
    let_the_archive_catch_up(machines)


def replace_disk(machines, server, keepers=(1, 2, 3)):
    machines.kill(server)
    shutil.rmtree(machines.disk(server))
    machines.start("backup-server", server)
    for keeper in keepers:  # Or its next look may be an hour away.
        machines.kill(keeper)
        machines.start("storage", keeper)


def wait_for_first_file(machines, server, keeper="*"):
    eventually(lambda: any(machines.disk(server).glob(f"archive/*/{keeper}/{0:016x}*")), timeout_s=100)


def test_a_lost_file_behind_a_short_second_copy_is_made_again(machines):
    archive_rows(machines, 25000)
    replace_disk(machines, SERVERS[0], keepers=())
    wait_for_first_file(machines, SERVERS[0], machines.address(1))


def test_the_newest_file_is_made_again_without_a_primary(machines):
    create_cluster(machines)
    add_rows(machines, 0, 14000)
    let_the_archive_catch_up(machines)
    machines.kill(DATABASE)
    time.sleep(2)  # The keepers archive their last log, which would begin a later file.
    replace_disk(machines, SERVERS[0], keepers=())
    wait_for_first_file(machines, SERVERS[0])


@pytest.mark.timing
@pytest.mark.parametrize("rows", [18000, 38000], ids=["copies on one server", "files of former keepers"])
def test_the_check_passes_again_after_two_keepers_were_replaced(machines, rows):
    def name_of(number):
        nodes = [node for node in machines.status()["nodes"] if node["role"] == "storage"]
        return next((node["name"] for node in nodes if machines.address(number) in str(node)), None)

    machines.config.write_text(machines.config.read_text().replace("256MiB", "64MiB"))
    archive_rows(machines, rows)
    for old, new in (1, 4), (2, 5):
        machines.start("storage", new)
        machines.operate("replace-storage", name_of(old), "--with", eventually(lambda new=new: name_of(new)))
        machines.kill(old)
    check = ["check-backup", "--from", machines.directory / "daily/monday", "--from-archive", f"{machines.servers}/archive"]
    for server in SERVERS[:2]:
        replace_disk(machines, server, keepers=(3, 4, 5))
        time.sleep(60)
        eventually(lambda: machines.operate(*check, "--accept-archive-end", check=False).returncode == 0, timeout_s=20)


@pytest.mark.slow
def test_a_lost_file_and_a_damaged_one_in_a_local_directory_are_made_again(start_cluster, tmp_path):
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=tmp_path / "archive", log_limit="64MiB")
    cluster.run("backup", "--to", tmp_path / "monday")
    cluster.sql(f"CREATE TABLE entry AS SELECT id, {noise(3000)} FROM generate_series(1, 10000) id")
    let_the_archive_catch_up(cluster, "database-0", ["storage-0", "storage-1", "storage-2"])
    lost, damaged, _ = tmp_path.glob(f"archive/*/*/{0:016x}*.v4")
    lost.unlink()
    with damaged.open("r+b") as file:
        file.seek(damaged.stat().st_size // 2)
        file.write(b"damage")
    check = ["check-backup", "--from", tmp_path / "monday", "--from-archive", tmp_path / "archive", "--accept-archive-end"]
    eventually(lost.exists, timeout_s=300)
    eventually(lambda: run_spillway(*check, check=False).returncode == 0, timeout_s=300)


@pytest.mark.slow
def test_the_only_keeper_makes_its_files_again(machines):
    machines.run_on(1, "storage", "--create", machines.address(1))
    machines.start("storage", 1)
    machines.start_database_node(DATABASE, "--keeper-count=1")
    for server in SERVERS[:2]:
        wait_for_first_file(machines, server)
    replace_disk(machines, SERVERS[0], keepers=())
    wait_for_first_file(machines, SERVERS[0])
