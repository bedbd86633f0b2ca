"""Former keepers on old copies have elected a primary on the operator's word, while everybody who knew better was silent. It stops
as soon as one of those is back, and the operator chooses a log as "Two logs" in docs/guide/operating.md tells."""
import contextlib
import shutil
import signal

import pytest

from harness import eventually
from harness.machines import DATABASE, ETCD, KEEPERS, Machines, create_cluster
from harness.operators_word import confirm, restart_on_trust
from operations.test_names import insist, wait_until_known
from security.test_known_keepers import STANDBY, await_memory, recorded_keepers, replace, start_successor, wait_for_words

pytestmark = pytest.mark.slow

PRESENT, STORE = (1, 4, 5), 31


def go_back_to_former_keepers(machines, stores=()):
    """Row 1 is on keepers 4 and 5 alone. All nodes but the stores are down. Keepers 1, 2 and 3 have old disks, and so has the
    database node, which has never heard of 4, 5 or the standby."""
    create_cluster(machines, stores)
    for number in 1, 2:
        machines.wait_until_healthy_with(4 + len(stores))
        machines.kill(number)
        shutil.copytree(machines.disk(number), machines.directory / f"old-{number}")
        machines.start("storage", number)
    machines.wait_until_healthy_with(4 + len(stores))
    roster = machines.disk(DATABASE) / "roster.json"
    old_roster = roster.read_text()
    for number in 4, 5:
        start_successor(machines, number)
    machines.start_database_node(STANDBY)
    wait_until_known(machines, f"database-127.0.2.{STANDBY}", STANDBY)
    machines.kill(3)
    shutil.copytree(machines.disk(3), machines.directory / "old-3")
    if stores:  # Or its shards would move only after a minute.
        machines.start("storage", 3)
    for leaving, joining in (3, 4), (2, 5):
        insist(machines, "replace-storage", f"storage-127.0.2.{leaving}", "--with", f"storage-127.0.2.{joining}")
    machines.sql("INSERT INTO entry VALUES (1, '')")
    await_memory(machines, STANDBY, PRESENT)
    eventually(lambda: machines.address(5) in recorded_keepers(machines))
    for number in stores:
        eventually(lambda number=number: remembers_present_keepers(machines, number), tolerate=OSError)

    machines.kill(STANDBY, DATABASE, ETCD, 2, *PRESENT, *([3] if stores else []))
    roster.write_text(old_roster)
    for number in KEEPERS:
        shutil.rmtree(machines.disk(number))
        (machines.directory / f"old-{number}").rename(machines.disk(number))


def remembers_present_keepers(machines, store):
    memory = (machines.disk(store) / "keepers").read_bytes()
    return b"127.0.2.5" in memory and b"127.0.2.2" not in memory


def start_on_a_wrong_word(machines):
    machines.start("storage", 3)
    for number in 1, 2:
        machines.start("storage", number, "--trust-disk")
        confirm(machines.disk(number))
    machines.start_database_node(DATABASE)


@pytest.fixture
def bare_machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Machines(tmp_path, cleanup)


@pytest.fixture
def machines(bare_machines):
    """The database node leads on 1, 2 and 3, which have row 2 in the place of row 1."""
    go_back_to_former_keepers(bare_machines)
    start_on_a_wrong_word(bare_machines)
    bare_machines.sql("INSERT INTO entry VALUES (2, '')")
    return bare_machines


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

    machines.kill(1, 2)
    for number in 1, 2:  # The flag counts again only after a start without it.
        machines.start("storage", number)
        eventually(lambda number=number: machines.metrics(number), tolerate=OSError)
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


def test_a_running_store_forbids_the_election(bare_machines, capfd):
    go_back_to_former_keepers(bare_machines, stores=(STORE,))
    capfd.readouterr()
    start_on_a_wrong_word(bare_machines)
    assert "took over the log" not in wait_for_words(capfd, "took over the log", "the log has moved to")
    assert bare_machines.processes[STORE].poll() is None


def test_a_store_that_comes_back_stops_it_and_keeps_its_pages(bare_machines, capfd):
    machines = bare_machines
    go_back_to_former_keepers(machines, stores=(STORE,))
    store = machines.processes[STORE]
    store.send_signal(signal.SIGSTOP)
    start_on_a_wrong_word(machines)
    machines.sql("INSERT INTO entry VALUES (2, '')")
    store.send_signal(signal.SIGCONT)
    wait_until_it_has_stopped(machines)

    machines.kill(*KEEPERS)
    shutil.rmtree(machines.disk(1))
    for number in PRESENT:
        machines.start("storage", number, "--trust-disk")
        confirm(machines.disk(number))
    assert machines.sql("SELECT id FROM entry") == [(1,)]
    assert store.poll() is None
    assert "empty it, if the others" not in capfd.readouterr().err


def test_a_store_outlasts_a_copy_of_the_first_keepers_that_leads_beside_its_own(bare_machines, capfd):
    """Its --keepers still names them, and the operator has vouched for every one."""
    machines, present = bare_machines, (4, 5, 6)
    create_cluster(machines, (STORE,))
    machines.start_database_node(STANDBY)
    await_memory(machines, STANDBY, KEEPERS)
    eventually(lambda: [node["state"] for node in machines.status()["nodes"]] == ["up"] * 6, tolerate=ValueError)
    machines.kill(STANDBY)
    for number in KEEPERS:
        machines.kill(number)
        shutil.copytree(machines.disk(number), machines.directory / f"old-{number}")
    for number in KEEPERS:
        machines.start("storage", number)
    for leaving, joining in zip(KEEPERS, present, strict=True):
        replace(machines, leaving, joining)
    machines.sql("INSERT INTO entry VALUES (1, '')")
    eventually(lambda: b"127.0.2.3" not in (machines.disk(STORE) / "keepers").read_bytes())

    machines.kill(DATABASE, ETCD)
    capfd.readouterr()
    for number in KEEPERS:
        shutil.rmtree(machines.disk(number))
        (machines.directory / f"old-{number}").rename(machines.disk(number))
    restart_on_trust(machines, *KEEPERS)
    machines.start_database_node(STANDBY)
    assert "empty it, if" not in wait_for_words(capfd, "empty it, if", "so keep them")

    machines.kill(STANDBY, *KEEPERS)
    machines.start_etcd()
    machines.start_database_node(DATABASE)
    assert machines.sql("SELECT id FROM entry") == [(1,)]
    eventually(lambda: [node["state"] for node in machines.status()["nodes"] if node["name"].endswith(f".{STORE}")] == ["up"])
