"""What the fixtures hold from 0.4.0 on: redo of every kind that no store has folded, in the log, the runs, the backups and the archive.

A round is one transaction. It splits and merges leaves, patches rows in place and to another size, erases a key and uses it again,
and changes the leaves of an index that the cache does not hold."""
import contextlib
import threading
from collections.abc import Iterator

import psycopg

from harness import Cluster

ROWS = 3000
BATCH = 40


def create_churn(cluster: Cluster) -> None:
    cluster.sql("CREATE TABLE churn (id int PRIMARY KEY, tag bigint, memo text, tail bigint); CREATE INDEX by_tag ON churn (tag)")
    cluster.sql(f"INSERT INTO churn SELECT id, 1000 * id, 'memo', 0 FROM generate_series(0, {ROWS - 1}) id")
    cluster.sql("CREATE TABLE churn_rounds AS SELECT 0 AS done")


def rounds_done(cluster: Cluster) -> int:
    return int(cluster.sql("SELECT done FROM churn_rounds")[0][0])


def rows_of_round(number: int) -> tuple[int, int, int, range]:
    """Those that it patches, lengthens, replaces and inserts."""
    patched, lengthened, replaced = ((997 * number + offset) % ROWS for offset in (0, 1000, 2000))
    return patched, lengthened, replaced, range(ROWS + BATCH * number, ROWS + BATCH * (number + 1))


def run_round(connection: psycopg.Connection) -> None:
    with connection.transaction():
        [(number,)] = connection.execute("UPDATE churn_rounds SET done = done + 1 RETURNING done").fetchall()
        patched, lengthened, replaced, inserted = rows_of_round(number)
        connection.execute(f"""
            UPDATE churn SET tag = tag + 1, tail = tail + 1 WHERE id = {patched};
            UPDATE churn SET memo = memo || '+' WHERE id = {lengthened};
            DELETE FROM churn WHERE id = {replaced};
            INSERT INTO churn VALUES ({replaced}, {1000 * replaced + 500}, 'anew', {number});
            DELETE FROM churn WHERE id >= {ROWS};
            INSERT INTO churn SELECT id, -id, repeat('m', 1000), 0 FROM generate_series({inserted[0]}, {inserted[-1]}) id""")


def churn(cluster: Cluster) -> None:
    """Until the primary has written to a leaf without fetching it."""
    def blind_writes() -> float:
        return float(cluster.metrics(cluster.primary()["name"])["spillway_blind_writes_total"])

    before = blind_writes()
    with cluster.connect() as connection:
        while blind_writes() < before + 3:
            run_round(connection)
            connection.execute("SELECT sum(length(filler)) FROM books.ballast WHERE id IN (SELECT generate_series(1, 12000))")
            run_round(connection)


@contextlib.contextmanager
def churning(cluster: Cluster) -> Iterator[None]:
    stop = threading.Event()

    def run() -> None:
        with cluster.connect() as connection:
            while not stop.wait(0.02):
                run_round(connection)

    writer = threading.Thread(target=run)
    writer.start()
    try:
        yield
    finally:
        stop.set()
        writer.join()


def check_churn(cluster: Cluster, least_rounds: int) -> None:
    """A backup ends after whichever round came last before its end."""
    rounds = rounds_done(cluster)
    assert rounds >= least_rounds
    rows = {id: (1000 * id, "memo", 0) for id in range(ROWS)}
    for number in range(1, rounds + 1):
        patched, lengthened, replaced, _ = rows_of_round(number)
        tag, memo, tail = rows[patched]
        rows[patched] = (tag + 1, memo, tail + 1)
        tag, memo, tail = rows[lengthened]
        rows[lengthened] = (tag, memo + "+", tail)
        rows[replaced] = (1000 * replaced + 500, "anew", number)
    rows |= {id: (-id, "m" * 1000, 0) for id in rows_of_round(rounds)[3]}
    assert cluster.sql("SELECT * FROM churn ORDER BY id") == [(id, *row) for id, row in sorted(rows.items())]
    assert cluster.sql("SELECT tag, id FROM churn WHERE tag IS NOT NULL ORDER BY tag") == sorted((row[0], id) for id, row in rows.items())
