"""Checks the models in spec/ with SPIN: exhaustively as they are, and with each of their rules broken in turn."""
import re
import subprocess
from pathlib import Path

import pytest

SPEC = Path(__file__).resolve().parents[1] / "spec"

LOG_SIZES = {
    "a restart or a lost disk": dict(EPOCHS=2, RESTARTS=1, LENGTH=3),
    "two of them": dict(EPOCHS=2, RESTARTS=2, LENGTH=2),
    "after a power cut to all": dict(EPOCHS=2, RESTARTS=1, LENGTH=3, FIRST_ADMITTED=0),
    "three writers": dict(EPOCHS=3, RESTARTS=0, LENGTH=3),
    "four writers": dict(EPOCHS=4, RESTARTS=0, LENGTH=2),
    "reused markers and a lost disk": dict(EPOCHS=2, RESTARTS=1, LENGTH=3, REUSE=1),
    "reused markers and three writers": dict(EPOCHS=3, RESTARTS=0, LENGTH=3, REUSE=1),
    "reused markers and four writers": dict(EPOCHS=4, RESTARTS=0, LENGTH=2, REUSE=1),
    "skips and a lost disk": dict(EPOCHS=2, RESTARTS=1, LENGTH=3, SKIP=1),
}

REPLACEMENT_SIZES = {
    "a replacement and a lost disk": dict(EPOCHS=1, RESTARTS=1, LENGTH=3, VERSIONS=6),
    "a replacement and a rival": dict(EPOCHS=2, RESTARTS=0, LENGTH=2, VERSIONS=4),
    "a learner, a rival and a lost disk": dict(EPOCHS=2, RESTARTS=1, LENGTH=2, VERSIONS=2),
}

FORMER_KEEPERS_SIZES = {
    "two replacements, an old copy and empty disks": dict(LENGTH=6, OLD_COPIES=1, EMPTY_DISKS=2),
    "three old copies beside a sound record": dict(LENGTH=5, OLD_COPIES=3, EMPTY_DISKS=1, IS_REMEMBERED="true"),
}

MODELS = {"log.pml": LOG_SIZES, "replacement.pml": REPLACEMENT_SIZES, "former_keepers.pml": FORMER_KEEPERS_SIZES}
SIZES = LOG_SIZES | REPLACEMENT_SIZES | FORMER_KEEPERS_SIZES

BROKEN_RULES = {
    "no fencing": ("a restart or a lost disk", "FOLLOWS(k)=true"),
    "the longest log wins": ("three writers", "TIP(log)=SIZE(log)"),
    "no marker": ("four writers", "PAST_MARKER(size)=true"),
    "a reused marker is cut": ("reused markers and four writers", "KEEPS_MARKER(k)=false"),
    "a reused marker is durable on an earlier writer's word": (
        "reused markers and three writers",
        "IS_DURABLE(size)=(MAJORITY(REACHED(size))||size==1&&ENTRY(mine,1)==epoch&&committed>0)"),
    "a restarted keeper votes": ("a restart or a lost disk", "PROOF(heard,voting)=MAJORITY(heard)"),
    "one round of votes": ("a restart or a lost disk", "AFTER_NEWCOMER(k)=(heard|ONLY(k))"),
    "admission without a proof": ("a restart or a lost disk", "CLEARED(k)=true"),
    "admission without catching up": ("a restart or a lost disk", "CAUGHT_UP(k)=true"),
    "a late skip shortens a log": ("skips and a lost disk", "MAY_SKIP(k,size)=true"),
    "a skip beyond the durable log": ("skips and a lost disk", "IS_CHECKPOINT(size)=((size)<=SIZE(mine))"),
    "an empty newcomer votes": ("a replacement and a lost disk", "MAY_VOTE=true"),
    "no joint stage": ("a replacement and a rival", "QUORUM(stage,set)=((stage)<JOINT->OF_OLD(set):OF_NEW(set))"),
    "a step before the last is committed": ("a replacement and a rival", "IS_COMMITTED=true"),
    "a candidate ignores newer memberships": ("a replacement and a rival", "NEWEST(k)=view"),
    "an empty directory answers for a member": ("two replacements, an old copy and empty disks", "OWN_IDS=true"),
    "a record permits an election": ("two replacements, an old copy and empty disks", "PERMITTED=(record<=view)"),
    "no record forbids an election": ("three old copies beside a sound record", "FORBIDDEN=false"),
    "a joint step before its record": ("three old copies beside a sound record", "IS_RECORDED_FIRST=false"),
    "a recorded newcomer is not waited for": ("three old copies beside a sound record", "AWAITS_NEWCOMER=false"),
    "any newer record calls the keepers former ones": ("three old copies beside a sound record", "HAS_MOVED=(record>view)"),
    "a silent or wiped etcd confirms": ("three old copies beside a sound record", "CONFIRMED=(record==0||NAMES_THEM(record))"),
    "a stale witness confirms": ("three old copies beside a sound record", "CONFIRMED=(NAMES_THEM((record>0->record:witness)))"),
    "only a record of the same step confirms": (
        "three old copies beside a sound record", "NAMES_THEM(entry)=(stage_at[entry]==stage_at[view])"),
    "late evidence stops nobody": ("three old copies beside a sound record", "STOPS(entry,point)=false"),
    "late evidence has no position": ("three old copies beside a sound record", "LACKS_POINT(point)=false"),
    "a retirement counts before it is committed": (
        "three old copies beside a sound record", "SURELY_RETIRED(stage)=((stage)>=2->ONLY(2):0)"),
}


def explore(directory, size, *definitions):
    model = SPEC / next(name for name, sizes in MODELS.items() if size in sizes)
    flags = [f"-D{name}={value}" for name, value in SIZES[size].items()] + [f"-D{text}" for text in definitions]
    # SPIN hands its own -D flags to a shell, which would trip over the brackets.
    subprocess.run(["clang-19", "-E", "-P", "-x", "c", *flags, model, "-o", "model.pml"], cwd=directory, check=True)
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
