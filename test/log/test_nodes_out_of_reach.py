"""A switchover must go only to a standby that can take over and serve (W8), and shards only to stores that the primary reaches (D7)."""
import contextlib
import signal
import time

import pytest

from harness import eventually, noise
from harness.marks import needs_root
from harness.rig import Rig, private_network

KEEPERS, STORES, PRIMARY, STANDBY = (1, 2, 3), (4, 5, 6), 11, 12
ROWS, COUNT = 20_000, "SELECT count(md5(memo)) FROM entry"
pytestmark = needs_root


@pytest.fixture
def rig():
    with private_network(), Rig() as rig:
        rig.add_keepers(KEEPERS, "--log-limit", "128MiB", "--zone", "first")
        rig.add_database(PRIMARY)
        rig.sql_somewhere([PRIMARY], f"CREATE TABLE entry AS SELECT id, {noise(1000)} memo FROM generate_series(1, {ROWS}) id")
        yield rig


def add_stores(rig):
    """Their zones give each shard two of them."""
    for number in STORES:
        rig.add_storage(number, "--zone", f"zone-{number}", "--keepers", ",".join(map(rig.address, KEEPERS)))


def wait_until_settled(rig, nodes):
    def is_settled():
        status = rig.status()
        return [node["state"] for node in status["nodes"]] == ["up"] * nodes and not status["outstanding"]
    eventually(is_settled)


def move_all_pages_to_stores(rig):
    rig.add_database(STANDBY)
    add_stores(rig)
    wait_until_settled(rig, 8)
    for number in KEEPERS:
        eventually(lambda number=number: rig.run("drain-storage", f"storage-127.0.1.{number}", check=False).returncode == 0)


def test_a_standby_that_reaches_no_page_store_is_not_handed_the_lead(rig):
    move_all_pages_to_stores(rig)
    rig.cut(*((STANDBY, number) for number in STORES))
    switchover = rig.run("switchover", check=False)
    assert rig.sql_somewhere([PRIMARY, STANDBY], COUNT, timeout_s=10) == [(ROWS,)]
    assert switchover.returncode == 1
    eventually(lambda: any("cannot reach" in node["trouble"] for node in rig.status()["nodes"]))


def test_a_primary_that_reaches_no_page_store_gives_way(rig):
    move_all_pages_to_stores(rig)
    rig.cut(*((PRIMARY, number) for number in STORES))
    assert rig.sql_somewhere([STANDBY], COUNT) == [(ROWS,)]


def test_nor_is_one_that_cannot_win_the_election(rig):
    rig.add_database(STANDBY)
    wait_until_settled(rig, 5)
    with rig.connect(PRIMARY) as session:
        rig.cut((STANDBY, 2), (PRIMARY, 3))
        rig.kill(3)
        rig.start(3)
        eventually(lambda: rig.metrics(3), tolerate=OSError)
        assert rig.run("switchover", check=False).returncode == 1
        assert session.execute("SELECT 1").fetchall() == [(1,)]


def test_shards_do_not_move_to_stores_that_the_primary_cannot_reach(rig):
    rig.cut(*((PRIMARY, number) for number in STORES))
    add_stores(rig)
    with contextlib.suppress(AssertionError):  # It is right if the keepers keep their copies.
        eventually(lambda: sum(rig.metrics(number)["spillway_store_shards"] for number in KEEPERS) <= 256, timeout_s=30)
    for number in KEEPERS:
        rig.processes[number].send_signal(signal.SIGSTOP)
        assert rig.sql_somewhere([PRIMARY], COUNT, timeout_s=10) == [(ROWS,)]
        rig.processes[number].send_signal(signal.SIGCONT)


def terms(rig):
    return sum(rig.log(number).count("leading in epoch") for number in (PRIMARY, STANDBY))


@pytest.mark.slow
@pytest.mark.timing
def test_stores_that_restart_depose_nobody(rig):
    move_all_pages_to_stores(rig)
    for outage_s in 4, 4.7, 5.4, 4.3, 5:
        for number in STORES:
            rig.kill(number)
        time.sleep(outage_s)
        for number in STORES:
            rig.start(number)
        time.sleep(4)  # Nothing shows that no handover is about to begin.
    assert terms(rig) == 1


@pytest.mark.slow
def test_a_lost_store_keeps_its_shards_if_its_link_to_the_primary_heals_last(rig):
    store = STORES[0]

    def copied_once_settled():
        eventually(lambda: rig.metrics(store)["spillway_store_shards"] >= 190 and not rig.status()["outstanding"],
                   tolerate=(OSError, KeyError))
        return rig.metrics(store)["spillway_store_copied_bytes_total"]

    rig.sql_somewhere([PRIMARY], f"CREATE TABLE more AS SELECT {noise(1000)} memo FROM generate_series(1, 40000) id")
    rig.add_storage(store, "--zone", "first", "--keepers", ",".join(map(rig.address, KEEPERS)))
    before = copied_once_settled()
    rig.cut(*((store, number) for number in (*KEEPERS, PRIMARY)))
    time.sleep(62)  # Until it counts as lost.
    eventually(lambda: rig.metrics(PRIMARY)["spillway_shard_copies_absent"] == 0)
    rig.cut((store, PRIMARY))
    time.sleep(4)
    rig.cut()
    time.sleep(5)
    assert copied_once_settled() - before < 5e6


@pytest.mark.slow
def test_a_power_cut_after_which_etcd_comes_last_elects_one_primary(rig):
    etcd = 99
    rig.add_database(STANDBY)
    wait_until_settled(rig, 5)

    def complaints():
        return sum(rig.log(number).count("etcd does not answer to confirm") for number in (PRIMARY, STANDBY))

    for _ in range(4):
        rig.kill(etcd)
        before = complaints()
        for action in rig.kill, rig.start:
            for number in PRIMARY, STANDBY, *KEEPERS:
                action(number)
        eventually(lambda before=before: complaints() > before)
        rig.start(etcd)
        rig.sql_somewhere([PRIMARY, STANDBY], "SELECT 1")
        time.sleep(3)  # Nothing shows that no rival is about to win.
    assert terms(rig) == 5
