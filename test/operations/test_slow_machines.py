"""Machines that are slow, and not dead (N2, R14)."""
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import eventually, read_metrics
from harness.background import Background
from harness.cluster import SMALL
from harness.rig import Rig
from harness.writers import Writers

pytestmark = [pytest.mark.timing, pytest.mark.slow]


@contextlib.contextmanager
def stuttering(node, running_s=0.01, stopped_s=0.09):
    def stutter():
        while not stutterer.stopping.wait(running_s):
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(stopped_s)
            os.kill(node["pid"], signal.SIGCONT)
    stutterer = Background(stutter)
    with stutterer:
        yield


def is_on_trial(node):
    """An idle node has no other reason to keep all its workers awake."""
    states = [(thread / "stat").read_text().rpartition(")")[2].split()[0] for thread in Path(f"/proc/{node['pid']}/task").iterdir()]
    return states.count("R") >= SMALL["database_workers"]


def trouble_of(cluster, node):
    return cluster.node(node["name"])["trouble"]


@pytest.mark.parametrize("period_s", [0.02, 0.1, 0.4])
def test_a_primary_that_runs_a_tenth_of_the_time_is_replaced_once(start_cluster, period_s):
    cluster = start_cluster()
    slow, epoch = cluster.primary(), cluster.status()["epoch"]
    with Writers(cluster) as writers:
        with stuttering(slow, period_s / 10, period_s * 0.9):
            start = time.monotonic()
            eventually(lambda: cluster.primary()["name"] != slow["name"])
            writers.make_progress()
            assert time.monotonic() - start < 15
            eventually(lambda: "crawls" in trouble_of(cluster, slow))
        eventually(lambda: cluster.status()["health"] == "healthy")
    assert cluster.status()["epoch"] == epoch + 1


def test_so_is_one_whose_clients_make_each_handshake_of_tls_slow(start_cluster, tmp_path):
    cluster = start_cluster(tls=True, standbys=2)
    slow, standbys = cluster.primary(), cluster.nodes("standby")
    (script := tmp_path / "busy.sql").write_text("SELECT count(*) FROM generate_series(1, 1000)")
    with subprocess.Popen(["pgbench", "--no-vacuum", "--client=200", "--time=90", "--progress=1", f"--file={script}", cluster.dsn],
                          stderr=subprocess.PIPE) as pgbench:
        try:
            assert pgbench.stderr.readline().startswith(b"progress")
            with stuttering(slow):
                start = time.monotonic()
                eventually(lambda: any(read_metrics(node["metrics_url"])["spillway_leading"] for node in standbys))
                assert time.monotonic() - start < 15
        finally:
            pgbench.kill()


def test_so_is_one_with_a_crowd_beside_a_frozen_standby_and_keeper(start_cluster, tmp_path):
    cluster = start_cluster(tls=True, standbys=2)
    slow, (frozen_standby, standby) = cluster.primary(), cluster.nodes("standby")
    frozen = [frozen_standby, cluster.nodes("storage")[0]]
    (script := tmp_path / "busy.sql").write_text("SELECT count(*) FROM generate_series(1, 4000)")
    with subprocess.Popen(["pgbench", "--no-vacuum", "--client=500", "--jobs=2", "--time=90", "--progress=1", f"--file={script}",
                           cluster.dsn], stderr=subprocess.PIPE) as pgbench:
        try:
            assert pgbench.stderr.readline().startswith(b"progress")
            for node in frozen:
                os.kill(node["pid"], signal.SIGSTOP)
            with stuttering(slow, 0.005, 0.095):
                start = time.monotonic()
                eventually(lambda: read_metrics(standby["metrics_url"])["spillway_leading"])
                print(f"replaced after {(taken := time.monotonic() - start):.1f} s")
                assert taken < 15
        finally:
            pgbench.kill()
            for node in frozen:
                os.kill(node["pid"], signal.SIGCONT)


def test_it_is_replaced_by_a_standby_that_has_crawled_and_recovered(start_cluster):
    def let_the_primary_crawl():
        slow = cluster.primary()
        with stuttering(slow):
            eventually(lambda: cluster.primary()["name"] != slow["name"], timeout_s=15)
        eventually(lambda: cluster.status()["health"] == "healthy")

    cluster = start_cluster()
    let_the_primary_crawl()
    cluster.run("switchover")
    let_the_primary_crawl()
    let_the_primary_crawl()


def test_so_is_one_whose_log_writer_alone_gets_too_little_of_its_core(tmp_path):
    """The kernel may weigh priorities only within one session."""
    primary, standby, core = 11, 12, {max(os.sched_getaffinity(0))}
    (script := tmp_path / "pay.sql").write_text("INSERT INTO entry (amount) VALUES (1)")
    with Rig(shares_session=True) as rig, contextlib.ExitStack() as cleanup:
        rig.add_keepers([1, 2, 3], "--log-limit", "256MiB")
        rig.add_database(primary, cache="64MiB")
        rig.sql_somewhere([primary], "CREATE TABLE entry (id bigserial PRIMARY KEY, amount int)")
        rig.add_database(standby, cache="64MiB")
        rig.wait_until_healthy(5)
        pgbench = cleanup.enter_context(subprocess.Popen(
            ["pgbench", "--no-vacuum", "--protocol=prepared", "--client=8", "--time=90", "--progress=1", f"--file={script}",
             f"postgresql://spillway@{rig.address(primary, 2)}/spillway"], stderr=subprocess.PIPE))
        cleanup.callback(pgbench.kill)
        assert pgbench.stderr.readline().startswith(b"progress")
        neighbour = cleanup.enter_context(subprocess.Popen(["bash", "-c", "while ((SECONDS < 60)); do :; done"]))
        cleanup.callback(neighbour.kill)
        os.sched_setaffinity(neighbour.pid, core)
        for thread in Path(f"/proc/{rig.processes[primary].pid}/task").iterdir():
            if (thread / "comm").read_text() == "reserved\n":
                os.sched_setaffinity(int(thread.name), core)
                os.setpriority(os.PRIO_PROCESS, int(thread.name), 19)
        eventually(lambda: rig.metrics(standby)["spillway_leading"], timeout_s=30)


def test_it_stays_if_the_standby_is_as_slow(start_cluster):
    cluster = start_cluster()
    primary, standby, epoch = cluster.primary(), cluster.nodes("standby")[0], cluster.status()["epoch"]
    with Writers(cluster), stuttering(primary), stuttering(standby):
        eventually(lambda: "crawls" in trouble_of(cluster, primary) and "crawls" in trouble_of(cluster, standby))
        time.sleep(10)
        assert cluster.status()["epoch"] == epoch


def test_it_stays_if_both_are_slow_and_fast_at_the_same_times(start_cluster):
    """As on a busy machine that they share. Whenever the standby is on trial, the load happens to be gone."""
    cluster = start_cluster()
    primary, standby, epoch = cluster.primary(), cluster.nodes("standby")[0], cluster.status()["epoch"]

    def stutter_between_trials():
        while not stutterer.stopping.is_set():
            if is_on_trial(standby):
                time.sleep(0.01)
                continue
            os.kill(primary["pid"], signal.SIGSTOP)
            time.sleep(0.09)
            os.kill(primary["pid"], signal.SIGCONT)
            time.sleep(0.005)

    with (stutterer := Background(stutter_between_trials)):
        eventually(lambda: "crawls" in trouble_of(cluster, primary))
        time.sleep(8)
    assert cluster.status()["epoch"] == epoch


def test_status_names_a_crawl_beside_the_other_trouble(start_cluster):
    cluster = start_cluster()
    standby = cluster.nodes("standby")[0]
    for node in cluster.nodes("storage"):
        cluster.kill(node["name"])
    with stuttering(standby):
        trouble = eventually(lambda: "crawls" in (trouble := trouble_of(cluster, standby)) and trouble)
    assert "cannot reach the storage nodes" in trouble


def test_load_alone_replaces_nobody(start_cluster):
    cluster = start_cluster()
    primary, epoch = cluster.primary(), cluster.status()["epoch"]
    heavy = "SELECT count(*) FROM generate_series(1, 100000) n WHERE n % 7 = 0"
    pgbench = ["pgbench", "--no-vacuum", "--client=200", "--time=12", "--file=-", cluster.dsn]
    subprocess.run(pgbench, input=heavy.encode(), check=True)
    assert cluster.status()["epoch"] == epoch and "crawls" not in trouble_of(cluster, primary)


def test_a_memory_node_that_flaps_is_named_and_comes_back(start_cluster):
    cluster = start_cluster(memory_nodes=4)
    node = cluster.nodes("memory")[0]
    with Writers(cluster):
        with stuttering(node, 0.05, 0.05):
            eventually(lambda: "keeps coming and going" in trouble_of(cluster, node))
        eventually(lambda: cluster.status()["health"] == "healthy")
