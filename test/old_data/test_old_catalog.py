"""The catalog of 0.2.0, in which every name reached the one database, becomes a catalog of objects."""
import psycopg
import pytest

from .unpacked import old_cluster


@pytest.mark.parametrize("old", ["b691af1-killed"], indirect=True)
def test_an_alias_brings_a_name_back_with_its_settings(old):
    with old_cluster(old) as cluster, cluster:
        login = cluster.login() | {"user": "till", "password": "present-password"}
        for name in "reports", "postgres":
            with pytest.raises(psycopg.OperationalError, match="does not exist"):
                psycopg.connect(**login | {"dbname": name})

        cluster.sql("CREATE DATABASE reports ALIAS_OF spillway; ALTER SEQUENCE remark_number_seq RENAME TO numbers")
        cluster.run("switchover")
        with cluster.connect(user="till", password="present-password", dbname="reports") as till:
            timeouts = "SELECT current_setting('idle_in_transaction_session_timeout'), current_setting('statement_timeout')"
            assert till.execute(timeouts).fetchone() == ("74s", "75s")
            assert till.execute("INSERT INTO remark DEFAULT VALUES RETURNING number > 5000000002").fetchone() == (True,)
            cluster.sql("ALTER TABLE remark OWNER TO till; ALTER TABLE account OWNER TO till")
            till.execute("DROP TABLE remark, account")
            assert till.execute("SELECT to_regclass('numbers'), to_regclass('draft_id_seq')").fetchone() == (None, None)


@pytest.mark.parametrize("old", ["b691af1-killed"], indirect=True)
def test_a_used_sequence_shows_the_number_before_its_next(old):
    with old_cluster(old) as cluster, cluster:
        [(last,)] = cluster.sql("SELECT last_value FROM pg_sequences WHERE sequencename = 'draft_id_seq'")
        assert cluster.sql("SELECT nextval('draft_id_seq') - 1") == [(last,)]
