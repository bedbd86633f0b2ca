"""The workloads that differ from the yardstick check their own answers. These are the ones that reach most."""
import subprocess

from harness import ROOT, PortBlock

WORKLOADS = ["one-statement", "serializable", "either-side", "queue", "bulk-update", "rewrite"]


def test_workloads_give_right_answers_with_the_data_in_memory_nodes(tmp_path):
    with PortBlock() as ports:
        done = subprocess.run([ROOT / "bench" / "workloads" / "run", "--workloads", *WORKLOADS, "--scale=65536", "--clients=16",
                               "--threads=2", "--warmup=0", "--seconds=1", f"--dir={tmp_path}", f"--port={ports.first}",
                               "--up-flag=--local-cache=4MiB", "--up-flag=--remote-memory=512MiB", "--up-flag=--memory-nodes=2",
                               "--up-flag=--standbys=0", "--up-flag=--database-workers=2"], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.count('"wrong":[]') == 2
