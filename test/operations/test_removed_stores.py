"""A directory of which `drain-storage` says that it may be deleted gets no shards again, under any name (O1, O3, D1)."""
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
import urllib.request

import pytest

from harness import SPILLWAY, eventually
from harness.machines import DATABASE, ETCD, KEEPERS, add_rows, create_cluster

from operations.test_names import machines, roster_of, shards_of, start_store, wait_until_known  # noqa: F401

DELETABLE = "its directory may be deleted"
NOBODY = 9


def join(machines, number, name):
    start_store(machines, number, "--name", name)
    wait_until_it_serves(machines, number, name)


def wait_until_it_serves(machines, number, name):
    def serves():
        status = machines.status()
        listed = [(node["name"], node["address"], node["state"], node["trouble"]) for node in status["nodes"]]
        return shards_of(machines, number) > 0 and (name, machines.address(number), "up", "") in listed and not status["outstanding"]
    eventually(serves)


def placed_stores(machines):
    with urllib.request.urlopen(f"http://{machines.address(DATABASE, 1)}/status", timeout=30) as answer:
        return [link["address"] for link in json.load(answer)["store_links"]]


def assert_stays_out(machines, number):
    """Nothing marks the refusal of a store, so it is watched for as long as an idle primary takes to let several in."""
    eventually(lambda: machines.metrics(number), tolerate=OSError)
    for _ in range(20):
        assert machines.address(number) not in placed_stores(machines)
        time.sleep(0.1)


def wait_until_heard(machines, number):
    """Until it has been in touch with the keepers, a directory counts as empty."""
    eventually(lambda: any(value for name, value in machines.metrics(number).items() if name.startswith("spillway_node_ready")), tolerate=OSError)


def rename(machines, number, name):
    machines.kill(number)
    join(machines, number, name)


def test_a_renamed_store_that_is_drained_stays_out_and_takes_its_former_name_along(machines):
    create_cluster(machines)
    join(machines, 4, "former")
    rename(machines, 4, "present")
    assert DELETABLE in machines.operate("drain-storage", "present").stdout
    assert_stays_out(machines, 4)
    machines.wait_until_healthy_with(4)


def test_a_store_with_two_names_that_is_drained_while_it_is_frozen_stays_out(machines):
    create_cluster(machines)
    join(machines, 4, "former")
    rename(machines, 4, "present")
    machines.processes[4].send_signal(signal.SIGSTOP)
    assert "also listed as former" in machines.operate("drain-storage", "present", check=False).stderr
    assert DELETABLE in machines.operate("drain-storage", machines.address(4)).stdout
    machines.processes[4].send_signal(signal.SIGCONT)
    assert_stays_out(machines, 4)
    machines.wait_until_healthy_with(4)


@pytest.mark.parametrize("has_a_former_name", [False, True])
def test_a_machine_that_was_drained_by_its_address_stays_out_when_it_boots_without_its_directory(machines, has_a_former_name):
    create_cluster(machines)
    join(machines, 4, "former" if has_a_former_name else "present")
    rename(machines, 4, "present")
    machines.kill(4)
    if has_a_former_name:
        assert machines.operate("drain-storage", "present", check=False).returncode != 0
    assert DELETABLE in machines.operate("drain-storage", machines.address(4)).stdout
    shutil.rmtree(machines.disk(4))
    start_store(machines, 4, "--name", "present")
    eventually(lambda: machines.metrics(4), tolerate=OSError)
    assert_stays_out(machines, 4)
    rename(machines, 4, "another")


def test_a_drained_machine_that_boots_without_its_directory_leaves_the_name_to_its_successor(machines):
    create_cluster(machines)
    join(machines, 4, "store-d")
    machines.operate("drain-storage", "store-d")
    machines.kill(4)
    shutil.rmtree(machines.disk(4))
    join(machines, 5, "store-d")
    machines.kill(5)
    start_store(machines, 4, "--name", "store-d")
    assert_stays_out(machines, 4)
    assert f"{machines.address(5)} has left the cluster" in machines.operate("drain-storage", "store-d").stdout


def test_a_removed_directory_stays_out_under_a_new_name_and_a_new_primary_until_it_is_emptied(machines):
    create_cluster(machines)
    join(machines, 4, "first")
    machines.operate("drain-storage", "first")
    machines.kill(4, DATABASE)
    machines.start_database_node(DATABASE)
    start_store(machines, 4, "--name", "second")
    machines.sql("SELECT 1")
    wait_until_known(machines, "second", 4)
    assert_stays_out(machines, 4)
    machines.kill(4)
    shutil.rmtree(machines.disk(4))
    join(machines, 4, "second")
    machines.wait_until_healthy_with(5)
    assert DELETABLE not in machines.operate("drain-storage", "first", check=False).stdout
    assert shards_of(machines, 4) > 0


def test_a_removed_store_that_boots_is_not_taken_for_its_dead_successor_of_the_same_name(machines):
    create_cluster(machines)
    join(machines, 4, "store-d")
    machines.operate("drain-storage", "store-d")
    machines.kill(4)
    join(machines, 5, "store-d")
    machines.kill(5)
    start_store(machines, 4, "--name", "store-d")
    assert_stays_out(machines, 4)
    drain = machines.operate("drain-storage", "store-d")
    assert shards_of(machines, 5) == 0
    assert f"{machines.address(5)} has left the cluster" in drain.stdout


def test_a_repeated_drain_also_removes_a_directory_that_it_has_not_heard_of(machines):
    create_cluster(machines)
    join(machines, 4, "first")
    machines.operate("drain-storage", "first")
    machines.kill(4)
    shutil.rmtree(machines.disk(4))
    start_store(machines, 4, "--name", "first", "--etcd", machines.address(NOBODY))
    assert_stays_out(machines, 4)
    assert DELETABLE in machines.operate("drain-storage", "first").stdout
    machines.kill(4)
    start_store(machines, 4, "--name", "second")
    assert_stays_out(machines, 4)


def test_a_store_that_is_renamed_while_it_is_drained_gets_no_second_order(machines):
    def start_drain(name):
        return subprocess.Popen([SPILLWAY, "drain-storage", "--config", machines.config, name], stderr=subprocess.PIPE, text=True)
    create_cluster(machines)
    join(machines, 4, "former")
    for number in KEEPERS:  # Their flushers pause, so no move of a shard ends.
        machines.processes[number].send_signal(signal.SIGUSR1)
    with start_drain("former") as first:
        try:
            eventually(lambda: machines.status()["orders"])
        finally:
            first.kill()
    machines.kill(4)
    start_store(machines, 4, "--name", "present")
    eventually(lambda: any(node["name"] == "present" and node["state"] != "down" for node in machines.status()["nodes"]))
    with start_drain("present") as second:
        said = second.stderr.readline()
        second.kill()
    assert "order 1 (drain-storage former) has not ended" in said


@pytest.mark.parametrize("etcd", [ETCD, NOBODY], ids=["with-etcd", "without-etcd"])
def test_a_removed_directory_that_is_put_in_the_place_of_its_successor_stops(machines, etcd, capfd):
    create_cluster(machines)
    join(machines, 4, "first")
    machines.operate("drain-storage", "first")
    machines.kill(4)
    removed = machines.disk(4).rename(machines.directory / "removed")
    join(machines, 4, "second")
    rename(machines, 4, "second")  # The successor itself may start again.
    machines.kill(4)
    shutil.rmtree(machines.disk(4))
    removed.rename(machines.disk(4))
    start_store(machines, 4, "--name", "second", "--etcd", machines.address(etcd))
    assert machines.processes[4].wait(30) == 1
    assert "this directory was removed" in capfd.readouterr().err


def test_a_removed_directory_that_has_started_unseen_stops_and_leaves_the_place_to_its_successor(machines, capfd):
    create_cluster(machines)
    add_rows(machines, 0, 100)
    join(machines, 4, "first")
    machines.operate("drain-storage", "first")
    machines.kill(4)
    removed = machines.disk(4).rename(machines.directory / "removed")
    join(machines, 4, "second")
    machines.kill(4, *KEEPERS)
    successor = machines.disk(4).rename(machines.directory / "successor")
    removed.rename(machines.disk(4))
    start_store(machines, 4, "--name", "second", "--etcd", machines.address(NOBODY))
    eventually(lambda: machines.metrics(4), tolerate=OSError)
    for number in KEEPERS:
        machines.start("storage", number)
    eventually(lambda: machines.processes[4].poll() is not None)
    assert "stopping at once: invalid argument: this directory was removed" in capfd.readouterr().err

    shutil.rmtree(machines.disk(4))
    successor.rename(machines.disk(4))
    (machines.disk(4) / "id").write_text("damaged")  # That must not take it out of the cluster.
    start_store(machines, 4, "--name", "second")
    machines.wait_until_healthy_with(5)
    assert shards_of(machines, 4) > 0


class Operator:
    """Does things to two machines at random, and knows only what the commands have said."""

    def __init__(self, machines, seed):
        self.machines, self.random = machines, random.Random(seed)
        self.names, self.used_names = {}, set()
        self.deletable, self.removed_names = set(), set()

    def step(self):
        number = self.random.choice((4, 5))
        action = self.random.choice(("restart", "restart", "wipe", "drain", "drain while down")) if number in self.names else "restart"
        print(time.strftime("%X"), number, action)
        if action == "drain":
            self.drain(number)
        if number in self.names:
            self.machines.kill(number)
        if action == "drain while down":
            self.drain(number)
        if action == "wipe":
            shutil.rmtree(self.machines.disk(number))
            self.deletable.discard(number)
        self.start(number, self.random.choice("abc"))
        assert [number for number in self.deletable if shards_of(self.machines, number) > 0] == []

    def drain(self, number):
        """By its present name, or by its address if that did not do it. Another may have the same name."""
        for word in self.names[number], self.machines.address(number):
            listed = [name for name, node in roster_of(self.machines).items() if node["address"] == self.machines.address(number)]
            done = self.machines.operate("drain-storage", word, check=False)
            print(word, done.stdout, done.stderr)
            if said := re.search(rf"127\.0\.2\.(\d+):\d+ has left the cluster, and {DELETABLE}", done.stdout):
                self.deletable.add(int(said[1]))
                self.removed_names |= {(int(said[1]), word), (int(said[1]), self.names[int(said[1])])}
                if word == self.machines.address(number):
                    self.removed_names |= {(number, name) for name in listed}
                assert shards_of(self.machines, int(said[1])) == 0
            if shards_of(self.machines, number) == 0:
                return
        raise AssertionError(f"{number} could not be drained")

    def start(self, number, name):
        print(number, "starts as", name)
        is_empty = not self.machines.disk(number).exists()
        has_a_namesake = any(other != number and used == name for other, used in self.used_names)
        start_store(self.machines, number, "--name", name)
        wait_until_heard(self.machines, number)
        self.names[number] = name
        self.used_names.add((number, name))
        if number in self.deletable:
            assert_stays_out(self.machines, number)
        elif (number, name) not in self.removed_names and (is_empty or not has_a_namesake):
            eventually(lambda: shards_of(self.machines, number) > 0)
        eventually(self.is_settled)

    def is_settled(self):
        """Of two stores that run under one name, `status` can list only one, and rightly says so for as long as that lasts."""
        outstanding = self.machines.status()["outstanding"]
        if len(self.names) == 2 and self.names[4] == self.names[5]:
            outstanding = [line for line in outstanding if "is not listed, although the primary counts on it" not in line]
        return not outstanding


@pytest.mark.parametrize("seed", range(1, 1 + int(os.environ.get("SPILLWAY_NAME_SEEDS", 2))))
def test_whatever_is_renamed_drained_or_wiped_a_deletable_directory_gets_nothing_and_a_new_one_joins(machines, seed):
    create_cluster(machines)
    add_rows(machines, 0, 1000)
    operator = Operator(machines, seed)
    for _ in range(12):
        operator.step()
    machines.kill(*operator.deletable)
    machines.operate("verify")
