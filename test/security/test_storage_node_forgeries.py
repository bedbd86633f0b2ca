"""A storage node that has been taken over cannot log in (docs/security.md)."""
import psycopg

from harness.marks import known_bug
from storage.tools import wait_for_checkpoint

from .tools import failure_of

# The two differ by a multiple of the polynomial of CRC-32C, so one takes the other's place under any checksum.
CREATED = "b" * 33
FORGED = "".join("bc"[0x11EDC6F41 >> bit & 1] for bit in range(32, -1, -1))


@known_bug("security 10")
def test_it_cannot_make_a_user_that_nobody_has_created(start_cluster):
    """Orders lie in the same tree. Each storage node is given the forgery, since the primary may ask any of them."""
    cluster = start_cluster()
    cluster.sql(f"CREATE USER {CREATED} PASSWORD 'a' IN ROLE pg_write_all_data")
    stores = [f"storage-{i}" for i in range(3)]
    wait_for_checkpoint(cluster, stores)
    cluster.run("down")
    for path in cluster.directory.glob("**/storage-*/**/*"):
        if path.is_file() and CREATED.encode() in (content := path.read_bytes()):
            path.write_bytes(content.replace(CREATED.encode(), FORGED.encode()))
    cluster.up()
    login = cluster.login() | {"user": FORGED, "password": "a"}
    assert failure_of(lambda: psycopg.connect(**login).close())
