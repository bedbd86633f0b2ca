"""What a temporary object uses, no other session can drop (TE1 in src/sql/catalog/temporaries.h)."""
from contextlib import closing

import pytest
from psycopg import errors

from harness import eventually


@pytest.mark.parametrize("use", ["CREATE TEMPORARY TABLE draft (s used[])",
                                 "CREATE FUNCTION pg_temp.draft(used) RETURNS int LANGUAGE sql AS 'SELECT 1'"])
def test_the_refusal_names_the_session_and_ends_with_it(cluster, use):
    cluster.sql("CREATE TYPE used AS ENUM ('open')")
    with cluster.connect() as owner:
        owner.execute(use)
        with pytest.raises(errors.FeatureNotSupported, match=rf"draft of the session with process ID {owner.info.backend_pid}\b"):
            cluster.sql("DROP TYPE used CASCADE")
        gone = f"SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = {owner.info.backend_pid}"
    eventually(lambda: cluster.sql(gone) == [(True,)])
    cluster.sql("DROP TYPE used")


def test_a_cascade_is_not_refused_for_a_session_that_its_client_has_closed(cluster):
    with cluster.connect() as dropper:
        for _ in range(10):
            dropper.execute("CREATE SCHEMA trial; CREATE TYPE trial.used AS ENUM ('open')")
            with closing(cluster.connect()) as owner:
                owner.execute("CREATE TEMPORARY TABLE draft (s trial.used)")
                owner.pgconn.send_query(b"SELECT pg_sleep(0.02)")  # So the session outlasts its client.
            dropper.execute("DROP SCHEMA trial CASCADE")


def test_a_database_can_be_dropped_by_force_from_under_one(cluster):
    cluster.sql("CREATE DATABASE other")
    with cluster.connect(dbname="other") as owner:
        owner.execute("CREATE TYPE used AS ENUM ('open'); CREATE TEMPORARY TABLE draft (s used)")
        cluster.sql("DROP DATABASE other WITH (FORCE)")
    assert cluster.sql("SELECT 1 FROM pg_database WHERE datname = 'other'") == []
