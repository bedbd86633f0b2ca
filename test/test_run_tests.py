"""tools/run-tests decides whether CI passes, so it must neither hide a failure nor leave out a stage."""
import shutil
import subprocess

import pytest

from harness import ROOT

STAGES = {"quick-lint", "tidy", "programs", "unit-test", "cluster-test", "differential-test", "timing-test",
          "address-programs", "address-test", "thread-programs", "thread-test"}


def run_with_stages_that_do_nothing(directory, cores, failing):
    (directory / "tools").mkdir()
    runner = shutil.copy(ROOT / "tools" / "run-tests", directory / "tools")
    (directory / "Makefile").write_text(f"{' '.join(STAGES)}:\n\t@echo $@ >> ran; echo output of $@; test $@ != {failing}\n")
    done = subprocess.run([runner, "test", f"--cores={cores}"], capture_output=True, text=True)
    return done, (directory / "ran").read_text().split()


@pytest.mark.parametrize("cores", [2, 32])
def test_every_stage_runs_once_with_lint_first_and_timing_last(tmp_path, cores):
    done, ran = run_with_stages_that_do_nothing(tmp_path, cores, failing="none")
    assert done.returncode == 0, done.stdout + done.stderr
    assert sorted(ran) == sorted(STAGES)
    assert (ran[0], ran[-1]) == ("quick-lint", "timing-test")


@pytest.mark.parametrize("failing, left_out", [("quick-lint", set()), ("cluster-test", {"differential-test"}), ("timing-test", set()),
                                               ("thread-programs", {"thread-test"}), ("programs", STAGES - {"quick-lint", "programs"})])
def test_a_failure_is_repeated_at_the_end_and_stops_only_what_needs_it(tmp_path, failing, left_out):
    done, ran = run_with_stages_that_do_nothing(tmp_path, 32, failing)
    assert done.returncode == 1
    assert set(ran) == STAGES - left_out
    assert f"output of {failing}" in done.stdout.partition("==== Stages")[2]
