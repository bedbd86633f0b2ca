"""`spillway verify` ends with 1 if the primary dies or freezes meanwhile."""
import signal
import subprocess

import pytest

from harness import SPILLWAY, Cluster, eventually
from harness.marks import needs_root
from harness.rig import private_network

# Only the kind tells it from the requests that a standby sends all the time.
REQUEST, FRAME_HEADER_BYTES = b'"kind":"verify",', 16
REQUEST_OFFSET = FRAME_HEADER_BYTES + len(
    b'{"archive":"","condition":{"has_stranded_callers":false,"idle_s":0.0,"is_warm":false,"mean_loss":0.0,"missing_pool_pages":0,'
    b'"pool_pages":0,"processor":{"least":1.0,"mean":1.0},"reaches_pages":true,"resends_early":true,"typical_loss":0.0},"consent":0,')


def nft(commands):
    return subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True, stdout=subprocess.PIPE).stdout


def hold_back_the_request():
    """Within a private_network. TCP repeats it, so it arrives once the table is deleted."""
    nft("table ip held {\nchain input { type filter hook input priority 0;\n"
        f"meta l4proto tcp @ih,{8 * REQUEST_OFFSET},{8 * len(REQUEST)} 0x{REQUEST.hex()} counter drop\n}}\n}}\n")


@needs_root
@pytest.mark.parametrize("fault", [pytest.param(signal.SIGKILL, id="control"), pytest.param(signal.SIGSTOP, id="frozen")])
def test_verify_ends_after_a_failover(fault):
    with private_network(), Cluster(memory_nodes=0) as cluster:
        primary = cluster.primary()
        hold_back_the_request()  # Or the verdict could come before the fault.
        with subprocess.Popen([SPILLWAY, "verify", "--dir", cluster.directory], stderr=subprocess.PIPE, text=True) as verify:
            try:
                eventually(lambda: "packets 0 " not in nft("list table ip held"))  # It has asked, and waits.
                cluster.signal(primary["name"], fault)
                eventually(lambda: cluster.primary()["name"] != primary["name"])
                nft("delete table ip held")
                assert verify.wait(timeout=75) == 1
            finally:
                verify.kill()
