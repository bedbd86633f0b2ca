import shutil

from harness import eventually
from harness.rig import Rig

KEEPERS, NEWCOMER, PRIMARY = (1, 2, 3), 4, 11


def test_it_is_listed_again_with_an_empty_directory():
    def is_listed():
        return any(node["pid"] == rig.processes[NEWCOMER].pid for node in rig.status()["nodes"])

    with Rig() as rig:
        rig.add_keepers(KEEPERS, "--log-limit", "64MiB")
        rig.add_database(PRIMARY)
        rig.wait_until_healthy(4)
        rig.add_storage(NEWCOMER)
        eventually(is_listed)
        eventually(lambda: "has left the cluster" in rig.run("drain-storage", f"storage-127.0.1.{NEWCOMER}", check=False).stdout)
        eventually(lambda: not is_listed(), timeout_s=20)
        rig.kill(NEWCOMER)
        shutil.rmtree(rig.data[NEWCOMER])
        rig.start(NEWCOMER)
        eventually(is_listed, timeout_s=20)
