"""A user who may write does not take the primary beyond its cache plus 512 MiB either (docs/reference/memory.md)."""
import contextlib

from psycopg.conninfo import make_conninfo

from clients.raw import Raw, frame, query
from harness import peak_resident_bytes, resident_bytes

from .tools import verifier_of

MiB = 1 << 20
PROMISED_BYTES = (16 + 512) * MiB


def test_a_writer_that_fragments_the_heap_pays_for_the_holes(start_cluster):
    """Each connection stays under 1 MiB, as those of a ledger do. It prepares statements with long names, closes all
    but a few, and goes on with names that the allocator keeps in other pages."""
    cluster = start_cluster()
    cluster.sql(f"CREATE USER till PASSWORD '{verifier_of('a')}' IN ROLE pg_read_all_data, pg_write_all_data")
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
        cluster.sql("SELECT length(repeat('x', 1000000))")


def test_the_statistics_of_statements_keep_no_holes(start_cluster):
    """Their texts are charged to nobody. A reader lays each between blocks of the same size, which it then frees."""
    cluster = start_cluster()
    cluster.sql(f"CREATE USER analyst PASSWORD '{verifier_of('a')}' IN ROLE pg_read_all_data")
    primary, dsn = cluster.primary()["pid"], make_conninfo(**cluster.login() | {"user": "analyst", "password": "a"})
    before = resident_bytes(primary)
    with Raw(dsn) as client:
        for length in (int(300 * 1.25 ** step) for step in range(9)):
            per_page = 60_000 // length
            for page in range(min(400, 9000 // per_page)):
                names = (f"{page} {n}".ljust(length, "x").encode() + b"\0" for n in range(per_page))
                assert client.send(b"".join(frame(b"P", name + b"SELECT 1\0\0\0") for name in names) + frame(b"S")).outcome() == []
                assert client.send(query(f"SELECT 1 AS c{page}".ljust(length, "x"))).outcome() == []
            assert client.send(query("DEALLOCATE ALL")).outcome() == []
    assert resident_bytes(primary) - before < 40 * MiB
