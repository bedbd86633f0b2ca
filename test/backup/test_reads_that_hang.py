"""A backup server whose reads hang is given up as soon as one that is dead (K4). A named pipe stands in for the bad sector."""
import os
import subprocess

import pytest

from harness import SPILLWAY
from harness.machines import SERVERS, create_cluster


@pytest.mark.slow
def test_a_check_names_the_server(machines):
    create_cluster(machines)
    backup = f"{machines.servers}/monday"
    machines.operate("backup", "--to", backup)
    piece = next(machines.disk(SERVERS[0]).glob("monday/pages-*"))
    piece.unlink()
    os.mkfifo(piece)
    machines.kill(SERVERS[0])
    flags = ["--config", machines.config, "--listen", machines.address(SERVERS[0]), "--dir", machines.disk(SERVERS[0])]
    # io_uring would open the pipe without waiting.
    with subprocess.Popen([SPILLWAY.parent / "without_io_uring", SPILLWAY, "backup-server", *flags]) as server:
        try:
            checked = subprocess.run([SPILLWAY, "check-backup", "--config", machines.config, "--from", backup],
                                     capture_output=True, text=True, timeout=200)
        finally:
            server.kill()
    assert checked.returncode == 1 and "its disk has not answered" in checked.stderr and machines.address(SERVERS[0]) in checked.stderr
