"""Former keepers on old copies have elected a primary while everybody who knew better was silent. It stops as soon as one of
those is back, and the operator chooses a log as "Two logs" in docs/guide/storage-recovery.md tells."""
import contextlib
import shutil

import pytest

from harness import eventually
from harness.machines import DATABASE, ETCD, KEEPERS, Machines, create_cluster
from harness.operators_word import restart_on_trust
from operations.test_names import insist, wait_until_known
from security.test_known_keepers import STANDBY, await_memory, recorded_keepers, start_successor, wait_for_words

pytestmark = pytest.mark.slow

PRESENT = 1, 4, 5


@pytest.fixture
def machines(tmp_path):
    """Row 1 is on keepers 4 and 5 alone. The database node leads on 1, 2 and 3, which have row 2 instead."""
    with contextlib.ExitStack() as cleanup:
        machines = Machines(tmp_path, cleanup)
        create_cluster(machines)
        for number in 1, 2:
            machines.wait_until_healthy_with(4)
            machines.kill(number)
            shutil.copytree(machines.disk(number), tmp_path / f"old-{number}")
            machines.start("storage", number)
        machines.wait_until_healthy_with(4)
        for number in 4, 5:
            start_successor(machines, number)
        machines.start_database_node(STANDBY)
        wait_until_known(machines, f"database-127.0.2.{STANDBY}", STANDBY)
        roster = machines.disk(DATABASE) / "roster.json"
        old_roster = eventually(lambda: (text := roster.read_text()) and all(machines.address(n) in text for n in (4, 5, STANDBY)) and text)
        machines.kill(3)
        for leaving, joining in (3, 4), (2, 5):
            insist(machines, "replace-storage", f"storage-127.0.2.{leaving}", "--with", f"storage-127.0.2.{joining}")
        machines.sql("INSERT INTO entry VALUES (1, '')")
        await_memory(machines, STANDBY, PRESENT)
        eventually(lambda: machines.address(5) in recorded_keepers(machines))

        machines.kill(STANDBY, DATABASE, ETCD, 2, *PRESENT)
        roster.write_text(old_roster)
        for number in 1, 2:
            shutil.rmtree(machines.disk(number))
            (tmp_path / f"old-{number}").rename(machines.disk(number))
        machines.start_cluster(())
        machines.sql("INSERT INTO entry VALUES (2, '')")
        yield machines


def wait_until_it_has_stopped(machines):
    await_memory(machines, DATABASE, PRESENT)
    eventually(lambda: not machines.metrics(DATABASE)["spillway_leading"])


def test_etcd_stops_it_and_the_operator_goes_back_to_the_present_keepers(machines):
    machines.start_etcd()
    wait_until_it_has_stopped(machines)
    eventually(lambda: "#two-logs" in machines.operate("status", check=False).stdout)
    assert machines.address(5) in recorded_keepers(machines)

    machines.kill(*KEEPERS)
    shutil.rmtree(machines.disk(1))
    restart_on_trust(machines, *PRESENT)
    assert machines.sql("SELECT id FROM entry") == [(1,)]


def test_a_present_keeper_stops_it_and_the_operator_keeps_its_log(machines):
    machines.start("storage", 4)
    wait_until_it_has_stopped(machines)

    restart_on_trust(machines, *KEEPERS)
    assert machines.sql("SELECT id FROM entry") == [(2,)]
    machines.start_etcd()
    machines.start_database_node(STANDBY)
    eventually(lambda: machines.address(2) in recorded_keepers(machines), tolerate=OSError)
    await_memory(machines, STANDBY, KEEPERS)
    assert machines.sql("SELECT id FROM entry") == [(2,)]


def test_a_standby_stops_it_and_the_proof_outlasts_that_standby_and_a_restart(machines, capfd):
    machines.start_database_node(STANDBY)
    wait_until_it_has_stopped(machines)

    machines.kill(STANDBY, DATABASE)
    capfd.readouterr()
    machines.start_database_node(DATABASE)
    assert "took over the log" not in wait_for_words(capfd, "took over the log", "have gone on without that")
