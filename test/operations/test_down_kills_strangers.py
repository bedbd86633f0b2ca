"""`spillway down` signals whichever processes have the numbers in DIR/run/*.pid, if the cluster runs in another PID namespace.

That is the case of a cluster in a container whose directory is a volume, and `down` on the host or in a second container.
The lock on the pid file is held, so the number in it is believed, although it means another process here. That one gets
SIGINT, and SIGKILL 20 s later. Both sides of this case have a namespace of their own, so no real stranger is harmed.
"""
import subprocess

import pytest

from harness import SPILLWAY, PortBlock, eventually
from harness.marks import known_bug, needs_root

pytestmark = needs_root
CONTAINER = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c"]


@pytest.fixture
def ports():
    with PortBlock() as block:
        yield block


@known_bug("backup 17")
def test_down_leaves_other_processes_alone(tmp_path, ports):
    flags = f"--port {ports.first} --memory-nodes 0 --standbys 0 --database-workers 2"
    with subprocess.Popen([*CONTAINER, f"{SPILLWAY} up --dir {tmp_path}/ledger {flags} && touch {tmp_path}/up && sleep 120"]) as first:
        try:
            eventually((tmp_path / "up").exists)
            survivors = subprocess.run([*CONTAINER, f"""
                for i in $(seq 200); do sleep 120 & done
                timeout 30 {SPILLWAY} down --dir {tmp_path}/ledger >&2
                jobs -rp | wc -l"""], stdout=subprocess.PIPE, text=True).stdout
        finally:
            first.kill()
    assert int(survivors) == 200
