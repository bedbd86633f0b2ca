"""Outages after which the keepers' disks are old, empty, damaged or restored. Proof of a loss forbids a primary, and nothing else does."""
import json
import shutil
import signal
import subprocess

import psycopg
import pytest

from harness import eventually
from harness.marks import known_bug
from harness.operators_word import confirm, wait_until_status_says
from harness.rig import Rig
from operations.test_lost_slots import MAKE_SLOT, STATUS
from security.test_lone_keeper import edit_control

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

KEEPERS, DATABASE, STANDBY, ETCD = (1, 2, 3), 11, 12, 99
DATABASES = DATABASE, STANDBY


@pytest.fixture
def rig():
    with Rig() as rig:
        yield rig


def create(rig):
    rig.add_keepers(KEEPERS, "--log-limit", "64MiB")
    rig.add_database(DATABASE)
    rig.sql_somewhere([DATABASE], "CREATE TABLE t (id int PRIMARY KEY)")
    rig.wait_until_healthy(4)


def kill(rig, *numbers, how=signal.SIGKILL):
    for number in numbers:
        rig.kill(number, how)


def start(rig, *numbers):
    for number in numbers:
        rig.start(number)


def copy(rig, *numbers, how=signal.SIGKILL):
    kill(rig, *numbers, how=how)
    for number in numbers:
        shutil.copytree(rig.data[number], rig.directory / f"old-{number}")
        rig.start(number)


def put_back(rig, *numbers):
    for number in numbers:
        shutil.rmtree(rig.data[number])
        (rig.directory / f"old-{number}").rename(rig.data[number])


def vouch(rig, *numbers):
    for number in numbers:
        if number in rig.processes:
            rig.kill(number)
        rig.start(number, "--trust-disk")
        confirm(rig.data[number])


def memory(rig, number):
    return json.loads((rig.data[number] / "roster.json").read_text())


def wait_until_it_remembers(rig, number):
    """The first save may have been under way. An idle log moves on by its ticks."""
    points = set()
    eventually(lambda: points.add(memory(rig, number).get("durable", {}).get("position", 0)) or len(points) > 2)


def commit(rig):
    rig.sql_somewhere([DATABASE], "INSERT INTO t SELECT generate_series(1, 100) ON CONFLICT DO NOTHING")
    wait_until_it_remembers(rig, DATABASE)


def rows(rig, *numbers):
    return rig.sql_somewhere(numbers, "SELECT count(*) FROM t")[0][0]


def assert_refuses_or_has_every_row(rig):
    def outcome():
        if any("old copies" in node["trouble"] for node in rig.status()["nodes"] if node["name"].endswith(f".{DATABASE}")):
            return "refused"
        return rig.sql(DATABASE, "SELECT count(*) FROM t")
    assert eventually(outcome, tolerate=psycopg.OperationalError) in ("refused", [(100,)])


def test_an_empty_directory_does_not_overrule_a_proof_of_age(rig):
    create(rig)
    copy(rig, 1)
    rig.wait_until_healthy(4)
    rig.kill(2)
    commit(rig)
    kill(rig, DATABASE, 1, 3)
    put_back(rig, 1)
    rig.data[3].rename(rig.directory / "not-mounted")
    start(rig, 1, 2, DATABASE)
    wait_until_status_says(rig, "--trust-disk")
    vouch(rig, 1, 2)
    rig.kill(DATABASE)  # So that its refusal is not one from before the third answered.
    rig.start(3)
    eventually((rig.data[3] / "log/control").exists)
    rig.start(DATABASE)
    assert_refuses_or_has_every_row(rig)
    vouch(rig, 3)
    assert rows(rig, DATABASE) == 0


@pytest.mark.parametrize("has_operator", [False, True], ids=["by_itself", "as_status_tells"])
def test_a_power_cut_with_one_damaged_control_file_heals(rig, has_operator):
    create(rig)
    commit(rig)
    kill(rig, DATABASE, *KEEPERS)
    for name in ("control", "seat") if has_operator else ("control",):
        damaged = rig.data[1] / "log" / name
        damaged.write_bytes(b"\xff" * damaged.stat().st_size)
    start(rig, *KEEPERS, DATABASE)
    if has_operator:
        wait_until_status_says(rig, "log/control was damaged")
        vouch(rig, 2, 3)
    assert rows(rig, DATABASE) == 100


def copy_new_keepers_and_commit(rig, have_run):
    rig.add_keepers(KEEPERS, "--log-limit", "64MiB")
    kill(rig, *KEEPERS)
    for number in KEEPERS:
        if not have_run:
            shutil.rmtree(rig.data[number])
            subprocess.run([*rig._commands[number], "--create", ",".join(map(rig.address, KEEPERS))], check=True)
        shutil.copytree(rig.data[number], rig.directory / f"old-{number}")
    start(rig, *KEEPERS)
    rig.add_database(DATABASE)
    rig.wait_until_healthy(4)
    rig.sql_somewhere([DATABASE], "CREATE TABLE t (id int PRIMARY KEY)")
    commit(rig)
    kill(rig, DATABASE, *KEEPERS)


@pytest.mark.parametrize("have_run", [True, False])
def test_copies_from_before_the_first_primary_elect_nobody(rig, have_run):
    copy_new_keepers_and_commit(rig, have_run)
    put_back(rig, *KEEPERS)
    start(rig, *KEEPERS, DATABASE)
    assert_refuses_or_has_every_row(rig)
    vouch(rig, *KEEPERS)
    rig.sql_somewhere([DATABASE], "CREATE TABLE t (id int)")


def test_nor_do_copies_that_an_earlier_release_has_created_without_an_id(rig):
    copy_new_keepers_and_commit(rig, have_run=False)
    put_back(rig, *KEEPERS)
    for number in KEEPERS:
        edit_control(rig.data[number], lambda state: state[:-60] + bytes(8) + state[-52:])
    start(rig, *KEEPERS, DATABASE)
    assert_refuses_or_has_every_row(rig)


@pytest.mark.parametrize("have_run", [True, False])
def test_two_such_copies_catch_up_from_the_third_keeper(rig, have_run):
    copy_new_keepers_and_commit(rig, have_run)
    put_back(rig, 1, 2)
    start(rig, *KEEPERS, DATABASE)
    assert rows(rig, DATABASE) == 100


def test_a_candidate_waits_for_an_etcd_that_is_starting(rig):
    copy_new_keepers_and_commit(rig, have_run=True)
    put_back(rig, *KEEPERS)
    remembered = memory(rig, DATABASE)
    del remembered["keepers"], remembered["durable"]
    (rig.data[DATABASE] / "roster.json").write_text(json.dumps(remembered))
    rig.processes[ETCD].send_signal(signal.SIGSTOP)
    logged = len(rig.log(DATABASE))
    start(rig, *KEEPERS, DATABASE)
    eventually(lambda: any(words in rig.log(DATABASE)[logged:] for words in ("waiting to hear what etcd", "leading in epoch")))
    rig.processes[ETCD].send_signal(signal.SIGCONT)
    assert_refuses_or_has_every_row(rig)


def test_a_copy_that_is_vouched_for_serves_beside_a_running_primary(rig):
    rig.add_keepers(KEEPERS, "--log-limit", "16MiB")
    rig.add_database(DATABASE)
    rig.sql_somewhere([DATABASE], "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (0)")
    rig.add_database(STANDBY)
    copy(rig, *KEEPERS, how=signal.SIGTERM)
    rig.wait_until_healthy(5)
    for batch in range(1, 41):
        rig.sql_somewhere(DATABASES, f"INSERT INTO t SELECT {batch} * 1000 + g, repeat('y', 1000) FROM generate_series(0, 999) g "
                                     "ON CONFLICT DO NOTHING")
    eventually(lambda: rig.run("switchover", check=False).returncode == 0)  # So the primary lacks that log in memory.
    rig.wait_until_healthy(5)
    rig.sql_somewhere(DATABASES, "UPDATE t SET v = 'given up' WHERE id = 0")
    kill(rig, *KEEPERS)
    put_back(rig, *KEEPERS)
    vouch(rig, *KEEPERS)
    rig.sql_somewhere(DATABASES, "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", timeout_s=40)
    assert rig.sql_somewhere(DATABASES, "SELECT id, v FROM t ORDER BY id") == [(0, None), (1, None)]


@known_bug("power cut after a second restore", "etcd_wiped", strict=False)
@pytest.mark.parametrize("wipes_etcd", [False, True], ids=["etcd_kept", "etcd_wiped"])
def test_a_power_cut_after_a_second_restore_heals(rig, wipes_etcd):
    def restore():
        for number in KEEPERS:
            shutil.rmtree(rig.data[number])
            subprocess.run([*rig._commands[number], "--create", ",".join(map(rig.address, KEEPERS)), "--restore", backup], check=True)
        start(rig, *KEEPERS, DATABASE)
        assert rows(rig, DATABASE) == 0

    backup = rig.directory / "backup"
    with Rig() as source:
        create(source)
        source.run("backup", "--to", backup)
    rig.add_keepers(KEEPERS, "--log-limit", "64MiB")
    kill(rig, *KEEPERS)
    rig.add_database(DATABASE)
    rig.kill(DATABASE)
    restore()
    rig.add_database(STANDBY)
    rig.wait_until_healthy(5)
    rig.kill(DATABASE, signal.SIGTERM)
    assert rows(rig, STANDBY) == 0
    wait_until_it_remembers(rig, STANDBY)
    kill(rig, STANDBY, *KEEPERS, how=signal.SIGTERM)
    if wipes_etcd:
        rig.kill(ETCD)
        shutil.rmtree(rig.directory / "etcd")
        rig.start(ETCD)
    restore()
    commit(rig)
    kill(rig, *KEEPERS, DATABASE)
    start(rig, STANDBY, DATABASE)
    wait_until_status_says(rig, "storage node")
    start(rig, *KEEPERS)
    assert rows(rig, *DATABASES) == 100


def test_old_copies_that_met_the_primary_elect_nobody(rig):
    create(rig)
    for number in KEEPERS:
        copy(rig, number)
        rig.wait_until_healthy(4)
    rig.add_database(STANDBY)
    commit(rig)
    rig.kill(DATABASE)
    assert rows(rig, STANDBY) == 100
    wait_until_it_remembers(rig, STANDBY)
    kill(rig, *KEEPERS)
    put_back(rig, *KEEPERS)
    start(rig, *KEEPERS)
    eventually(lambda: "old copies" in rig.log(STANDBY))
    rig.kill(STANDBY)
    rig.start(DATABASE)
    assert_refuses_or_has_every_row(rig)


def test_status_misses_a_member_of_etcd(rig):
    create(rig)
    rig.access[-1] += f",{rig.address(ETCD - 1)}"
    eventually(lambda: ("etcd-1", "down") in [(node["name"], node["state"]) for node in rig.status()["nodes"]])
    assert rig.status()["health"] != "healthy"


def test_a_keeper_that_is_left_over_does_not_win_with_the_word(rig):
    create(rig)
    kill(rig, DATABASE, *KEEPERS)
    for number in 1, 2:
        shutil.rmtree(rig.data[number])
        subprocess.run([*rig._commands[number], "--create", ",".join(map(rig.address, KEEPERS))], check=True)
    vouch(rig, *KEEPERS)
    rig.start(DATABASE)
    wait_until_status_says(rig, "has a log from before the others were created or restored")


def has_adopted(rig, number, epoch):
    """A bare seat shows the promise too, but has no history."""
    control = (rig.data[number] / "log/control").read_bytes()
    return control[48:56] == epoch.to_bytes(8, "little") and control[64] > 0


def damage_control(rig, number):
    control = rig.data[number] / "log/control"
    control.write_bytes(b"\xff" * control.stat().st_size)


def commit_in_an_epoch_that_only_the_first_keeper_keeps(rig):
    """The third misses it, and the second goes back to an old copy. Only the standby, now the primary, is left running."""
    rig.add_database(STANDBY)
    for number in 1, 2:
        copy(rig, number)
        rig.wait_until_healthy(5)
    kill(rig, 3, DATABASE)
    rig.sql_somewhere([STANDBY], "INSERT INTO t SELECT generate_series(1, 100) ON CONFLICT DO NOTHING")
    wait_until_it_remembers(rig, STANDBY)
    kill(rig, 1, 2)
    put_back(rig, 2)


@pytest.mark.parametrize("fault", [damage_control, put_back], ids=["damaged", "old_copy"])
def test_a_keeper_that_met_the_primary_hides_no_lost_epoch(rig, fault):
    create(rig)
    commit_in_an_epoch_that_only_the_first_keeper_keeps(rig)
    fault(rig, 1)
    rig.start(1)
    eventually(lambda: has_adopted(rig, 1, memory(rig, STANDBY)["keepers"]["epoch"]))
    kill(rig, 1, STANDBY)
    start(rig, *KEEPERS, DATABASE)
    assert_refuses_or_has_every_row(rig)


def test_a_copy_that_met_the_primary_alone_proves_a_lost_epoch(rig):
    create(rig)
    commit_in_an_epoch_that_only_the_first_keeper_keeps(rig)
    put_back(rig, 1)
    rig.start(1)
    eventually(lambda: has_adopted(rig, 1, memory(rig, STANDBY)["keepers"]["epoch"]))
    kill(rig, 1, STANDBY, ETCD)
    shutil.rmtree(rig.directory / "etcd")
    start(rig, ETCD, *KEEPERS, DATABASE)
    assert_refuses_or_has_every_row(rig)
    vouch(rig, *KEEPERS)
    commit(rig)
    kill(rig, DATABASE, *KEEPERS)
    start(rig, *KEEPERS, DATABASE)
    assert rows(rig, DATABASE) == 100


def test_a_seat_alone_proves_a_lost_epoch(rig):
    create(rig)
    commit_in_an_epoch_that_only_the_first_keeper_keeps(rig)
    kill(rig, STANDBY, ETCD)
    damage_control(rig, 1)
    shutil.rmtree(rig.directory / "etcd")
    start(rig, ETCD, *KEEPERS, DATABASE)
    assert_refuses_or_has_every_row(rig)


def test_giving_up_an_epoch_beside_a_bare_seat_loses_the_slots(rig):
    create(rig)
    rig.sql(DATABASE, MAKE_SLOT)
    commit_in_an_epoch_that_only_the_first_keeper_keeps(rig)
    rig.kill(STANDBY)
    damage_control(rig, 1)
    vouch(rig, *KEEPERS)
    rig.start(DATABASE)
    assert rows(rig, DATABASE) == 0
    assert rig.sql_somewhere([DATABASE], STATUS) == [("lost",)]
