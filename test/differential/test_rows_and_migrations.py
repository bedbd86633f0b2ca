"""Rows, domains and calls whose definitions change under them. Each case has a control without its trigger."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually
from harness.marks import known_bug

from .twins import Statement, outcome_of

T = "CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2); CREATE TABLE log (b int)"
HELD = "DO $$DECLARE r t; BEGIN SELECT * INTO r FROM t; @; INSERT INTO log VALUES (r.b); END$$"
WHEN = """CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER noted AFTER UPDATE ON t FOR EACH ROW WHEN ({}) EXECUTE FUNCTION noted()"""
PARTS = """CREATE TABLE t (a int) PARTITION BY LIST (a); CREATE TABLE p PARTITION OF t DEFAULT; INSERT INTO t VALUES (1);
    CREATE FUNCTION f(t) RETURNS int LANGUAGE sql AS 'SELECT $1.a'"""
CENTS = """CREATE DOMAIN cents AS int; CREATE TABLE t (c cents); INSERT INTO t VALUES (1);
    CREATE FUNCTION abs(cents) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 77'"""
SAME = """CREATE FUNCTION same(t) RETURNS t LANGUAGE sql AS 'SELECT $1';
    CREATE FUNCTION pair(int, int) RETURNS t LANGUAGE plpgsql AS 'DECLARE r t; BEGIN SELECT $1, $2 INTO r; RETURN r; END'"""
# The trigger and the control stand for @.
CASES = {
    "held row: undone drop": ("BEGIN ALTER TABLE t DROP b; PERFORM 1 / (r.a - 1); EXCEPTION WHEN OTHERS THEN END",
                      "BEGIN PERFORM 1 / (r.a - 1); EXCEPTION WHEN OTHERS THEN END", T, HELD, "TABLE log"),
    "held row: rollback": ("ALTER TABLE t DROP b; PERFORM 1; ROLLBACK", "ROLLBACK", T, HELD, "TABLE log"),
    "held row: replaced column": ("ALTER TABLE t RENAME b TO old_b; ALTER TABLE t ADD b int",
                "ALTER TABLE t ADD c int", T, HELD, "TABLE log"),
    "stored star: json column": ("json", "int", T, WHEN.format("ROW(NEW.*) <> ROW(OLD.*)"), "ALTER TABLE t ADD c @", "UPDATE t SET b = 3"),
    "stored star: longer row": ("t", "log", T, WHEN.format("ROW(NEW.*) = ROW(9, 9)"), "ALTER TABLE @ ADD c int", "UPDATE t SET b = 3"),
    "stored star: check": ("t", "log", T, "ALTER TABLE t ADD CHECK (ROW(t.*) <> ROW(0, 0))", "ALTER TABLE @ ADD c int",
                "UPDATE t SET b = 3"),
    "partition: star": ("p", "t", PARTS, "SELECT f(x.*) FROM @ x"),
    "partition: view": ("p", "t", PARTS, "CREATE VIEW v AS SELECT f(x) FROM @ x"),
    "overload: alter": ("lower", "other", "CREATE TABLE t (v varchar, n int)",
                "CREATE FUNCTION k(v varchar) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(v)'; CREATE INDEX ON t (k(v))",
                "CREATE FUNCTION @(varchar) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT pg_catalog.lower($1)'",
                "ALTER TABLE t ALTER n TYPE bigint"),
    "distinct: two stars": ("ROW(o.*, t.*)", "ROW(1, 1, 1)",
                    "SELECT ROW(t.*, o.*) IS DISTINCT FROM @ FROM (VALUES (1, 1)) t, (VALUES (1)) o"),
    "domain: window": ("first_value(c) OVER ()", "c", CENTS, "SELECT abs(@) FROM t"),
    "domain: full join": ("FULL", "LEFT", CENTS, "SELECT abs(c) FROM t @ JOIN t u USING (c)"),
    "held row: renamed": ("ALTER TABLE t RENAME b TO c", "NULL", T, HELD),
    "held row: dropped": ("ALTER TABLE t DROP b", "NULL", T, HELD),
    "held row: assigned": ("ALTER TABLE t ALTER b TYPE bigint; r.b := 9", "r.b := 9", T, HELD),
    "held row: view": (", 5 c", "", T, "CREATE VIEW v AS TABLE t",
                "DO $$DECLARE r v; BEGIN SELECT * INTO r FROM v; CREATE OR REPLACE VIEW v AS SELECT * @ FROM t; PERFORM r.*; END$$"),
    "distinct: view": ("t", "log", T, "CREATE VIEW v AS SELECT a FROM t, (VALUES (1, 2)) u WHERE ROW(t.*) IS NOT DISTINCT FROM ROW(u.*)",
               "ALTER TABLE @ ADD c int", "TABLE v"),
    **{f"printed: {name}": (query, "(x[1]).a FROM (SELECT array_agg(t) x FROM t) q", T, SAME, "CREATE VIEW v AS SELECT @",
                      "ALTER TABLE t RENAME a TO old_a; ALTER TABLE t ADD a int",
                      "DO $$BEGIN EXECUTE 'CREATE VIEW restored AS ' || pg_get_viewdef('v'); END$$", "TABLE restored")
       for name, query in {"element": "x[1].a FROM (SELECT array_agg(t) x FROM t) q", "call": "(same(t)).a FROM t",
                           "unnest": "a FROM unnest(ARRAY(SELECT t FROM t), ARRAY[1]) q"}.items()},
    "held row: assigned anew": ("ALTER TABLE t DROP b, ADD b int DEFAULT 8; SELECT * INTO r FROM t", "NULL", T, HELD),
    "held row: in a loop": ("ALTER TABLE t DROP b; FOR r.a IN SELECT r.b + g FROM generate_series(1, 3) g LOOP r.b := r.b + r.a; END LOOP",
                            "NULL", T, HELD),
    "held row: replaced in a loop": ("CREATE INDEX ON t (a); FOR r.b IN SELECT generate_series(1, 3) LOOP r := ROW(r.b, r.b); END LOOP",
                                     "NULL", T, HELD),
    "partition: union": ("p", "t", PARTS, "SELECT f(r), r::text FROM (SELECT x r FROM @ x UNION ALL SELECT t FROM t) q"),
    "partition: cast": ("p", "t", PARTS, "SELECT f(x), ((x.*)::t).a FROM @ x"),
    "domain: element": ("(ARRAY[c])[1]", "c", CENTS, "SELECT abs(@) FROM t"),
    "domain: arbiter": ("CHECK (VALUE > 0)", "", "CREATE DOMAIN d AS int @; CREATE TABLE t (v d)",
                        "CREATE FUNCTION tens(anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 10'",
                        "CREATE UNIQUE INDEX ON t (tens(v))", "INSERT INTO t VALUES (50), (51) ON CONFLICT (tens(v)) DO NOTHING"),
    "stored star: null": ("NULL", "1", "CREATE TABLE t (a int CHECK (a = 1 IS TRUE OR ROW(t.*) <> ROW(t.*)))", "INSERT INTO t VALUES (@)"),
    "lacking: catalog": ("pg_largeobject", "pg_class", "SELECT 1 FROM pg_class WHERE relname = 'absent' AND relam = '@'::regclass"),
    "lacking: type": ("record", "int4", "SELECT 1 FROM pg_proc WHERE proname = 'absent' AND prorettype = '@'::regtype"),
    "domain: null": ("NOT NULL", "",
                "CREATE DOMAIN d AS int @; CREATE FUNCTION absent() RETURNS d LANGUAGE sql AS 'SELECT 1::d WHERE false'",
                "CREATE TABLE c AS SELECT 1 i, absent()", "UPDATE c SET i = 2"),
}


@pytest.mark.parametrize("name", CASES)
def test_the_answer_is_that_of_postgres(twins, name):
    for statement in CASES[name][2:]:
        assert not twins.check(statement.replace("@", CASES[name][0])).sqlstate


@pytest.mark.parametrize("name", CASES)
def test_control_answer(twins, name):
    for statement in CASES[name][2:]:
        assert not twins.check(statement.replace("@", CASES[name][1])).sqlstate


@pytest.mark.parametrize("call", ["CAST(pair(1, 2) AS t) q", "CAST(pair(1, 2) AS t)", "coalesce(pair(1, 2))",
                                  "unnest(ARRAY[pair(5, 6)], ARRAY[1]) q(x, y, a)",
                                  "unnest(ARRAY[pair(5, 6)], ARRAY[pair(1, 2)]) q(x)",
                                  "unnest(ARRAY[7], ARRAY[pair(5, 6)]) WITH ORDINALITY q(n, x, y, a)"])
def test_a_row_in_from_is_printed_with_the_names_that_the_view_knows(twins, call):
    """PostgreSQL's own text of such a view is ambiguous, so it cannot judge."""
    twins.check(f"{T}; {SAME}; CREATE VIEW v AS SELECT a FROM {call}; ALTER TABLE t RENAME a TO old_a; ALTER TABLE t ADD a int")
    [[printed]] = outcome_of(twins.spillway, Statement("SELECT pg_get_viewdef('v')")).rows
    assert outcome_of(twins.spillway, Statement(printed.decode())).rows == [[b"1"]], printed


@pytest.mark.parametrize("result, step", [("SETOF s", "NEXT 'a'::s"), ("SETOF s[]", "NEXT ARRAY['a'::s, NULL]"),
                                          ("TABLE (n int, l s)", "QUERY SELECT 1, 'a'::s")])
@pytest.mark.parametrize("query", ["SELECT g()::text", "SELECT x::text FROM g() x"])
def test_returned_rows_follow_a_renamed_label(twins, result, step, query):
    twins.check(f"""CREATE TYPE s AS ENUM ('a'); CREATE FUNCTION g() RETURNS {result} LANGUAGE plpgsql
        AS $$BEGIN RETURN {step}; ALTER TYPE s RENAME VALUE 'a' TO 'm'; END$$""")
    twins.check(query)


@pytest.mark.parametrize("kind", ["", "UNIQUE"])
def test_an_index_that_would_hide_an_overload_is_refused(twins, kind):
    twins.check(CENTS + "; CREATE FUNCTION size(cents) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT abs($1)'")
    assert outcome_of(twins.spillway, Statement(f"CREATE {kind} INDEX ON t (size(c))")).sqlstate == "0A000"
    twins.check("SELECT size(c) FROM t")


def test_a_key_whose_domain_calls_a_function_is_refused(twins):
    twins.check("""CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > 0; END';
        CREATE DOMAIN d AS int CHECK (is_positive(VALUE)); CREATE TABLE t (v d); INSERT INTO t VALUES (5);
        CREATE FUNCTION tens(anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 10'""")
    assert outcome_of(twins.spillway, Statement("CREATE INDEX ON t (tens(v))")).sqlstate == "0A000"
    assert not twins.check("CREATE INDEX ON t (v, abs(v), tens(v::int))").sqlstate


@pytest.mark.parametrize("array", ["ARRAY[c]", "array_agg(c)", "ARRAY(SELECT c FROM t)", "(ARRAY[c] || c)[1:1]"])
def test_an_array_of_a_domain_is_stored_only_as_one_of_the_base_type(twins, array):
    twins.check(CENTS)
    for statement in f"CREATE TABLE lists AS SELECT {array} a FROM t", f"SELECT {array} a INTO lists FROM t":
        assert outcome_of(twins.spillway, Statement(statement)).sqlstate == "0A000"
    assert not twins.check(f"CREATE TABLE lists AS SELECT {array}::int[] a FROM t; SELECT abs(a[1]) FROM lists").sqlstate


@known_bug("an unknown function that no row needs")
def test_an_unknown_regproc_fails_without_a_row(twins):
    twins.check("SELECT CASE WHEN false THEN 'absent'::regproc END")


def test_copy_checks_a_domain_before_the_triggers(twins):
    twins.check("""CREATE DOMAIN given AS int NOT NULL; CREATE TABLE t (id int, g given);
        CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.g := 9; RETURN NEW; END';
        CREATE TRIGGER fill BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fill()""")
    for session in twins.spillway, twins.postgres:
        with session.transaction(), session.cursor().copy("COPY t (id) FROM STDIN") as copy:
            copy.write_row([1])
        with pytest.raises(psycopg.errors.NotNullViolation), session.transaction(), session.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write_row([2, None])
    twins.check("TABLE t")


@pytest.mark.parametrize("test", ["<>", "IS DISTINCT FROM"])
def test_a_trigger_compares_the_stars_of_a_wide_table(twins, test):
    twins.check(f"CREATE TABLE t ({', '.join(f'c{n} int DEFAULT 1' for n in range(500))}); INSERT INTO t DEFAULT VALUES")
    twins.check(WHEN.format(f"ROW(NEW.*) {test} ROW(OLD.*)"))
    assert not twins.check("""DO $$DECLARE printed text := (SELECT pg_get_triggerdef(oid) FROM pg_trigger);
        BEGIN DROP TRIGGER noted ON t; EXECUTE printed; END$$; UPDATE t SET c499 = 2""").sqlstate


def beside_a_migration(twins, dsns, migration):
    twins.check(T + """; CREATE FUNCTION save(n int) RETURNS void LANGUAGE plpgsql AS
        $$DECLARE r t; BEGIN r.a := 7; r.b := n; PERFORM pg_advisory_xact_lock(1); INSERT INTO t (a, b) VALUES (r.a, r.b); END$$""")
    waiting = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query = 'SELECT save(500)'"
    for dsn in dsns:
        with psycopg.connect(dsn, autocommit=True) as caller, psycopg.connect(dsn, autocommit=True) as other, ThreadPoolExecutor() as pool:
            other.execute("SELECT pg_advisory_lock(1)")
            call = pool.submit(caller.execute, "SELECT save(500)")
            eventually(lambda: other.execute(waiting).fetchall())
            other.execute(migration)
            other.execute("SELECT pg_advisory_unlock(1)")
            call.result()
    twins.check("SELECT a, b FROM t")


def test_a_field_outlasts_another_sessions_migration(twins, spillway_dsn, postgres_dsn):
    beside_a_migration(twins, [spillway_dsn, postgres_dsn],
                       "ALTER TABLE t ADD nb bigint; UPDATE t SET nb = b; ALTER TABLE t DROP b; ALTER TABLE t RENAME nb TO b")


@pytest.mark.parametrize("call", ["first(a) > 0", "first(ARRAY[v]) <> 'x'", "either(v, 'y') <> 'x'", "cardinality(either(a, '{2}')) > 0",
                                  "first(listed(1, 2)) > 0", "first(listed(VARIADIC a)) > 0"])
def test_a_polymorphic_call_in_a_check_is_printed_so_that_it_restores(twins, call):
    assert not twins.check(f"""CREATE FUNCTION first(anyarray) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT $1[1]';
        CREATE FUNCTION either(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT coalesce($1, $2)';
        CREATE FUNCTION listed(VARIADIC anyarray) RETURNS anyarray LANGUAGE sql IMMUTABLE AS 'SELECT $1';
        CREATE TABLE t (a int[], v text, CHECK ({call}))""").sqlstate
    printed = "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass"
    twins.check(printed)
    assert not twins.check(f"DO $$BEGIN EXECUTE 'ALTER TABLE t ADD ' || ({printed}); END$$").sqlstate


def without_execute(twins, key, statement):
    twins.check(f"""BEGIN; CREATE ROLE bob; GRANT ALL ON SCHEMA public TO bob;
        CREATE FUNCTION signed(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 77'; REVOKE ALL ON FUNCTION signed FROM PUBLIC;
        CREATE TABLE t (a int); CREATE INDEX ON t ({key}); SET LOCAL ROLE bob; CREATE TABLE mine AS SELECT 1 a""")
    try:
        assert twins.check(statement).sqlstate == "42501"
    finally:
        twins.check("ROLLBACK")


@pytest.mark.parametrize("change", ["ADD b int DEFAULT signed(1)", "ALTER a TYPE int USING signed(a)", "ADD CHECK (signed(a) > 0)"])
def test_alter_table_needs_execute(twins, change):
    without_execute(twins, "signed(a)", f"ALTER TABLE mine {change}")


def test_alter_table_needs_execute_without_an_index_too(twins):
    without_execute(twins, "a", "ALTER TABLE mine ADD b int DEFAULT signed(1)")
