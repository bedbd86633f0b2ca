"""Backups on separate machines, step by step as docs/guide/backup.md tells. Each node has an address of its own."""
import contextlib
import json
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from backup.tools import unpacked
from harness import SPILLWAY, eventually, run_spillway
from harness.machines import DATABASE, KEEPERS, SERVERS, Machines, add_rows, create_cluster


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Machines(tmp_path, cleanup)


def size_of(directory):
    return sum(file.stat().st_size for file in directory.rglob("*") if file.is_file())


def test_a_backup_to_servers_survives_faults_and_restores_onto_another_number_of_stores(machines):
    create_cluster(machines, stores=(4,))
    add_rows(machines, 0, 30_000)  # Three extents, so each server has one.
    daily, archive = f"{machines.servers}/daily", f"{machines.servers}/archive"

    # With one server frozen the backup cannot end, so both kills come in the middle of it.
    with subprocess.Popen([SPILLWAY, "backup", "--config", machines.config, "--to", f"{daily}/monday"]) as command:
        eventually(lambda: (machines.disk(SERVERS[0]) / "daily/monday/plan").exists())
        machines.processes[SERVERS[1]].send_signal(signal.SIGSTOP)
        command.kill()
    machines.kill(SERVERS[1])
    machines.start("backup-server", SERVERS[1])
    again = machines.operate("backup", "--to", f"{daily}/monday", check=False)
    assert again.returncode == 0 or "holds a complete backup" in again.stderr, again.stderr
    shares = [size_of(machines.disk(number) / "daily/monday") for number in SERVERS]
    assert max(shares) < sum(shares) / 2

    add_rows(machines, 30_000, 30_100)
    assert "on top of monday" in machines.operate("backup", "--to", f"{daily}/tuesday", "--incremental").stdout
    assert sum(size_of(machines.disk(number) / "daily/tuesday") for number in SERVERS) < sum(shares) / 10
    machines.sql("INSERT INTO entry VALUES (-1, 'only in the archive')")
    eventually(lambda: any(b"only in the archive" in unpacked(file.read_bytes()) for file in machines.directory.glob("5?/archive/*/*/*")))
    [(moment,)] = machines.sql("SELECT now()::text")
    machines.sql("DROP TABLE entry")
    assert "without a gap" in machines.operate("check-backup", "--from", f"{daily}/tuesday", "--from-archive", archive).stdout
    assert "as the base of a later one" in machines.operate("expire-backups", "--in", daily, "--keep", 1, "--archive", archive).stdout

    machines.kill(DATABASE, *KEEPERS, 4)
    machines.choose_cluster_id()
    stores = (4, 5, 6, 7)

    def restore(number):
        return machines.run_on(number, "storage", "--create" if number in KEEPERS else "--keepers", machines.addresses(KEEPERS),
                               "--restore", f"{daily}/tuesday", "--from-archive", archive, "--until", moment,
                               "--stores", machines.addresses(stores), "--zones", "a,b,c,a,b,c,a").stdout

    with ThreadPoolExecutor() as operator:
        assert len(set(operator.map(restore, KEEPERS + stores))) == 1
    assert sum(size_of(machines.disk(number)) for number in KEEPERS + stores) < 4.5 * sum(shares)
    machines.start_cluster(stores)
    assert machines.sql("SELECT count(*), min(id), max(id) FROM entry") == [(30_101, -1, 30_099)]
    machines.sql("INSERT INTO entry VALUES (-2, 'in the new cluster')")
    eventually(lambda: json.loads(machines.operate("status", "--json").stdout)["health"] == "healthy")
    assert "copies of" in machines.operate("verify").stdout


def test_each_role_may_do_only_its_own_part_on_a_server(machines):
    create_cluster(machines)
    backup = f"{machines.servers}/daily/monday"
    machines.operate("backup", "--to", backup, "--secret-file", machines.key("backup"))
    machines.operate("backup", "--to", f"{machines.servers}/daily/tuesday")

    def refusal(role, *words):
        done = machines.operate(*words, "--secret-file", machines.key(role), check=False)
        assert done.returncode == 1
        return done.stderr

    for role in "memory", "database", "storage":
        assert "no right" in refusal(role, "backup", "--to", f"{machines.servers}/stolen")
        assert "no right" in refusal(role, "expire-backups", "--in", f"{machines.servers}/daily", "--keep", 1)
    stolen = run_spillway("restore", "--from", backup, "--dir", machines.directory / "stolen", "--port", machines.address(1, 100).split(":")[1],
                          "--secret-file", machines.key("memory"), check=False)
    assert "no right to read backups" in stolen.stderr
    assert "is sound" in machines.operate("check-backup", "--from", backup).stdout


def test_two_copies_outlive_a_server_and_the_next_backup_is_whole_again(machines):
    create_cluster(machines)
    add_rows(machines, 0, 100)
    daily = f"{machines.servers}/daily"
    machines.operate("backup", "--to", f"{daily}/monday", "--copies", 2)

    def lose_disk(number):
        machines.kill(number)
        shutil.rmtree(machines.disk(number))
        machines.start("backup-server", number)

    lose_disk(SERVERS[0])
    check = machines.operate("check-backup", "--from", f"{daily}/monday", check=False)
    assert check.returncode == 1 and "can still be restored" in check.stderr
    add_rows(machines, 100, 200)
    assert "on top of monday" in machines.operate("backup", "--to", f"{daily}/tuesday", "--incremental").stdout
    assert "is sound" in machines.operate("check-backup", "--from", f"{daily}/tuesday").stdout
    assert "lost on 1 of the servers" in machines.operate("expire-backups", "--in", daily, "--keep", 1).stdout

    lose_disk(SERVERS[1])
    machines.kill(DATABASE, *KEEPERS)
    machines.choose_cluster_id()
    for number in KEEPERS:
        machines.run_on(number, "storage", "--create", machines.addresses(KEEPERS), "--restore", f"{daily}/tuesday")
    machines.start_cluster(())
    assert machines.sql("SELECT count(*) FROM entry") == [(200,)]
