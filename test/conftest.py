import contextlib
import os
import shutil

import pytest

from harness import Cluster
from harness.marks import expect_known_bugs
from harness.pauses import Pauses
from harness.schedule import LongestFirst, mark_as_listed


def pytest_addoption(parser):
    parser.addoption("--pause-nodes", type=float, metavar="SECONDS", help="pause the tests' nodes at random, each time for up to so long")
    parser.addoption("--pause-seed", default="1", help="for those pauses")


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        os.setsid()  # Or its clients would share one session's part of the processor with all compilers: see start_node.
    config.addinivalue_line("markers", "known_bug: see harness/marks.py")
    config.addinivalue_line("markers", "timing: may fail on a busy machine, so `make test` runs it apart from the load")
    config.addinivalue_line("markers", "slow: takes more than a few seconds, so `make check` leaves it out")


def pytest_itemcollected(item):
    expect_known_bugs(item)
    mark_as_listed(item)


def pytest_xdist_make_scheduler(config, log):
    return LongestFirst(config, log) if config.getvalue("dist") == "load" else None


@pytest.fixture(scope="session")
def pauses(pytestconfig):
    longest_s = pytestconfig.getoption("--pause-nodes")
    return longest_s and Pauses(longest_s)


@pytest.fixture(autouse=True)
def paused_at_random(request, pauses):
    with pauses.going_on(request.config.getoption("--pause-seed") + request.node.nodeid) if pauses else contextlib.nullcontext():
        yield


@pytest.fixture
def tmp_path(tmp_path):
    """pytest would keep these for three runs, and the disks and backups of one run come to 17 GB."""
    yield tmp_path
    shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def start_cluster():
    """For a test that needs a cluster of its own: start_cluster(memory_nodes=0, standbys=2)."""
    with contextlib.ExitStack() as clusters:
        yield lambda **flags: clusters.enter_context(Cluster(**flags))


@pytest.fixture(scope="module")
def cluster():
    """Shared by the tests of one file, which must leave its nodes alone."""
    with Cluster() as shared:
        yield shared
