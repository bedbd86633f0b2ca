"""What database nodes and etcd remember must forbid an election on old copies, and on nothing else (EL9, H1)."""
import json
import shutil
import signal

import pytest

from harness import eventually
from harness.marks import known_bug
from harness.operators_word import confirm
from harness.rig import Rig

KEEPERS, FIRST, SECOND = (1, 2, 3), 11, 12
pytestmark = pytest.mark.slow


@pytest.fixture
def rig():
    with Rig() as rig:
        rig.add_keepers(KEEPERS, "--log-limit", "16MiB")
        yield rig


def open_database(rig):
    rig.add_database(FIRST)
    rig.sql_somewhere([FIRST], "CREATE TABLE t (id int PRIMARY KEY, memo text)")
    rig.wait_until_healthy(4)


def kill(rig, *numbers):
    for number in numbers:
        rig.kill(number)


def start(rig, *numbers):
    for number in numbers:
        rig.start(number)


def copy(rig, *numbers):
    kill(rig, *numbers)
    for number in numbers:
        shutil.copytree(rig.data[number], rig.directory / f"old-{number}")
    start(rig, *numbers)


def put_back(rig, *numbers):
    for number in numbers:
        shutil.rmtree(rig.data[number])
        (rig.directory / f"old-{number}").rename(rig.data[number])


def start_on_trust(rig, *numbers):
    for number in numbers:
        rig.start(number, "--trust-disk")
        confirm(rig.data[number])


def commit(rig):
    """Returns once the first database node would remember it."""
    rig.sql_somewhere([FIRST], "INSERT INTO t SELECT generate_series(1, 100) ON CONFLICT DO NOTHING")
    wait_until_it_remembers(rig, FIRST)


def wait_until_it_remembers(rig, number):
    end = rig.metrics(number)["spillway_log_end_bytes"]
    eventually(lambda: json.loads((rig.data[number] / "roster.json").read_text()).get("durable", {}).get("position", 0) >= end)


def rows(rig, nodes=(FIRST,)):
    """None if nobody comes to lead."""
    try:
        rig.sql_somewhere(nodes, "SELECT 1", timeout_s=15)
    except AssertionError:
        print(rig.run("status", check=False).stdout)
        return None
    return rig.sql_somewhere(nodes, "SELECT count(*) FROM t", timeout_s=2)[0][0]


@known_bug("old copies that met a primary", strict=False)
def test_old_copies_that_met_the_primary_still_elect_nobody(rig):
    open_database(rig)
    for number in KEEPERS:
        copy(rig, number)
        rig.wait_until_healthy(4)
    rig.add_database(SECOND)
    commit(rig)
    rig.kill(FIRST)
    assert rows(rig, [SECOND]) == 100
    wait_until_it_remembers(rig, SECOND)
    kill(rig, *KEEPERS)
    put_back(rig, *KEEPERS)
    start(rig, *KEEPERS)
    eventually(lambda: not rig.metrics(SECOND)["spillway_leading"], timeout_s=20)
    rig.kill(SECOND)
    rig.start(FIRST)
    assert rows(rig) in (None, 100)


@known_bug("copies from before the first primary", strict=False)
def test_copies_from_before_the_first_primary_elect_nobody(rig):
    copy(rig, *KEEPERS)
    open_database(rig)
    commit(rig)
    kill(rig, FIRST, *KEEPERS)
    put_back(rig, *KEEPERS)
    start(rig, *KEEPERS, FIRST)
    assert rows(rig) in (None, 100)


@known_bug("an empty directory overrules a proof", strict=False)
def test_an_empty_directory_does_not_overrule_a_proof_of_age(rig):
    open_database(rig)
    copy(rig, 1)
    rig.wait_until_healthy(4)
    rig.kill(2)
    commit(rig)
    kill(rig, FIRST, 1, 3)
    put_back(rig, 1)
    rig.data[3].rename(rig.directory / "not-mounted")
    rig.start(FIRST)
    start_on_trust(rig, 1, 2)
    rig.start(3)
    assert rows(rig) in (None, 100)


@known_bug("a primary beside a trusted copy", strict=False)
def test_a_copy_that_is_vouched_for_serves_beside_a_running_primary(rig):
    open_database(rig)
    rig.add_database(SECOND)
    copy(rig, *KEEPERS)
    rig.wait_until_healthy(5)
    for batch in range(1, 41):
        rig.sql_somewhere([FIRST, SECOND], f"INSERT INTO t SELECT {batch} * 1000 + n, repeat('y', 1000) FROM generate_series(0, 999) n")
    eventually(lambda: rig.run("switchover", check=False).returncode == 0)  # So the primary lacks that log in memory.
    rig.wait_until_healthy(5)
    kill(rig, *KEEPERS)
    put_back(rig, *KEEPERS)
    start_on_trust(rig, *KEEPERS)
    rig.sql_somewhere([FIRST, SECOND], "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", timeout_s=20)
    assert rows(rig, [FIRST, SECOND]) == 1


@known_bug("power cut after a second restore", strict=False)
def test_a_power_cut_after_a_second_restore_heals(rig):
    def restore():
        kill(rig, *KEEPERS)
        for number in KEEPERS:
            shutil.rmtree(rig.data[number])
            rig.start(number, "--create", ",".join(map(rig.address, KEEPERS)), "--restore", rig.directory / "backup")
            assert rig.processes[number].wait(60) == 0
        start(rig, *KEEPERS)
        rig.add_database(FIRST)
        assert rows(rig) == 0

    with Rig() as source:
        source.add_keepers(KEEPERS, "--log-limit", "16MiB")
        open_database(source)
        source.run("backup", "--to", rig.directory / "backup")
    restore()
    rig.add_database(SECOND)
    rig.wait_until_healthy(5)
    rig.kill(FIRST, signal.SIGTERM)
    assert rows(rig, [SECOND]) == 0
    wait_until_it_remembers(rig, SECOND)
    rig.kill(SECOND, signal.SIGTERM)
    restore()
    commit(rig)
    kill(rig, FIRST, *KEEPERS)
    start(rig, FIRST, SECOND)
    eventually(lambda: rig.metrics(FIRST) and rig.metrics(SECOND), tolerate=OSError)
    start(rig, *KEEPERS)
    assert rows(rig, [FIRST, SECOND]) == 100


@known_bug("power cut with a damaged control file", strict=False)
def test_a_power_cut_with_one_damaged_control_file_heals(rig):
    open_database(rig)
    commit(rig)
    kill(rig, FIRST, *KEEPERS)
    control = rig.data[1] / "log/control"
    control.write_bytes(b"\xff" * control.stat().st_size)
    start(rig, *KEEPERS, FIRST)
    assert rows(rig) == 100
