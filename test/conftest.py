import contextlib
import shutil

import pytest

from harness import Cluster
from harness.marks import expect_known_bugs


def pytest_configure(config):
    config.addinivalue_line("markers", "known_bug: see harness/marks.py")


def pytest_itemcollected(item):
    expect_known_bugs(item)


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
