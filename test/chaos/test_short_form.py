"""A fixed handful of faults of each family, on real nodes. It judges answers, never speed. `make chaos` is the full form."""
import json
import os
import subprocess

import pytest

from .shell import ROOT

FAMILIES = {
    "primary": ["freeze_primary", "strand_primary_with_minority", "fail_over_while_memory_is_away", "crash_again_in_recovery"],
    "others": ["kill_all_memory", "one_way_partition", "slow_link", "stall_flushers", "kill_everything"],
    "disks": ["wipe_disk", "roll_back_disk", "damage_disk", "replace_storage"] + (os.geteuid() == 0) * ["fill_disks", "cut_power_of_all"],
}


@pytest.mark.parametrize("family", FAMILIES)
def test_every_promise_holds_under_faults(family, tmp_path):
    done = subprocess.run([ROOT / "test" / "chaos" / "run", "--output", tmp_path, "random", "--seconds=0", "--longest=3",
                           "--rate=500", "--faults", *FAMILIES[family]], capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stderr
    summary = json.loads(done.stdout)
    assert set(summary["faults"]) == set(FAMILIES[family])
    assert summary["outcomes"]["acknowledged"] > 0 and summary["payments"] > 0 and summary["remote_reads_total"] > 0
