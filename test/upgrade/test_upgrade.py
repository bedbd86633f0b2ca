"""`spillway upgrade` on real processes, with a second build that differs in its protocols and in a stored format."""
import contextlib
import hashlib
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import SPILLWAY, eventually, load_cold_table, run_spillway
from harness.machines import SERVERS, Machines, create_cluster

from .installed import NEXT, InstalledCluster, SteadyClients, version_of

pytestmark = pytest.mark.slow


@pytest.fixture
def start_installed(tmp_path):
    with contextlib.ExitStack() as clusters:
        yield lambda **flags: clusters.enter_context(InstalledCluster(tmp_path, **flags))


def digest_of(directory):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in directory.rglob("*") if path.is_file()}


def test_forward_back_forward_and_finalize_fail_no_transaction(start_installed, tmp_path):
    (key := tmp_path / "key").write_text("5a" * 32)
    key.chmod(0o600)
    cluster = start_installed(storage_nodes=4, log_limit="64MiB", master_key_file=key)
    pids, old_format = cluster.pids(), cluster.control_format()
    with SteadyClients(cluster) as clients:
        cluster.install(NEXT)
        for flags, program in ([], NEXT), (["--back"], SPILLWAY), ([], NEXT):
            cluster.run("upgrade", *flags)
            assert cluster.versions() == {version_of(program)}
            assert cluster.control_format() == old_format
            clients.make_progress()
        assert "not final" in cluster.run("status").stdout
        assert cluster.pids() == pids
        assert sorted(cluster.processes()) == sorted(pids.values())

        cluster.run("finalize")
        eventually(lambda: cluster.control_format() == old_format + 1)
        assert "no earlier program" in cluster.refusal_of("upgrade", "--back")
        cluster.install(SPILLWAY)
        assert "has been finalized" in cluster.refusal_of("upgrade")
        cluster.await_health()

    words = Path(f"/proc/{pids['storage-0']}/cmdline").read_text().split("\0")[1:-1]
    cluster.run("down")
    shutil.rmtree(cluster.directory / "programs")
    before = digest_of(cluster.directory / "storage-0")
    assert "has been finalized" in run_spillway(*words, check=False).stderr
    assert digest_of(cluster.directory / "storage-0") == before


@pytest.mark.parametrize("keep_memory", [None, True], ids=["inherited", "kept"])
def test_a_restart_in_place_changes_the_cache_and_keeps_the_pages(start_installed, keep_memory):
    cluster = start_installed(keep_memory=keep_memory)
    load_cold_table(cluster, 60_000)
    cluster.await_health()
    with SteadyClients(cluster):
        assert "at least" in cluster.refusal_of("upgrade", "--local-cache", "1KiB")
        cluster.run("upgrade", "--local-cache", "24MiB")
    assert cluster.counters()["local_cache_bytes"] == 24 << 20
    before = cluster.counters()
    cluster.sql("SELECT sum(length(filler)) FROM cold")
    after = cluster.counters()
    assert after["remote_reads"] - before["remote_reads"] > 2000
    assert after["storage_reads"] < 40


def test_the_primary_carries_its_inner_nodes_over(start_installed):
    cluster = start_installed(gateways=None, standbys=0)
    cluster.sql("CREATE TABLE tall (key text PRIMARY KEY)")
    cluster.sql("INSERT INTO tall SELECT md5((n / 40)::text) || repeat('k', 900) || n FROM generate_series(1, 30000) n")

    def storage_reads_after_a_scan():
        cluster.await_health()
        cluster.sql("SELECT max(md5(key)) FROM tall")
        return cluster.counters()["storage_reads"]

    cluster.kill("database-0")
    cluster.up()
    of_a_cold_start = storage_reads_after_a_scan()
    cluster.run("upgrade")
    assert storage_reads_after_a_scan() < of_a_cold_start / 3


def test_separate_nodes_read_their_file_again_and_a_wrong_setting_changes_nothing(tmp_path):
    with contextlib.ExitStack() as cleanup:
        machines = Machines(tmp_path, cleanup)
        create_cluster(machines)
        machines.wait_until_healthy_with(4)
        settings, epoch = machines.config.read_text(), machines.status()["epoch"]
        machines.config.write_text(settings.replace('"64MiB"', '"lots"'))
        assert "--local-cache" in machines.operate("upgrade", check=False).stderr
        assert machines.status()["epoch"] == epoch

        machines.config.write_text(settings.replace('"64MiB"', '"96MiB"'))
        machines.operate("upgrade")
        assert machines.status()["counters"]["local_cache_bytes"] == 96 << 20
        machines.sql("INSERT INTO entry VALUES (1, 'archived')")
        machines.wait_until_healthy_with(4)


def test_backup_servers_follow_there_and_back_and_keep_their_version(tmp_path):
    path = tmp_path / "spillway"

    def install(program):
        path.unlink(missing_ok=True)
        path.symlink_to(program)

    def operate(program, command, *flags):
        return subprocess.run([program, command, "--config", machines.config, *flags], capture_output=True, text=True, timeout=300)

    def back_up_with(program, name):
        done = operate(program, "backup", "--to", f"{machines.servers}/daily/{name}")
        assert done.returncode == 0, done.stderr

    def restart(server):
        machines.kill(server)
        machines.start("backup-server", server, "--program-dir", tmp_path / "programs")

    install(SPILLWAY)
    with contextlib.ExitStack() as cleanup:
        machines = Machines(tmp_path, cleanup, program=path)
        away = SERVERS[0]
        assert "outside --dir" in machines.run_on(away, "backup-server", "--program-dir", machines.disk(away) / "x", check=False).stderr
        restart(away)
        create_cluster(machines)
        machines.wait_until_healthy_with(4)
        eventually((tmp_path / "programs/backup-server.json").exists)
        install(NEXT)
        refusal = operate(NEXT, "backup", "--to", f"{machines.servers}/daily/early").stderr
        assert f"the cluster runs version {version_of(SPILLWAY)}, and this program is {version_of(NEXT)}" in refusal
        restart(away)
        back_up_with(SPILLWAY, "before")

        machines.kill(away)
        refusal = operate(NEXT, "upgrade").stderr
        assert "nothing has changed" in refusal and machines.address(away) in refusal
        assert operate(NEXT, "upgrade", "--excuse", machines.address(away)).returncode == 0
        restart(away)
        eventually(lambda: operate(NEXT, "check-backup", "--from", f"{machines.servers}/daily/before").stdout)
        back_up_with(NEXT, "after")

        done = operate(NEXT, "upgrade", "--back")
        assert done.stdout.startswith("7 nodes have gone"), done.stderr
        back_up_with(SPILLWAY, "back")
        machines.wait_until_healthy_with(4)


def test_under_systemd_a_node_that_crashes_is_left_to_its_unit_and_comes_back_by_its_record(start_installed, monkeypatch, tmp_path):
    monkeypatch.setenv("NOTIFY_SOCKET", str(tmp_path / "notify"))
    cluster = start_installed(gateways=None)
    cluster.install_script('case "$*" in *memory-1*) exit 3;; esac')
    with cluster.start("upgrade") as command:
        eventually(lambda: version_of(NEXT) in cluster.versions() and len(cluster.processes()) == 2 * (len(cluster.members()) - 1))
        cluster.install(NEXT)
        cluster.up()
        assert "memory-1 stopped during the trial" in command.communicate()[1]
    assert cluster.versions() == {version_of(SPILLWAY)}


def test_a_start_runs_the_version_on_record(start_installed):
    cluster = start_installed(gateways=None)
    eventually(lambda: len(list(cluster.directory.glob("programs/*.json"))) == len(cluster.members()))
    cluster.install(NEXT)
    cluster.run("down")
    cluster.up()
    assert cluster.versions() == {version_of(SPILLWAY)}

    cluster.kill("storage-1")
    cluster.kill("memory-0")
    assert "is down" in cluster.refusal_of("upgrade", "--excuse", "memory-0")
    cluster.run("upgrade", "--excuse", "memory-0,storage-1")
    cluster.up()
    cluster.await_health()
    assert cluster.versions() == {version_of(NEXT)}

    cluster.run("down")
    cluster.up()
    cluster.run("upgrade", "--back")
    assert cluster.versions() == {version_of(SPILLWAY)}


def test_nothing_happens_if_a_program_fails_its_check_or_the_key_is_not_the_administrators(start_installed, tmp_path):
    cluster = start_installed(gateways=None)
    epoch = cluster.status()["epoch"]
    cluster.install(shutil.which("false"))
    cluster.command = SPILLWAY
    refusal = cluster.refusal_of("upgrade")
    assert "storage-2" in refusal and "exits with 1" in refusal

    cluster.install(NEXT)
    etcd = cluster.etcd_url().removeprefix("http://")
    done = run_spillway("upgrade", "--cluster", cluster.id(), "--etcd", etcd,
                        "--secret-file", cluster.directory / "credentials/database.key", check=False)
    assert "no right to give orders" in done.stderr
    assert cluster.status()["epoch"] == epoch


@pytest.mark.parametrize("misdeed", ['[ "$1" = memory ] && exit 3', '[ "$1" = database ] && kill -SEGV $$',
                                     '[ "$1" = storage ] && exec sleep 600'], ids=["exit", "crash", "hang"])
def test_all_go_back_by_themselves(start_installed, misdeed):
    cluster = start_installed()
    with SteadyClients(cluster):
        cluster.install_script(misdeed)
        assert "has gone back" in cluster.refusal_of("upgrade", "--time-limit", "2")
        cluster.await_health()
    assert cluster.versions() == {version_of(SPILLWAY)}
    assert sorted(cluster.processes()) == sorted(cluster.pids().values())


@pytest.mark.parametrize("victim", ["command", "database-0", "storage-1", "memory-0"])
def test_whoever_is_killed_at_any_step_all_end_with_one_version(start_installed, victim):
    cluster = start_installed()
    cluster.install(NEXT)
    with SteadyClients(cluster, in_steps=False) as clients:
        for step in "switching from", "is listening", "leading in epoch", "all nodes serve":
            goes_back = cluster.versions() == {version_of(NEXT)}
            log = cluster.directory / "logs" / f"{cluster.primary()['name']}.log"
            count = log.read_text().count(step)
            with cluster.start("upgrade", "--time-limit", "5", *["--back"] * goes_back) as command:
                while log.read_text().count(step) == count:
                    assert command.poll() is None or log.read_text().count(step) > count, command.communicate()
                    time.sleep(0.002)
                command.kill() if victim == "command" else cluster.signal(victim, signal.SIGKILL)
                eventually(lambda: cluster.run("up", check=False) and cluster.status()["health"] == "healthy")
                command.communicate()
            cluster.await_health()
            assert len(cluster.versions()) == 1
            if victim == "command":
                assert cluster.versions() == {version_of(SPILLWAY if goes_back else NEXT)}
            clients.make_progress()
