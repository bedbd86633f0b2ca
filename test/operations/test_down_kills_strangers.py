"""The numbers in DIR/run/*.pid mean other processes, or none, outside the cluster's PID namespace.

That is the case of a cluster in a container whose directory is a volume, and `down` on the host or in a second container.
Both sides of this test have a namespace of their own, so no real stranger can be harmed.
"""
import subprocess

import pytest

from harness import SPILLWAY, PortBlock, eventually
from harness.marks import needs_root

pytestmark = needs_root
CONTAINER = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c"]


@pytest.fixture
def ports():
    with PortBlock() as block:
        yield block


def test_down_leaves_other_processes_alone(tmp_path, ports):
    flags = f"--port {ports.first} --memory-nodes 0 --standbys 0 --database-workers 2"
    with subprocess.Popen([*CONTAINER, f"{SPILLWAY} up --dir {tmp_path}/ledger {flags} && touch {tmp_path}/up && sleep 120"]) as first:
        try:
            eventually((tmp_path / "up").exists)
            survivors = subprocess.run([*CONTAINER, f"""
                for i in $(seq 200); do sleep 120 & done
                timeout 30 {SPILLWAY} down --dir {tmp_path}/ledger 2> {tmp_path}/complaint
                jobs -rp | wc -l"""], stdout=subprocess.PIPE, text=True).stdout
        finally:
            first.kill()
    assert int(survivors) == 200
    assert "runs in another container" in (tmp_path / "complaint").read_text()
