import itertools

import pytest

from harness import Cluster
from postgres import Publisher

from .pair import Pair

NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def postgres():
    with Publisher() as running:
        yield running


@pytest.fixture(scope="module")
def other_cluster():
    with Cluster(standbys=0, memory_nodes=0) as running:
        yield running


@pytest.fixture
def pair(postgres, cluster):
    with Pair(postgres.dsn, cluster, f"books{next(NUMBERS)}") as made:
        yield made


@pytest.fixture(params=["postgres", "other_cluster"])
def any_pair(request, cluster):
    with Pair(request.getfixturevalue(request.param).dsn, cluster, f"books{next(NUMBERS)}") as made:
        yield made
