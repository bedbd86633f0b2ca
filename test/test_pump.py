"""The benchmark of the nodes behind the primary keeps working."""
import json
import subprocess

from harness import ROOT


def test_the_pumps_redo_is_sound_and_reaches_every_kind_of_node():
    done = subprocess.run([ROOT / "bench/pump/run", "20000", "--seconds=1", "--warmup=0", "--pages=256", "--stores=4", "--memory-nodes=2",
                           "--log-limit=256MiB", "--pause=1", "--pause-seconds=0.1"], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    result, soundness = (json.loads(line) for line in done.stdout.splitlines() if line.startswith("{"))
    assert result["payments_per_s"] > 0
    assert result["dropped_mb"] == 0
    assert soundness["quarantined_pages"] == soundness["bad_records_on_standbys"] == 0
    assert soundness["done_by_memory_nodes"] > 256
