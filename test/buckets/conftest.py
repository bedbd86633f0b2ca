import pytest

from harness import PortBlock

from .minio import MINIO, Minio, Proxy


@pytest.fixture
def ports():
    with PortBlock() as block:
        yield block


@pytest.fixture
def minio(tmp_path, ports, request):
    if not MINIO.exists():
        pytest.skip("needs minio-server, which tools/install-minio takes from conda-forge")
    with Minio(tmp_path / "minio", ports.first, has_versions=getattr(request, "param", True)) as server:
        yield server


@pytest.fixture
def act_as(minio, monkeypatch):
    """Gives the commands that follow, and the nodes that they start, these credentials."""

    def act_as(credentials, endpoint=None):
        monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
        for name, value in credentials.items():
            monkeypatch.setenv(name, value)
        if endpoint:
            monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)

    act_as(minio.root, f"http://127.0.0.1:{minio.port}")
    return act_as


@pytest.fixture
def proxy(minio, ports, act_as):
    with Proxy(ports.first + 1, minio) as server:
        act_as(minio.root, server.url)
        yield server
