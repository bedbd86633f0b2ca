"""Generated and hand-written sessions give the same rows, tags and SQLSTATEs as PostgreSQL."""
from pathlib import Path
from random import Random

import pytest

from .statements import Session
from .twins import Statement, difference

SCRIPTS = sorted((Path(__file__).parent / "scripts").glob("*.sql"))


@pytest.mark.parametrize("schema", range(12))
def test_generated_session(twins, seed, schema):
    Session(twins, Random(f"{seed} {schema}")).run(steps=500)


@pytest.mark.parametrize("path", SCRIPTS, ids=lambda path: path.stem)
def test_script(twins, path):
    """A script has a statement on each line. One that we must refuse ends with "-- 0A000"."""
    differences = []
    for line in path.read_text().splitlines():
        if not line or line.startswith("--"):
            continue
        statement = Statement(line, ordered="ORDER BY" in line)
        ours, theirs = twins.run(statement)
        if not (ours.sqlstate == "0A000" if line.endswith("-- 0A000") else ours == theirs):
            differences.append(difference(statement, ours, theirs))
    assert not differences, "\n".join(differences)
