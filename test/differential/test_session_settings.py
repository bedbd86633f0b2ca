"""Where a session's settings come from, and when they and other commands take effect (Q1)."""
import contextlib

import psycopg
import pytest

from .twins import Statement


def test_a_probe_finds_only_the_timeout_that_can_be_set(twins):
    twins.check("SELECT current_setting('transaction_timeout', true), current_setting('idle_in_transaction_session_timeout', true)")
    twins.spillway.execute("SET transaction_timeout = 0")  # As a dump of PostgreSQL 17 does.


def test_set_config_changes_the_time_zone_for_the_rest_of_its_statement(twins):
    twins.check("SET TIME ZONE 'UTC'")
    twins.check("CREATE TABLE t (at timestamptz)")
    twins.check("INSERT INTO t VALUES ('2020-01-01 00:00+00')")
    twins.check("SELECT at::text, set_config('timezone', 'Asia/Tokyo', false), at::text FROM t")


@pytest.mark.parametrize("rest", ["ORDER BY id", "ORDER BY id DESC LIMIT 1", "ORDER BY id OFFSET 1", "ORDER BY id FOR UPDATE", "ORDER BY t.at",
                                  "ORDER BY -id LIMIT 1", "ORDER BY t.at FOR UPDATE", "ORDER BY 1, id", "WHERE id = 1 ORDER BY id",
                                  "WHERE id = 1 ORDER BY t.at"])
def test_also_for_the_first_row_of_one_that_is_ordered(twins, rest):
    """Unless it has to be sorted: then the other outputs are computed before the sort, and set_config after it."""
    twins.check("SET TIME ZONE 'UTC'")
    twins.check("CREATE TABLE t (id int PRIMARY KEY, at timestamptz)")
    twins.check("INSERT INTO t VALUES (1, '2020-01-01 00:00+00'), (2, '2020-01-02 00:00+00')")
    twins.check(f"SELECT set_config('timezone', 'Asia/Tokyo', false), at::text FROM t {rest}")


@pytest.mark.parametrize("zone", ["-8", "'<-08>+08'"])
def test_a_zone_is_shown_as_in_postgresql(twins, zone):
    twins.check(f"SET TIME ZONE {zone}")
    twins.check("SHOW timezone")


@pytest.mark.parametrize("setting", ["tcp_keepalives_idle = '60s'", "tcp_keepalives_interval = '1min'", "tcp_keepalives_count = 9",
                                     "tcp_user_timeout = '12s'", "wal_sender_timeout = '120s'", "wal_sender_timeout = 0",
                                     "synchronous_commit = remote_apply", "tcp_keepalives_idle = -1"])
def test_settings_that_connectors_and_pools_send(twins, setting):
    name = setting.split()[0]
    twins.check(f"SET {setting}")
    twins.check(f"SELECT current_setting(name), setting, unit, vartype FROM pg_settings WHERE name = '{name}'" if "-" not in setting else "SELECT")


@pytest.mark.parametrize("steps", [
    "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE; SELECT 1; COMMIT AND CHAIN; ROLLBACK AND CHAIN; COMMIT",
    "BEGIN; SET TRANSACTION DEFERRABLE; SET TRANSACTION NOT DEFERRABLE; COMMIT AND CHAIN; COMMIT",
    "BEGIN; SELECT 1; SET TRANSACTION DEFERRABLE; ROLLBACK",
    "BEGIN; SAVEPOINT s; SET TRANSACTION DEFERRABLE; ROLLBACK",
    "BEGIN DEFERRABLE; SELECT 1 / 0; ROLLBACK AND CHAIN; COMMIT",
    "SET SESSION CHARACTERISTICS AS TRANSACTION DEFERRABLE; BEGIN; COMMIT; BEGIN NOT DEFERRABLE; COMMIT AND CHAIN; COMMIT",
])
def test_deferrable_follows_the_transaction(twins, steps):
    twins.spillway.autocommit = twins.postgres.autocommit = True
    for step in steps.split(";"):
        twins.check(step)
        twins.check("SHOW transaction_deferrable")


def indexes_after_a_failed_pipeline(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS piped; CREATE TABLE piped (id int)")
        with contextlib.suppress(psycopg.errors.DivisionByZero), connection.pipeline():
            connection.execute("CREATE INDEX CONCURRENTLY piped_by_id ON piped (id)")
            connection.execute("SELECT 1 / 0")
        count = connection.execute("SELECT count(*) FROM pg_class WHERE relname = 'piped_by_id'").fetchone()
        connection.execute("DROP TABLE piped")
        return count


def test_what_cannot_run_in_a_transaction_outlasts_a_later_error_of_its_pipeline(spillway_dsn, postgres_dsn):
    assert indexes_after_a_failed_pipeline(spillway_dsn) == indexes_after_a_failed_pipeline(postgres_dsn)


def test_a_value_that_postgresql_takes_for_a_setting_means_the_same_or_is_refused_by_name(twins):
    settings = twins.postgres.execute("""SELECT name, coalesce(enumvals, CASE vartype WHEN 'bool' THEN '{on,off}'
        ELSE ARRAY[min_val, '1000'] END) FROM pg_settings WHERE context IN ('user', 'superuser') AND vartype <> 'string'""").fetchall()
    twins.postgres.rollback()
    taken = set()
    for name, values in settings:
        for value in values:
            if (name.startswith("tcp_keepalives") and value == "0") or (name, value) == ("tcp_keepalives_count", "1000"):
                continue  # PostgreSQL shows its machine's default for zero, and for more probes than Linux takes.
            ours, theirs = twins.run(Statement(f"BEGIN; SET LOCAL {name} = '{value}'; SHOW {name}"))
            twins.check("ROLLBACK")
            assert ours == theirs or (ours.sqlstate == "0A000" and name.lower() in ours.message.lower()), (name, value, ours, theirs)
            taken |= set() if ours.sqlstate else {(name, value)}
    assert {("min_parallel_table_scan_size", "0"), ("parallel_setup_cost", "0"), ("enable_memoize", "off")} <= taken
