"""The commands, what stops a subscription, and who may see and do what."""
import json
import re

import psycopg
import pytest
from psycopg import errors, sql
from psycopg.conninfo import make_conninfo

from clients.tools import run
from harness import eventually

TABLE = "CREATE TABLE t (id int PRIMARY KEY, amount numeric(10, 2))"


def test_a_conflict_stops_it_just_before_that_transaction(any_pair):
    pair = any_pair
    pair.both(TABLE)
    pair.subscribe(options="WITH (enabled = false, copy_data = false)")
    pair.target("INSERT INTO t VALUES (4, 0)")
    for ids in "(1)", "(2)", "(3), (4)", "(5)":
        pair.source(f"INSERT INTO t VALUES {ids}")
    pair.alter("ENABLE")
    state, error, detail = pair.await_error("duplicate key")
    assert (state, detail) == ("stopped", "Key (id)=(4) already exists.")
    assert pair.target("SELECT id FROM t ORDER BY id") == [(1,), (2,), (4,)]
    assert re.match(r'at the transaction \w+/\w+ in table "public.t"', error)
    eventually(lambda: json.dumps(error)[1:-1] in json.dumps(pair.cluster.status()))
    assert pair.cluster.status()["health"] == "degraded"
    pair.target("DELETE FROM t WHERE id = 4")
    pair.assert_same("t")
    assert pair.state() == ("streaming", None, None)
    eventually(lambda: pair.cluster.status()["health"] == "healthy")


def test_copied_and_applied_rows_are_in_a_gin_index(pair):
    pair.both("CREATE TABLE t (id int PRIMARY KEY, tags int[]); CREATE INDEX search ON t USING gin (tags)")
    pair.source("INSERT INTO t SELECT n, ARRAY[n, -n] FROM generate_series(1, 300) n")
    pair.subscribe()
    pair.catch_up()
    pair.source("UPDATE t SET tags = '{0}' WHERE id = 5; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (0, '{0}')")
    pair.assert_same("t")
    search = "SELECT id FROM t WHERE tags && '{0,1,2,-5}'"
    assert "using search" in str(pair.target(f"EXPLAIN {search}"))
    assert sorted(pair.target(search)) == [(0,), (2,), (5,)]
    pair.cluster.run("verify-rows")


def test_a_missing_row_stops_it_until_its_transaction_is_skipped(pair):
    pair.both(TABLE)
    pair.source("INSERT INTO t VALUES (1), (2)")
    pair.subscribe(options="WITH (disable_on_error)")
    pair.catch_up()
    pair.target("DELETE FROM t WHERE id = 1")
    pair.source("INSERT INTO t VALUES (3); UPDATE t SET amount = 5 WHERE id = 1")
    pair.source("DELETE FROM t WHERE id = 2")
    _, error, detail = pair.await_error("the row to update is missing")
    assert detail == "Key (id)=(1)."
    eventually(lambda: pair.state()[0] == "disabled")
    with pytest.raises(errors.InvalidParameterValue):
        pair.alter("SKIP (lsn = '0/1')")
    pair.alter("SKIP (lsn = '{}')".format(re.search(r"\w+/\w+", error)[0]))
    pair.alter("ENABLE")
    pair.catch_up()
    assert pair.target("TABLE t") == []


@pytest.mark.parametrize("change, complaint, refreshes", [
    ("ALTER TABLE t ADD memo text", 'lacks the publisher\'s column "memo"', False),
    ("ALTER TABLE t ALTER amount TYPE numeric(10, 3)", "fewer decimal places", False),
    ("ALTER TABLE t RENAME TO u; CREATE VIEW t AS TABLE u", 'relation "public.u" does not exist', True)])
def test_a_changed_schema_stops_it(pair, change, complaint, refreshes):
    pair.both(TABLE)
    pair.subscribe()
    pair.catch_up()
    pair.source(f"{change}; INSERT INTO t VALUES (1, 0.125)")
    pair.await_error(complaint)
    pair.target(change)
    if refreshes:
        pair.await_error("REFRESH PUBLICATION")
        pair.alter("REFRESH PUBLICATION")
    pair.assert_same("t")


def test_a_refresh_copies_new_tables_and_forgets_dropped_ones(any_pair):
    pair = any_pair
    pair.both(TABLE + "; CREATE TABLE later (n int)")
    pair.source("INSERT INTO later VALUES (1)")
    pair.subscribe("FOR TABLE t")
    pair.catch_up()
    pair.source("ALTER PUBLICATION p ADD TABLE later; INSERT INTO later VALUES (2)")
    pair.source("INSERT INTO t VALUES (1); INSERT INTO later VALUES (3)")
    pair.await_error("is not in the subscription")
    pair.source("ALTER PUBLICATION p DROP TABLE t")
    pair.alter("REFRESH PUBLICATION")
    pair.source("INSERT INTO later VALUES (4)")
    pair.assert_same("later")
    assert pair.target("SELECT srrelid::regclass::text FROM pg_subscription_rel") == [("later",)]


def test_lists_of_columns_and_filters_of_rows_hold_for_the_copy_too(pair):
    pair.source("CREATE TABLE t (id int PRIMARY KEY, secret text, n int); INSERT INTO t SELECT n, 's', n FROM generate_series(1, 9) n")
    pair.target("CREATE TABLE t (own text DEFAULT 'own', n bigint, id int PRIMARY KEY); INSERT INTO t VALUES ('old', 0, 0)")
    pair.source("CREATE PUBLICATION q FOR TABLE t (id, n) WHERE (id = 1); CREATE PUBLICATION p FOR TABLE t (id, n) WHERE (id > 8)")
    pair.subscribe(None, ", q")
    pair.catch_up()
    pair.source("UPDATE t SET id = 10 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9")
    pair.catch_up()
    assert pair.target("SELECT * FROM t ORDER BY id") == [("old", 0, 0), ("own", 1, 1), ("own", 2, 10)]


@pytest.mark.parametrize("rewrite", ["TRUNCATE t", "ALTER TABLE t ALTER id TYPE bigint"])
def test_a_table_that_is_rewritten_after_the_snapshot_is_copied_from_another(any_pair, rewrite):
    pair = any_pair
    pair.both(TABLE)
    pair.source("INSERT INTO t VALUES (1), (2)")
    pair.subscribe(options="WITH (enabled = false)")
    with psycopg.connect(pair.target_dsn) as holder:
        holder.execute("LOCK TABLE t")
        pair.alter("ENABLE")
        eventually(lambda: pair.target("SELECT 1 FROM pg_locks WHERE NOT granted"))
        pair.source(f"UPDATE t SET amount = 1 WHERE id = 1; {rewrite}; INSERT INTO t VALUES (3)")
    pair.assert_same("t")


def test_a_slot_that_has_gone_on_without_it_stops_it(pair):
    pair.both(TABLE)
    pair.subscribe(options="WITH (enabled = false, copy_data = false)")
    pair.source("INSERT INTO t VALUES (1)")
    pair.source(f"SELECT pg_replication_slot_advance('{pair.name}', pg_current_wal_lsn())")
    pair.alter("ENABLE")
    pair.await_error("are lost")


def test_triggers_have_only_the_rights_of_the_tables_owner(pair):
    pair.both(TABLE)
    pair.target("""CREATE ROLE clerk; CREATE TABLE seen (who text); ALTER TABLE t OWNER TO clerk; GRANT INSERT ON seen TO clerk;
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            INSERT INTO public.seen VALUES (TG_NAME || ' ' || current_user); RETURN NEW; END$$;
        CREATE TRIGGER plain AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER early BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION note();
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
        ALTER TABLE t ENABLE REPLICA TRIGGER early; ALTER TABLE t ENABLE ALWAYS TRIGGER late""")
    pair.source("INSERT INTO t VALUES (1)")
    pair.subscribe()
    pair.catch_up()
    pair.source("INSERT INTO t VALUES (2)")
    pair.catch_up()
    assert sorted(pair.target("TABLE seen")) == 2 * [("early clerk",)] + 2 * [("late clerk",)]


def test_only_a_superuser_calls_out_and_nobody_sees_the_password(pair):
    pair.both(TABLE)
    pair.source("CREATE PUBLICATION p FOR ALL TABLES")
    pair.target("CREATE ROLE guest; CREATE ROLE chief SUPERUSER")
    connection = sql.quote(make_conninfo(pair.source_dsn, password="open-sesame"))
    create = f"CREATE SUBSCRIPTION {pair.name} CONNECTION {connection} PUBLICATION p"
    with psycopg.connect(pair.target_dsn, autocommit=True) as session:
        session.execute(create)
        shown = [pair.target(f"TABLE {view}") for view in ("pg_stat_activity", "pg_subscription", "pg_stat_statements")]
        with pytest.raises(errors.SyntaxError) as malformed:
            session.execute(f"ALTER SUBSCRIPTION {pair.name} CONNECTION 'password= x open-sesame'")
        session.execute("SET ROLE guest")
        for refused in create, f"ALTER SUBSCRIPTION {pair.name} CONNECTION {connection}", f"DROP SUBSCRIPTION {pair.name}":
            with pytest.raises(errors.InsufficientPrivilege):
                session.execute(refused)
        assert session.execute("SELECT subconninfo FROM pg_subscription").fetchall() == [("",)]
    dump = run("pg_dump", pair.target_dsn)
    logs = [log.read_text(errors="replace") for log in pair.cluster.directory.glob("logs/*.log")]
    assert f"CREATE SUBSCRIPTION {pair.name}" in dump
    assert "sesame" not in str([shown, malformed.value, dump, logs, pair.cluster.status()])

    with pytest.raises(errors.InsufficientPrivilege):
        pair.alter("OWNER TO guest")
    pair.alter("OWNER TO chief")
    pair.catch_up()
    pair.target("ALTER ROLE chief NOSUPERUSER")
    pair.await_error("no superuser")


def test_the_commands_fail_as_in_postgres_and_leave_no_slot_behind(pair):
    pair.source(TABLE + "; CREATE PUBLICATION p FOR ALL TABLES")
    create = f"CREATE SUBSCRIPTION s CONNECTION {sql.quote(pair.source_dsn)} PUBLICATION p"

    def sqlstate(run_it, statement):
        try:
            run_it(statement)
        except psycopg.Error as error:
            return error.sqlstate

    for statement in [f"{create} WITH (nonsense)", f"{create} WITH (connect = false, enabled)", f"{create} WITH (slot_name = none)",
                      f"{create}, p", f"BEGIN; {create}", "CREATE SUBSCRIPTION s CONNECTION 'nonsense' PUBLICATION p",
                      "DROP SUBSCRIPTION s", "DROP SUBSCRIPTION IF EXISTS s", "ALTER SUBSCRIPTION s ENABLE",
                      f"{create} WITH (connect = false)", f"{create} WITH (connect = false)", "BEGIN; DROP SUBSCRIPTION s",
                      "ALTER SUBSCRIPTION s DROP PUBLICATION p WITH (refresh = false)",
                      "ALTER SUBSCRIPTION s ADD PUBLICATION p WITH (refresh = false)",
                      "ALTER SUBSCRIPTION s SET PUBLICATION a, b WITH (refresh = false)", "ALTER SUBSCRIPTION s SET (slot_name = none)",
                      "ALTER SUBSCRIPTION s ENABLE", "ALTER SUBSCRIPTION s RENAME TO r"]:
        assert sqlstate(pair.target, statement) == sqlstate(pair.source, statement), statement
    columns = "SELECT subname, subenabled, subslotname, subpublications, subskiplsn, subdisableonerr FROM pg_subscription"
    assert pair.target(columns) == pair.source(columns)
    assert sqlstate(pair.cluster.sql, f"DROP DATABASE {pair.name}") == "55006"
    pair.both("BEGIN; DROP SUBSCRIPTION r; COMMIT")

    slots = f"SELECT slot_name FROM pg_replication_slots WHERE database = '{pair.name}'"
    assert sqlstate(pair.target, create) == "42P01"
    assert sqlstate(pair.target, create + "x") == "42704"
    assert pair.source(slots) == []
    pair.target(TABLE)
    pair.subscribe(None)
    pair.catch_up()
    assert pair.target("SELECT pid IS NOT NULL AND received_lsn >= latest_end_lsn FROM pg_stat_subscription") == [(True,)]
    pair.target(f"DROP SUBSCRIPTION {pair.name}")
    assert pair.source(slots) == []
