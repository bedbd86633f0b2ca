"""tools/run-tests decides whether CI passes, so it must neither hide a failure nor leave out a stage or a test."""
import os
import re
import shutil
import subprocess

import pytest

from harness import ROOT, SPILLWAY

TARGETS = {"quick-lint", "tidy", "programs", "cluster-test", "differential-test", "gateway-test",
           "timing-test", "address-programs", "thread-programs"}
BUILDS = ("build", "build-address", "build-thread")
LABELS = {"unit": "", "seeds": "cluster_seeds", "more-seeds": "cluster_seeds;slow"}
TESTS = {f"{build}/{name}" for build in BUILDS for name in LABELS}
EVERYTHING = TARGETS | TESTS - {"build-address/more-seeds", "build-thread/seeds", "build-thread/more-seeds"}


def run_with_steps_that_do_nothing(directory, cores, failing="none", plan="test", hanging="none"):
    (directory / "tools").mkdir()
    runner = shutil.copy(ROOT / "tools" / "run-tests", directory / "tools")
    step = directory / "step"
    step.write_text(f"#!/bin/sh\necho $1 >> {directory}/ran; echo output of $1\n"
                    f"test $1 != {hanging} || exec sleep 600\ntest $1 != {failing}\n")
    step.chmod(0o755)
    (directory / "Makefile").write_text(f"{' '.join(TARGETS)}:\n\t@{step} $@\n")
    for build in BUILDS:
        (directory / build).mkdir()
        (directory / build / "CTestTestfile.cmake").write_text("".join(
            f'add_test({build}/{name} {step} {build}/{name})\nset_tests_properties({build}/{name} PROPERTIES LABELS "{labels}")\n'
            for name, labels in LABELS.items()))
    done = subprocess.run([runner, plan, f"--cores={cores}"], capture_output=True, text=True,
                          env=os.environ | {"TEST_SECONDS": "600" if hanging == "none" else "1"})
    return done, (directory / "ran").read_text().split()


@pytest.mark.parametrize("cores", [1, 2, 9, 32])
def test_every_step_runs_once_and_after_what_it_needs(tmp_path, cores):
    done, ran = run_with_steps_that_do_nothing(tmp_path, cores)
    assert done.returncode == 0, done.stdout + done.stderr
    assert sorted(ran) == sorted(EVERYTHING)
    assert (ran[0], ran[1], ran[-1]) == ("quick-lint", "programs", "timing-test")
    assert ran.index("build-address/unit") > ran.index("address-programs")
    assert ran.index("build-thread/unit") > max(ran.index("thread-programs"), ran.index("build/unit"))


def test_the_full_run_of_the_sanitizers_leaves_out_no_test(tmp_path):
    done, ran = run_with_steps_that_do_nothing(tmp_path, 32, plan="sanitize")
    assert done.returncode == 0, done.stdout + done.stderr
    assert set(ran) == {"address-programs", "thread-programs"} | {test for test in TESTS if test.startswith("build-")}


@pytest.mark.parametrize("failing, left_out", [
    ("quick-lint", set()), ("tidy", set()), ("cluster-test", set()), ("timing-test", set()),
    ("build/unit", set()),
    ("build/more-seeds", set()), ("thread-programs", {"build-thread/unit"}), ("programs", EVERYTHING - {"quick-lint", "programs"})])
def test_a_failure_is_repeated_at_the_end_and_stops_only_what_needs_it(tmp_path, failing, left_out):
    done, ran = run_with_steps_that_do_nothing(tmp_path, 32, failing)
    assert done.returncode == 1
    assert set(ran) == EVERYTHING - left_out
    assert f"output of {failing}" in done.stdout
    assert failing in done.stdout.partition("FAILED. Its output is above")[2]


def test_a_test_that_hangs_is_ended_and_named(tmp_path):
    done, _ = run_with_steps_that_do_nothing(tmp_path, 2, plan="unit-test", hanging="build/unit")
    assert done.returncode == 1
    assert "build/unit was ended after 1 seconds" in done.stdout


def unit_tests_that_run(program, pattern, **environment):
    done = subprocess.run([SPILLWAY.parent / program, f"--gtest_filter={pattern}"], capture_output=True, text=True, check=True,
                          env=os.environ | environment)
    return set(re.findall(r"^\[ RUN +\] (\S+)", done.stdout, re.MULTILINE))


def test_only_a_test_that_was_seen_to_have_one_thread_is_kept_from_thread_sanitizer(tmp_path):
    alone, threaded = "Status.NamesWhatWentWrong", "Latch.ReadersNeverSeeHalfAWrite"
    unseen = "Sizes.AreReadOnlyWhenWellFormed"
    assert unit_tests_that_run("base_test", f"{alone}:{threaded}", SPILLWAY_WRITE_THREAD_USE=str(tmp_path)) == {alone, threaded}
    assert unit_tests_that_run("base_test", f"{alone}:{threaded}:{unseen}", SPILLWAY_READ_THREAD_USE=str(tmp_path)) == {threaded, unseen}


def test_fewer_seeds_are_the_first_quarter_of_each_test():
    pattern = "Seeds/RandomCrashes.*/1:Seeds/RandomCrashes.*/2"  # Of eight.
    ran = unit_tests_that_run("txn_test", pattern, SPILLWAY_FEWER_SEEDS="1")
    assert {name.rpartition("/")[2] for name in ran} == {"1"}
