"""A storage node that has been taken over says that it is the only keeper, so that nobody contradicts its lineage (docs/guide/security.md)."""
import struct

import pytest

from harness import eventually
from storage.tools import command_of, start_by_hand

from .heads import Head
from .test_storage_node_forgeries import FORGED, await_sealing, copy_of, empty, logs_in, stop_and_forge

KEEPERS = [f"storage-{i}" for i in range(3)]


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def edit_control(directory, edit):
    [path] = [p for p in directory.rglob("*") if p.is_file() and p.open("rb").read(16)[8:] == b"SPILLLOG"]
    content = bytearray(path.read_bytes())
    *_, size = struct.unpack_from("<IIQQQQ", content)
    state = edit(bytes(content[40:40 + size]))
    rest = bytes(content[4:32]) + struct.pack("<Q", len(state)) + state
    for offset in (0, 32768):
        content[offset:offset + 4 + len(rest)] = struct.pack("<I", crc32c(rest)) + rest
    path.write_bytes(content)


def encoded(address):
    host, port = address.split(":")
    return struct.pack("<I", len(host)) + host.encode() + struct.pack("<H", int(port))


def seats(addresses):
    return bytes([len(addresses)]) + b"".join(map(encoded, addresses))


def claiming(state, true_voters, voters, proposed=()):
    """A control file's state with another membership. It keeps the true ids and the true signature."""
    truth = seats(true_voters) + seats([]) + seats([])
    at = state.index(truth)
    ids = at + len(truth)
    claim = struct.pack("<Q", 1000) + seats(voters) + seats(proposed) + seats([]) + state[ids:ids + 8 * len({*voters, *proposed})]
    return state[:at - 8] + claim + state[ids + 8 * len(true_voters):]


def is_believed(cluster, commands, addresses, lie=lambda state: state):
    """Starts the liar and a database node. The honest keepers stay down, or it would be a race."""
    edit_control(cluster.directory / "storage-0", lambda state: claiming(lie(state), addresses, addresses[:1]))

    log = cluster.directory / "logs/database-0.log"
    start = len(log.read_text())
    for name, command in commands.items():
        start_by_hand(cluster, name, command)
    eventually(lambda: any(outcome in log.read_text()[start:] for outcome in ("leading in epoch", "one of them is lying")))
    return "leading in epoch" in log.read_text()[start:]


def start(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0, log_limit="64MiB")
    commands = {name: command_of(cluster, name) for name in ("storage-0", "database-0")}
    await_sealing(cluster)
    return cluster, commands, [cluster.node(name)["address"] for name in KEEPERS]


def test_it_cannot_have_a_forged_user_adopted(start_cluster):
    cluster, commands, addresses = start(start_cluster)
    stop_and_forge(cluster)
    cluster.up()  # So the sealing lies in an earlier timeline.
    cluster.run("down")
    sealed_on = Head(cluster.directory / "database-0").timeline

    def deny_the_sealing(state):
        at = state.rindex(struct.pack("<Q", sealed_on))
        return state[:at] + struct.pack("<Q", 12345) + state[at + 8:]
    assert not (is_believed(cluster, commands, addresses, deny_the_sealing) and logs_in(cluster, FORGED))


@pytest.mark.parametrize("known", ["membership", "addresses", "liar"])
def test_it_cannot_bring_back_a_dropped_user(start_cluster, tmp_path, known):
    cluster, commands, addresses = start(start_cluster)
    cluster.sql("CREATE USER dropped PASSWORD 'a'")
    cluster.run("down")
    put_back = copy_of([cluster.directory / "storage-0"], tmp_path)
    cluster.up()
    cluster.sql("DROP USER dropped")
    await_sealing(cluster)
    cluster.run("down")
    put_back()
    if known != "membership":
        empty(cluster, "database-0")
    if known == "liar":
        commands["database-0"] = [word.replace(",".join(addresses), addresses[0]) for word in commands["database-0"]]
    assert not (is_believed(cluster, commands, addresses) and logs_in(cluster, "dropped"))
