"""A new password leaves sessions open (client-protocol.md), unless it is the user who holds it up."""
import contextlib

import psycopg
import pytest


@pytest.mark.parametrize("other_change", ["SELECT 1", "ALTER USER till SET work_mem = '2MB'"], ids=["control", "another-administrator"])
def test_a_new_password_that_waits_for_an_administrator_ends_no_session(start_cluster, other_change):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE USER till PASSWORD 'old' IN ROLE pg_write_all_data")
    with cluster.connect(user="till", password="old") as till, cluster.connect() as administrator:
        till.execute("ALTER USER till SET work_mem = '1MB'")  # That it has held the lock earlier does not count.
        administrator.execute(f"BEGIN; {other_change}")
        with contextlib.suppress(psycopg.errors.LockNotAvailable):
            cluster.sql("SET lock_timeout = '300ms'; ALTER USER till PASSWORD 'new'")
        administrator.execute("ROLLBACK")
        assert till.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize("change", ["DROP USER till", "REVOKE pg_write_all_data FROM till"], ids=["drop", "revoke"])
def test_nor_does_a_revocation_that_waits_for_one_in_vain(start_cluster, change):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE USER till PASSWORD 'old' IN ROLE pg_write_all_data")
    with cluster.connect(user="till", password="old") as till, cluster.connect() as administrator:
        administrator.execute("BEGIN; ALTER USER till SET work_mem = '2MB'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            cluster.sql(f"SET lock_timeout = '300ms'; {change}")
        assert till.execute("SELECT 1").fetchall() == [(1,)]
