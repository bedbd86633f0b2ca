"""N8 for transactions' ids: a status is final, and a snapshot of ids agrees with the rows."""
import contextlib
import random

import psycopg
import pytest

from harness import Background, eventually

OUTBOX = "CREATE TABLE outbox (writer xid8 PRIMARY KEY DEFAULT pg_current_xact_id())"
POST = "INSERT INTO outbox DEFAULT VALUES RETURNING writer::text::bigint"


def write(cluster, stopping, ids):
    """Notes each id before its transaction ends."""
    while not stopping.is_set():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect() as session:
            while not stopping.is_set():
                session.execute("BEGIN ISOLATION LEVEL " + random.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]))
                session.execute("SELECT FROM outbox WHERE writer = '1'")
                ids.append(session.execute(POST).fetchone()[0])
                session.execute(random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))


def test_a_snapshot_and_a_status_agree_with_the_rows(start_cluster):
    cluster, ids, exported = start_cluster(standbys=0), [], []
    cluster.sql(OUTBOX)
    writers = Background(lambda: write(cluster, writers.stopping, ids), count=6)
    with cluster.connect() as reader, cluster.connect() as other:
        def export():
            exported.extend(writer for writer, in reader.execute(
                "SELECT writer::text::bigint FROM outbox WHERE writer > %s::text::xid8 "
                "AND writer < pg_snapshot_xmin(pg_current_snapshot()) ORDER BY writer", [max(exported, default=0)]))

        with writers:
            while len(ids) < 1500:
                export()
                for writer, is_visible, has_row in reader.execute(
                        "SELECT id, txid_visible_in_snapshot(id, txid_current_snapshot()), "
                        "EXISTS (SELECT FROM outbox WHERE writer = id::text::xid8) FROM unnest(%s::bigint[]) id", [ids[-8:]]).fetchall():
                    status, = reader.execute("SELECT txid_status(%s)", [writer]).fetchone()
                    assert has_row == (is_visible and status == "committed")
                    if status != "in progress":
                        found = other.execute("SELECT FROM outbox WHERE writer = %s::text::xid8", [writer]).rowcount
                        assert found == (status == "committed")
        export()
    assert [(writer,) for writer in exported] == cluster.sql("SELECT writer::text::bigint FROM outbox ORDER BY 1")


@pytest.mark.slow
def test_the_next_primary_knows_every_fate_and_repeats_no_id(start_cluster):
    cluster, ids = start_cluster(), []
    cluster.sql(OUTBOX)
    writers = Background(lambda: write(cluster, writers.stopping, ids), count=6)
    with writers:
        for _ in range(2):
            wanted = len(ids) + 200
            eventually(lambda wanted=wanted: len(ids) > wanted)
            cluster.kill(cluster.primary()["name"])
            cluster.sql("SELECT 1")
            cluster.up()
    assert len(set(ids)) == len(ids)
    rows = {writer for writer, in cluster.sql("SELECT writer::text::bigint FROM outbox")}
    fates = dict(cluster.sql("SELECT id, txid_status(id) FROM unnest(%s::bigint[]) id", [ids]))
    assert fates == {writer: "committed" if writer in rows else "aborted" for writer in ids}
