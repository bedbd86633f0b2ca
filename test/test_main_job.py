"""The yardstick, small, and the demo that shows it."""
import json
import subprocess

from harness import ROOT, PortBlock, run_spillway

SCALE = 32768  # About 48 MiB of data, for 2 MiB of cache.


def payments(cluster, command, *flags):
    done = subprocess.run([ROOT / "bench" / "yardstick" / "payments", command, "--dsn", cluster.dsn, f"--scale={SCALE}", *flags],
                          capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def test_the_books_balance_with_the_data_in_memory_nodes(start_cluster):
    cluster = start_cluster(scale=SCALE, local_cache=None, remote_memory="1GiB", memory_nodes=4, slow_storage=True)
    payments(cluster, "load")
    counters = cluster.counters()
    assert counters["data_bytes"] > 20 * counters["local_cache_bytes"]
    for mix in "uniform", "regulars":
        result = payments(cluster, "run", f"--mix={mix}", "--seconds=2", "--warmup=0", "--clients=16", "--threads=2")
        assert result["payments"] > 0 and result["wrong"] == []
    counters = cluster.counters()
    assert counters["remote_reads"] > counters["storage_reads"]
    cluster.run("verify")


def test_the_working_day_runs_and_leaves_the_books_balanced(tmp_path):
    """Only that it works. Its figures mean nothing on a busy machine."""
    done = subprocess.run([ROOT / "bench" / "working_day" / "run", f"--scale={SCALE}", "--rates=500", "--clients=4", "--threads=1",
                           "--memory-nodes=2", "--database-workers=2", "--log-limit=256MiB", "--no-alone", f"--report={tmp_path}",
                           "--remote-memory=256MiB", "--jobs", "update", "copy"], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.splitlines()[-1].startswith("The books balance")
    assert (tmp_path / "working-day.png").exists()


def test_the_demo_runs_to_its_end(tmp_path):
    with PortBlock() as ports:
        done = subprocess.run([ROOT / "tools" / "demo", f"--dir={tmp_path}/demo", f"--port={ports.first}", f"--scale={SCALE}", "--seconds=4"],
                              capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "kill -9 memory-1" in done.stdout and "kill -9 database-0" in done.stdout and "They balance" in done.stdout
    assert run_spillway("status", "--dir", tmp_path / "demo").stdout.startswith("Not serving")
