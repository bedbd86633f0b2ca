"""A storage node that is started on a disk without a free byte."""
import contextlib
import os
import subprocess

import pytest

from chaos.disks import Volume
from harness import SPILLWAY, PortBlock, eventually

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a file system to fill")


@pytest.fixture
def waiting_node(tmp_path):
    """Its process, its disk and its log, once it has said that it waits."""
    log = tmp_path / "log"
    with PortBlock() as ports, contextlib.closing(Volume(tmp_path / "disk", "256M")) as disk, open(log, "w") as output:
        disk.fill()
        node = subprocess.Popen([SPILLWAY, "storage", "--cluster", "00000000000000aa", "--listen", f"127.0.0.1:{ports.first}",
                                 "--dir", disk.data, "--log-limit", "64MiB"], stderr=output)
        try:
            eventually(lambda: "cannot start until there is room" in log.read_text())
            yield node, disk, log
        finally:
            node.kill()
            node.wait()


def test_it_starts_by_itself_once_there_is_room(waiting_node):
    _, disk, log = waiting_node
    disk.make_room()
    eventually(lambda: "is listening" in log.read_text())


def test_it_can_be_stopped_while_it_waits(waiting_node):
    node, _, _ = waiting_node
    node.terminate()
    assert node.wait(timeout=60) == 0
