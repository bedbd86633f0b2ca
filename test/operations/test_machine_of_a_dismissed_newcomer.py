import shutil

from harness import eventually
from harness.marks import known_bug
from harness.rig import Rig

KEEPERS, NEWCOMER, PRIMARY = (1, 2, 3), 4, 11


@known_bug("machine of a dismissed newcomer", strict=False)
def test_it_joins_as_a_page_store_with_an_empty_directory():
    name = f"storage-127.0.1.{NEWCOMER}"
    with Rig() as rig:
        rig.add_keepers(KEEPERS, "--log-limit", "64MiB")
        rig.add_database(PRIMARY)
        rig.wait_until_healthy(4)
        rig.add_storage(NEWCOMER)
        eventually(lambda: any(node["name"] == name and node["pid"] for node in rig.status()["nodes"]))
        eventually(lambda: "has left the cluster" in rig.run("drain-storage", name, check=False).stdout)
        rig.kill(NEWCOMER)
        shutil.rmtree(rig.data[NEWCOMER])
        rig.add_storage(NEWCOMER, "--keepers", ",".join(map(rig.address, KEEPERS)))
        eventually(lambda: rig.metrics(NEWCOMER)["spillway_store_shards"] == 192, timeout_s=25, tolerate=(OSError, KeyError))
