"""A storage node that says that it is the only voter, and that the honest keepers are about to join it, must not have a forged user adopted."""
import struct

import pytest

from harness import eventually
from harness.operators_word import confirm
from storage.tools import command_of, start_by_hand

from .heads import Head
from .test_lone_keeper import KEEPERS, claiming, edit_control, start
from .test_storage_node_forgeries import FORGED, empty, logs_in, stop_and_forge


@pytest.mark.parametrize("proposes", [False, True], ids=["control", "proposes"])
def test_keepers_that_have_joined_the_liar_are_no_witnesses(start_cluster, proposes):
    cluster, commands, addresses = start(start_cluster)
    honest = {name: command_of(cluster, name) for name in KEEPERS[1:]}
    [etcd] = [node["name"] for node in cluster.nodes("etcd")]
    etcd_command = command_of(cluster, etcd)
    stop_and_forge(cluster)
    cluster.up()  # So the sealing lies in an earlier timeline.
    cluster.run("down")
    sealed_on = Head(cluster.directory / "database-0").timeline

    def lie(state):
        at = state.rindex(struct.pack("<Q", sealed_on))
        state = state[:at] + struct.pack("<Q", 12345) + state[at + 8:]
        return claiming(state, addresses, addresses[:1], addresses if proposes else [])
    edit_control(cluster.directory / "storage-0", lie)

    log = cluster.directory / "logs/database-0.log"
    before = len(log.read_text())

    def count(text):
        return log.read_text()[before:].count(text)

    for name, command in commands.items():
        start_by_hand(cluster, name, command)
    eventually(lambda: count("one of them is lying"))
    for name, command in honest.items():  # Only now, or it would be a race.
        start_by_hand(cluster, name, command)
    eventually(lambda: count("took over the log") or count("cannot take over the log yet"))
    assert not count("took over the log")  # Even a takeover that is then refused would teach the lie to the others.

    cluster.kill("storage-0")
    empty(cluster, "storage-0")
    start_by_hand(cluster, "storage-0", commands["storage-0"])
    start_by_hand(cluster, etcd, etcd_command)
    for name, command in honest.items():  # With an empty disk among them, the keepers need the operator's word (H3).
        cluster.kill(name)
        start_by_hand(cluster, name, [*command, "--trust-disk"])
        confirm(cluster.directory / name)
    assert not logs_in(cluster, FORGED)
    assert logs_in(cluster, "till")
