"""A new password leaves sessions open (client-protocol.md), unless it is the user who holds it up."""
import contextlib

import psycopg
import pytest

from harness.marks import known_bug


@pytest.mark.parametrize("other_change", ["SELECT 1", "ALTER USER till SET work_mem = '2MB'"], ids=["control", "another-administrator"])
@known_bug("new password closes sessions", case="another-administrator")
def test_a_new_password_that_waits_for_an_administrator_ends_no_session(start_cluster, other_change):
    cluster = start_cluster(standbys=0)
    cluster.sql("CREATE USER till PASSWORD 'old' IN ROLE pg_write_all_data")
    with cluster.connect(user="till", password="old") as till, cluster.connect() as administrator:
        administrator.execute(f"BEGIN; {other_change}")
        with contextlib.suppress(psycopg.errors.LockNotAvailable):
            cluster.sql("SET lock_timeout = '300ms'; ALTER USER till PASSWORD 'new'")
        administrator.execute("ROLLBACK")
        assert till.execute("SELECT 1").fetchall() == [(1,)]
