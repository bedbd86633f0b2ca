"""A rewrite copies a table's latest rows. A REPEATABLE READ transaction that has made one must still not overwrite rows
that others have changed since its snapshot.

PostgreSQL 15 keeps the snapshot across these statements, and refuses the UPDATE with 40001."""
import contextlib

import psycopg
import pytest


@pytest.mark.parametrize("key, change", [
    pytest.param("", "ADD UNIQUE (id)", id="control_add_unique"),
    pytest.param("", "ADD PRIMARY KEY (id)", id="add_primary_key"),
    pytest.param("PRIMARY KEY", "DROP CONSTRAINT account_pkey", id="drop_primary_key"),
])
def test_a_concurrent_update_is_not_lost(cluster, key, change):
    cluster.sql("DROP TABLE IF EXISTS account")
    cluster.sql(f"CREATE TABLE account (id int {key}, balance int NOT NULL)")
    cluster.sql("INSERT INTO account VALUES (1, 100)")
    added = 0
    with cluster.connect() as migration:
        migration.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        balance = migration.execute("SELECT balance FROM account WHERE id = 1").fetchone()[0]
        cluster.sql("UPDATE account SET balance = balance + 50 WHERE id = 1")
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            migration.execute(f"ALTER TABLE account {change}")
            migration.execute("UPDATE account SET balance = %s WHERE id = 1", (balance + 10,))
            migration.execute("COMMIT")
            added = 10
    assert cluster.sql("SELECT balance FROM account") == [(150 + added,)]
