"""What the scripts of test/differential cannot show of functions and triggers: the protocol, and a second session."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually


def test_copy_fires_triggers_and_counts_only_the_rows_that_they_keep(connect):
    db = connect()
    db.execute("""
        CREATE TABLE copied (id int PRIMARY KEY, n int);
        CREATE TABLE seen (level text, rows bigint);
        CREATE FUNCTION odd() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN NEW.n := -NEW.id; RETURN CASE WHEN NEW.id % 2 = 1 THEN NEW END; END';
        CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO seen SELECT TG_WHEN || TG_LEVEL, count(*) FROM copied; RETURN NULL; END';
        CREATE TRIGGER a BEFORE INSERT ON copied EXECUTE FUNCTION see();
        CREATE TRIGGER b BEFORE INSERT ON copied FOR EACH ROW EXECUTE FUNCTION odd();
        CREATE TRIGGER c AFTER INSERT ON copied FOR EACH ROW EXECUTE FUNCTION see();
        CREATE TRIGGER d AFTER INSERT ON copied EXECUTE FUNCTION see()""")
    cursor = db.cursor()
    with cursor.copy("COPY copied (id) FROM STDIN") as copy:
        copy.write("".join(f"{number}\n" for number in range(2000)))
    assert cursor.rowcount == 1000
    assert db.execute("SELECT sum(id + n) FROM copied").fetchone() == (0,)
    assert db.execute("SELECT *, count(*) FROM seen GROUP BY 1, 2 ORDER BY 1").fetchall() == [
        ("AFTERROW", 1000, 1000), ("AFTERSTATEMENT", 1000, 1), ("BEFORESTATEMENT", 0, 1)]


def test_notices_and_errors_reach_the_client_with_their_fields(connect):
    db, notices = connect(), []
    db.add_notice_handler(lambda notice: notices.append((notice.severity, notice.message_primary)))
    with pytest.raises(psycopg.Error) as raised:
        db.execute("""DO $$BEGIN
            RAISE DEBUG 'a'; RAISE INFO 'b'; RAISE WARNING 'c';
            FOR i IN 1..20000 LOOP RAISE NOTICE '%', i; END LOOP;
            RAISE 'short' USING ERRCODE = 'LD001', HINT = 'pay in', TABLE = 'wallet'; END$$""")
    assert notices == [("INFO", "b"), ("WARNING", "c")] + [("NOTICE", str(i)) for i in range(1, 20001)]
    error = raised.value.diag
    assert (error.sqlstate, error.message_primary, error.message_hint, error.table_name) == ("LD001", "short", "pay in", "wallet")
    assert error.context == "PL/pgSQL function inline_code_block line 4 at RAISE"


def test_only_a_volatile_function_sees_what_others_commit_while_it_runs(connect):
    db, other = connect(), connect()
    db.execute("""
        CREATE TABLE arrived (n int);
        CREATE FUNCTION stable_count() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM arrived';
        CREATE FUNCTION volatile_count() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM arrived'""")
    other.execute("SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor() as pool:
        counts = pool.submit(db.execute, "SELECT pg_advisory_xact_lock(1), volatile_count(), stable_count()")
        eventually(lambda: other.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone())
        other.execute("INSERT INTO arrived VALUES (1)")
        other.execute("SELECT pg_advisory_unlock(1)")
        assert counts.result().fetchone()[1:] == (1, 0)


def test_an_exception_block_may_wait_for_another_transaction(connect):
    db, other = connect(), connect()
    db.execute("CREATE TABLE contested (id int PRIMARY KEY, n int)")
    other.execute("BEGIN; INSERT INTO contested VALUES (1, 1)")
    with ThreadPoolExecutor() as pool:
        upsert = pool.submit(db.execute, """DO $$BEGIN INSERT INTO contested VALUES (1, 1);
                                            EXCEPTION WHEN unique_violation THEN UPDATE contested SET n = n + 1; END$$""")
        eventually(lambda: other.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone())
        other.execute("COMMIT")
        upsert.result()
    assert db.execute("SELECT n FROM contested").fetchall() == [(2,)]


def test_sessions_that_share_a_function_each_find_their_own_temporary_table(connect):
    connect().execute("CREATE FUNCTION own() RETURNS text LANGUAGE plpgsql AS "
                      "'DECLARE held record; BEGIN SELECT * INTO held FROM scratch; RETURN held.n; END'")
    sessions = {"1": connect(), "2": connect(), "2.5": connect()}
    for value, db in sessions.items():
        db.execute(f"CREATE TEMP TABLE scratch AS SELECT {value} AS n")
    for value, db in [*sessions.items()] * 2:
        assert db.execute("SELECT own()").fetchone() == (value,)
    with pytest.raises(psycopg.errors.UndefinedTable):
        connect().execute("SELECT own()")


def test_a_dump_would_make_the_extension_that_only_a_body_needs(connect):
    db = connect()
    with db.transaction(force_rollback=True):
        db.execute("""SET LOCAL check_function_bodies = off;
            CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS '"';
            CREATE FUNCTION salt() RETURNS bytea LANGUAGE sql AS 'SELECT gen_random_bytes(8)'""")
        assert ("pgcrypto",) in db.execute("SELECT extname FROM pg_extension")
