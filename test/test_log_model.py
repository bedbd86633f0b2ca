"""Checks spec/log.pml with SPIN: exhaustively as it is, and with each of its rules broken in turn."""
import re
import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).resolve().parents[1] / "spec" / "log.pml"

SIZES = {
    "a restart or a lost disk": dict(EPOCHS=2, RESTARTS=1, LENGTH=3),
    "two of them": dict(EPOCHS=2, RESTARTS=2, LENGTH=2),
    "after a power cut to all": dict(EPOCHS=2, RESTARTS=1, LENGTH=3, FIRST_ADMITTED=0),
    "three writers": dict(EPOCHS=3, RESTARTS=0, LENGTH=3),
    "four writers": dict(EPOCHS=4, RESTARTS=0, LENGTH=2),
}

BROKEN_RULES = {
    "no fencing": ("a restart or a lost disk", "FOLLOWS(k)=true"),
    "the longest log wins": ("three writers", "TIP(log)=SIZE(log)"),
    "no marker": ("four writers", "PAST_MARKER(size)=true"),
    "a restarted keeper votes": ("a restart or a lost disk", "PROOF(heard,voting)=MAJORITY(heard)"),
    "one round of votes": ("a restart or a lost disk", "AFTER_NEWCOMER(k)=(heard|ONLY(k))"),
    "admission without a proof": ("a restart or a lost disk", "CLEARED(k)=true"),
    "admission without catching up": ("a restart or a lost disk", "CAUGHT_UP(k)=true"),
}


def explore(directory, size, *definitions):
    flags = [f"-D{name}={value}" for name, value in SIZES[size].items()] + [f"-D{text}" for text in definitions]
    # SPIN hands its own -D flags to a shell, which would trip over the brackets.
    subprocess.run(["clang-19", "-E", "-P", "-x", "c", *flags, MODEL, "-o", "model.pml"], cwd=directory, check=True)
    subprocess.run(["spin", "-a", "model.pml"], cwd=directory, check=True)
    subprocess.run(["clang-19", "-O2", "-w", "-DSAFETY", "pan.c", "-o", "pan"], cwd=directory, check=True)
    # -E: a writer that has been fenced is stuck, and that is no error.
    return subprocess.run(["./pan", "-E"], cwd=directory, capture_output=True, text=True).stdout


@pytest.mark.parametrize("size", SIZES)
def test_no_commit_is_ever_lost(tmp_path, size):
    report = explore(tmp_path, size)
    print(report)
    assert "errors: 0" in report
    assert not re.search("Search not completed|depth too small|out of memory", report)


@pytest.mark.parametrize("rule", BROKEN_RULES)
def test_each_rule_is_needed(tmp_path, rule):
    assert "assertion violated" in explore(tmp_path, *BROKEN_RULES[rule])
