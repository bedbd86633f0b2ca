"""A user who may write does not take the primary beyond its cache plus 512 MiB either (docs/memory.md)."""
import contextlib

from psycopg.conninfo import make_conninfo

from clients.raw import Raw, frame
from harness import peak_resident_bytes
from harness.marks import known_bug

from .tools import verifier_of

MiB = 1 << 20
PROMISED_BYTES = (16 + 512) * MiB


@known_bug("holes of writers", strict=False)
def test_a_writer_that_fragments_the_heap_pays_for_the_holes(start_cluster):
    """Each connection stays under 1 MiB, so its blocks are not watched. It prepares statements with long names, closes all
    but a few, and goes on with names that the allocator keeps in other pages."""
    cluster = start_cluster()
    cluster.sql(f"CREATE USER till PASSWORD '{verifier_of('a')}' IN ROLE pg_write_all_data")
    primary, dsn = cluster.primary()["pid"], make_conninfo(**cluster.login() | {"user": "till", "password": "a"})
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(Raw(dsn)) for _ in range(250)]
        for length in (int(600 * 1.25 ** step) for step in range(14)):
            names = [f"{n}".ljust(length, "x").encode() + b"\0" for n in range(500_000 // (length + 200))]
            opening = b"".join(frame(b"P", name + b"SELECT 1\0\0\0") for name in names)
            closing = b"".join(frame(b"C", b"S" + name) for n, name in enumerate(names) if n % max(2, 50_000 // length))
            for messages in opening, closing:
                for client in clients:
                    client.send(messages + frame(b"S")).outcome()
            assert peak_resident_bytes(primary) <= PROMISED_BYTES
