import pytest

from harness import Cluster


@pytest.fixture(scope="module")
def cluster():
    """With one link each, so that the clients of a gateway share it. A test leaves all nodes running."""
    with Cluster(gateways=2, gateway_workers=1, database_workers=1) as shared:
        yield shared
