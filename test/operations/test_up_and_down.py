"""The stable commands, and what they do with bad input."""
import contextlib
import os
import re
import shutil
import signal
import socket
import stat
from pathlib import Path

import pytest

from harness import PortBlock, eventually, run_spillway

COUNTERS = {"data_bytes", "local_cache_bytes", "commits", "local_hits", "remote_reads", "storage_reads", "evictions",
            "remote_copies_rejected", "checkpoint_lag_bytes", "log_bytes"}


def pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.status()["nodes"]}


def test_status_lists_every_node_and_the_counters(start_cluster):
    cluster = start_cluster(scale=4096, local_cache=None, remote_memory=None, memory_nodes=4, standbys=2)
    cluster.sql("CREATE TABLE t (id int)")
    status = cluster.status()
    roles = [node["role"] for node in status["nodes"]]
    assert roles == ["primary"] + 2 * ["standby"] + 3 * ["storage"] + 4 * ["memory"] + ["etcd"]
    assert status["dsn"] == cluster.dsn
    assert COUNTERS <= set(status["counters"]) and status["counters"]["commits"] > 0
    assert status["counters"]["local_cache_bytes"] == 2**36 // 4096
    assert sum(node["capacity_bytes"] for node in status["nodes"]) == 2**41 // 4096
    assert all(Path(node["data_dir"]).is_dir() for node in cluster.nodes("storage"))
    assert stat.S_IMODE((cluster.directory / "password").stat().st_mode) == 0o600
    eventually(lambda: cluster.run("status").stdout.startswith("Healthy"))


def test_on_a_large_machine_each_worker_of_the_primary_has_a_core_to_itself(start_cluster):
    cluster = start_cluster(database_workers=None, standbys=0)
    available, workers, others, of_storage = os.sched_getaffinity(0), [], set(), set()
    for node in cluster.status()["nodes"]:
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The kernel's come and go.
                name, cores = (thread / "comm").read_text(), os.sched_getaffinity(int(thread.name))
                if name.startswith("database-"):
                    workers.append(cores)
                elif name.startswith(("memory-", "storage-")):
                    others |= cores
                    of_storage |= cores if name.startswith("storage-") else set()
    if len(available) < 12:
        assert others == available and workers == [available] * len(workers)
    else:
        assert all(len(cores) == 1 for cores in workers)
        assert len(set.union(*workers)) == len(workers) == len(available) * 7 // 16
        if len(available) >= 16:
            assert len(available - of_storage - set.union(*workers)) > len(available) // 4  # For the clients and memory nodes.
        assert others and others.isdisjoint(set.union(*workers))


def cores_of_workers(node):
    cores = set()
    for thread in Path(f"/proc/{node['pid']}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (thread / "comm").read_text().startswith("database-"):
                cores |= os.sched_getaffinity(int(thread.name))
    return cores


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 12, reason="a small machine's cores are not shared out")
def test_a_standby_keeps_off_the_cores_of_the_primary_until_it_takes_over(start_cluster):
    cluster = start_cluster(database_workers=None)
    [first], [second] = cluster.nodes("primary"), cluster.nodes("standby")
    leading = cores_of_workers(first)
    eventually(lambda: cores_of_workers(second).isdisjoint(leading))
    cluster.run("switchover")
    eventually(lambda: cores_of_workers(second) == leading and cores_of_workers(first).isdisjoint(leading))


@pytest.mark.parametrize("cores, complaint", [("3-1", "expected cores"), ("{ours},", "expected cores"), ("99999", "99999")])
def test_wrong_cores_are_named(cores, complaint):
    refusal = run_spillway("memory", "--cores", cores.format(ours=min(os.sched_getaffinity(0))), check=False)
    assert refusal.returncode != 0 and "--cores" in refusal.stderr and complaint in refusal.stderr


def test_up_restarts_only_what_is_not_running_and_leaves_the_frozen_alone(start_cluster):
    cluster = start_cluster()
    before = pids(cluster)
    cluster.signal("memory-0", signal.SIGKILL)
    cluster.signal("memory-1", signal.SIGSTOP)
    cluster.kill("storage-2")
    cluster.up()
    after = pids(cluster)
    assert {name for name in before if before[name] != after[name]} == {"memory-0", "storage-2"}
    assert None not in after.values()
    assert cluster.node("memory-1")["state"] == "down"


def test_data_and_settings_outlive_down_and_even_a_move(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.sql("CREATE TABLE t (id int); INSERT INTO t VALUES (7)")
    cluster.signal("storage-0", signal.SIGSTOP)
    cluster.run("down")
    assert set(pids(cluster).values()) == {None}
    assert cluster.logs().count("info: stopped") == 4
    cluster.directory = Path(shutil.move(cluster.directory, f"{cluster.directory}-moved"))
    cluster.up("--memory-nodes", 5)
    assert cluster.sql("SELECT id FROM t") == [(7,)]
    assert cluster.nodes("memory") == []


def test_storage_nodes_that_all_lost_their_disks_do_not_start_an_empty_database(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.sql("CREATE TABLE t (id int)")
    directories = [node["data_dir"] for node in cluster.nodes("storage")]
    cluster.run("down")
    for directory in directories:
        shutil.rmtree(directory)
    refusal = cluster.run("up", "--timeout", 5, check=False)
    assert refusal.returncode == 1 and "takes no transactions" in refusal.stderr
    assert cluster.nodes("primary") == []


def test_a_keeper_refuses_the_directory_of_another_address_also_if_the_pages_are_not_spread(start_cluster):
    cluster = start_cluster(memory_nodes=0, standbys=0)
    cluster.sql("CREATE TABLE t (id int)")
    first, second, _ = (Path(node["data_dir"]) for node in cluster.nodes("storage"))
    cluster.run("down")
    aside = first.rename(cluster.directory / "aside")
    second.rename(first)
    aside.rename(second)
    assert cluster.run("up", check=False).returncode == 1
    assert "belongs to the node at" in cluster.logs()


def test_two_clusters_share_an_etcd(start_cluster):
    first = start_cluster(memory_nodes=1, standbys=0)
    second = start_cluster(etcd=first.etcd_url(), standbys=0)
    assert second.nodes("etcd") == []
    for cluster, memory_nodes in (first, 1), (second, 2):
        eventually(lambda: sum("remote_node_health" in name for name in cluster.metrics("database-0")) == memory_nodes)


def test_a_directory_with_other_things_in_it_is_left_alone(tmp_path):
    (tmp_path / "precious").write_text("mine")
    assert "neither a cluster nor empty" in run_spillway("up", "--dir", tmp_path, check=False).stderr
    assert os.listdir(tmp_path) == ["precious"]


def test_a_taken_port_is_named_before_anything_is_made(tmp_path):
    with PortBlock() as ports, socket.create_server(("127.0.0.1", ports.first + 9)):
        refusal = run_spillway("up", "--dir", tmp_path, "--port", ports.first, check=False)
    assert refusal.returncode == 1 and str(ports.first + 9) in refusal.stderr
    assert os.listdir(tmp_path) == []


def test_a_cluster_that_is_down_does_not_take_another_on_its_ports_for_itself(start_cluster):
    first = start_cluster(memory_nodes=0, standbys=0)
    port = first.login()["port"]
    first.run("down")
    start_cluster(memory_nodes=0, standbys=0, port=port)
    for command in "up", "status":
        refusal = first.run(command, check=False)
        assert refusal.returncode == 1 and "another cluster has its ports" in refusal.stderr


@pytest.mark.parametrize("flags, complaint", [
    (["--local-cache", "12 bananas"], "--local-cache"), (["--scale", "0"], "--scale"), (["--colour"], "--colour"),
    (["--port", "65530"], "--port"), (["--etcd", "nowhere"], "HOST:PORT"), (["--remote-memory", "1MiB"], "at least"),
    (["--memroy-nodes", "3"], "did you mean --memory-nodes?"), (["--local-cache", "900TiB"], "this machine's"),
    (["--archive", "/proc/archive"], "--archive")])
def test_a_wrong_flag_is_named_before_anything_is_made(tmp_path, flags, complaint):
    refusal = run_spillway("up", "--dir", tmp_path / "new", *flags, check=False)
    assert refusal.returncode != 0 and complaint in refusal.stderr
    assert os.listdir(tmp_path) == []


def test_every_command_has_help_with_an_example():
    commands = re.findall(r"^  ([a-z][a-z-]+)  +[A-Z]", run_spillway("--help").stdout, re.MULTILINE)
    assert {"up", "status", "down", "database", "memory", "storage"} <= set(commands)
    for command in commands:
        assert f"Examples:\n  spillway {command} " in run_spillway(command, "--help").stdout
