import contextlib

import pytest

from harness.machines import Machines


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Machines(tmp_path, cleanup)
