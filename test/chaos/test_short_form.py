"""A fixed handful of faults of each family, on real nodes. It judges answers, and that they come, never speed.

`make chaos` is the full form."""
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


def run_faults(output, faults, *flags):
    done = subprocess.run([ROOT / "test" / "chaos" / "run", "--output", output, "random", "--seconds=0", "--longest=3",
                           "--rate=500", "--faults", *faults, *flags], capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stderr
    summary = json.loads(done.stdout)
    assert set(summary["faults"]) == set(faults)
    assert summary["outcomes"]["acknowledged"] > 0 and summary["payments"] > 0 and summary["remote_reads_total"] > 0
    assert summary["standby_reads"] > 0
    return summary


@pytest.mark.parametrize("family", FAMILIES)
def test_every_promise_holds_under_faults(family, tmp_path):
    run_faults(tmp_path, FAMILIES[family])


def test_indexes_snapshots_bulk_loads_and_users_hold_too(tmp_path):
    workloads = ["accounts", "cargo", "savings", "users"]
    summary = run_faults(tmp_path, ["kill_primary", "kill_all_memory"], "--workloads", *workloads)
    assert all(summary[name] for name in workloads)


def test_schema_changes_spilled_locks_and_old_snapshots_hold_and_each_statement_ends(tmp_path):
    workloads = ["daybook", "stocktaking", "migrations"]
    summary = run_faults(tmp_path, ["kill_primary", "kill_all_memory"], "--patience=300", "--workloads", *workloads)
    assert all(summary[name] for name in workloads)


def test_a_backup_that_is_broken_off_is_resumed_and_restores(tmp_path):
    run_faults(tmp_path, ["resume_backup_to_servers"], "--page-stores=1")


def test_they_hold_whoever_fails_in_the_middle_of_a_refill(tmp_path):
    run_faults(tmp_path, ["strike_in_mid_refill", "swap_memory_node"])


def test_they_hold_with_tls_too_whoever_breaks_off_a_call(tmp_path):
    run_faults(tmp_path, ["break_off_calls", "freeze_primary", "stop", "lose_most_disks"], "--tls")


def test_payments_that_race_a_fold_outlast_its_primary_and_are_in_an_incremental_backup(tmp_path):
    summary = run_faults(tmp_path, ["strike_in_mid_fold", "extend_the_chain_of_backups"], "--workloads", "savings")
    assert summary["savings"]["acknowledged"] > 0


def test_foreign_keys_and_all_else_hold_when_a_standby_takes_over_with_its_own_pool(tmp_path):
    summary = run_faults(tmp_path, ["lose_the_primarys_zone", "take_over_with_a_pool_that_was_away"], "--zones", "--workloads", "invoices")
    assert summary["invoices"]["acknowledged"] > 0


def test_batches_and_their_feed_hold_while_pages_move(tmp_path):
    summary = run_faults(tmp_path, ["strike_while_pages_move", "kill_primary"], "--workloads", "payrolls", "memos")
    assert summary["payrolls"]["acknowledged"] > 0 and summary["memos"]


def test_no_payment_runs_twice_through_gateways_whoever_fails(tmp_path):
    faults = ["lose_replies_and_then_the_primary", "lose_replies_to_gateway", "freeze_primary", "kill_gateway"]
    assert run_faults(tmp_path, faults, "--gateways", "--workloads", "cashiers")["cashiers"]["acknowledged"] > 0


@pytest.mark.slow
def test_a_second_restore_leaves_no_seam_for_standby_reads_or_feeds(tmp_path):
    assert run_faults(tmp_path, ["restore_twice"], "--workloads", "feed")["feed"]["acknowledged"] > 0
