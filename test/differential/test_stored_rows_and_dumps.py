"""Stored expressions over rows whose type changes, and their dumps. Each case has a control without its trigger."""
import subprocess

import pytest

from harness.marks import known_bug

T = "CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2)"
F = T + "; CREATE FUNCTION f(t) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b'"
FULL = T + "; CREATE FUNCTION is_full(t) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT ($1 IS NOT NULL)::int'"
USER = "CREATE TABLE u (x int CHECK (f(ROW(x, x)) > 0)); INSERT INTO u VALUES (1)"
RENUMBER = """CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY, a int REFERENCES a ON DELETE CASCADE);
    INSERT INTO a VALUES (1), (2); INSERT INTO b SELECT generate_series(1, {}), 2;
    CREATE FUNCTION renumber() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE b SET id = -id; {}; RETURN NULL; END';
    CREATE TRIGGER late AFTER DELETE ON a FOR EACH ROW WHEN (old.id = 1) EXECUTE FUNCTION renumber()"""
# The trigger and the control stand for @.
ANSWERS = {
    "hiding column: dropped": ("t", "c", F, "CREATE INDEX ON t (f(t))", "ALTER TABLE t ADD @ int", "ALTER TABLE t DROP @", "TABLE t"),
    "hiding column: table renamed back": ("a", "u", F, "CREATE INDEX ON t (f(t))", "ALTER TABLE t RENAME TO @", "ALTER TABLE @ RENAME TO t",
                                          "TABLE t"),
    "stale key: own star": ("CREATE INDEX ON t (is_full(ROW(t.*)))", "SELECT", FULL, "@", "ALTER TABLE t ADD c int",
                            "SELECT a FROM t WHERE is_full(ROW(a, b, NULL)) = 0"),
    "stale key: other table": ("CREATE INDEX ON u (is_full(ROW(x, x)))",
                               "SELECT", FULL, "CREATE TABLE u (x int); INSERT INTO u VALUES (1)", "@",
                               "ALTER TABLE t ADD c int", "DELETE FROM u", "SELECT x FROM u WHERE is_full(ROW(x, x, NULL)) = 1"),
    "stale key: whole row": ("t", "b", T, "CREATE UNIQUE INDEX ON t (a) WHERE @ IS NOT NULL", "ALTER TABLE t ADD c int", "DELETE FROM t",
                             "INSERT INTO t VALUES (1, 1, 1)"),
    "shifted field: unique": ("DROP a, ADD c int", "ADD c int", F, "CREATE UNIQUE INDEX ON t (f(ROW(0, b)))", "ALTER TABLE t @",
                              "INSERT INTO t (b) VALUES (2) ON CONFLICT DO NOTHING"),
    "shifted field: generated": ("DROP a,", "", F, "CREATE TABLE u (x int, y int, g int GENERATED ALWAYS AS (f(ROW(x, y))) STORED)",
                                 "ALTER TABLE t @ ADD c int, ADD d int", "INSERT INTO u VALUES (1, 2) RETURNING g"),
    "output: name of an array": ("d", "int", "CREATE DOMAIN d AS int CHECK (VALUE > 0)",
                                 "CREATE FUNCTION o(x anyelement, OUT l anyarray) LANGUAGE sql AS 'SELECT ARRAY[x]'",
                                 "SELECT l::text FROM o(1::@)"),
    "element: missing": ("NOT NULL", "", "CREATE DOMAIN d AS int @",
                         "CREATE FUNCTION shift(l anyarray) RETURNS anyarray LANGUAGE plpgsql AS 'BEGIN l[1] := l[2]; RETURN l; END'",
                         "SELECT shift(ARRAY[1::d])::text"),
    "default: null of a domain": ("int", "d", "CREATE DOMAIN d AS int DEFAULT 4; CREATE TABLE t (c d DEFAULT NULL)",
                                  "ALTER TABLE t ALTER c TYPE @",
                                  "ALTER TABLE t ALTER c TYPE d", "INSERT INTO t DEFAULT VALUES RETURNING c"),
    "overload: key fails": ("size(c)", "c", "CREATE DOMAIN cents AS int; CREATE TABLE t (c cents)",
                            "CREATE FUNCTION sqrt(cents) RETURNS float8 LANGUAGE sql IMMUTABLE AS 'SELECT 7::float8'",
                            "CREATE FUNCTION size(cents) RETURNS float8 LANGUAGE sql IMMUTABLE AS 'SELECT sqrt($1)'",
                            "CREATE INDEX ON t (@)", "INSERT INTO t VALUES (-1)"),
    "short row: view": ("ADD c int", "ALTER a SET DEFAULT 0", F, "CREATE VIEW v AS SELECT f(ROW(a, b)) FROM t", "ALTER TABLE t @",
                        "TABLE v"),
    "short row: literal": ("ADD c int", "ALTER a SET DEFAULT 0", F, "CREATE TABLE u (x int CHECK (x < f('(1,9)')))", "ALTER TABLE t @",
                           "INSERT INTO u VALUES (1)"),
    "renumbered children: many": ("2000", "1000", RENUMBER.format("@", "NULL"), "DELETE FROM a", "TABLE b"),
    "renumbered children: set constraints": ("SET CONSTRAINTS ALL IMMEDIATE", "NULL", RENUMBER.format(1, "@"), "DELETE FROM a", "TABLE b"),
}
DUMPS = {
    "null field: default": ("NULL", "0", "CREATE TYPE m AS (amount numeric, unit text); CREATE TABLE u (p m DEFAULT ROW(@, 'EUR')::m)"),
    "null field: padded index": ("ALTER a TYPE bigint", "ALTER a SET DEFAULT 0", F, "CREATE UNIQUE INDEX ON t (f(ROW(t.*)))",
                                 "ALTER TABLE t ADD c int", "ALTER TABLE t @"),
    "null field: domain": ("NOT NULL", "", F, USER, "CREATE DOMAIN d AS int @ DEFAULT 1", "ALTER TABLE t ADD c d"),
    "cast to the own type": ("::t", "", T, "ALTER TABLE t ADD CHECK (ROW(a, b)@::text <> '(5,5)')"),
    "check on the own row": ("t", "a", "CREATE TABLE t (a int)",
                             "CREATE FUNCTION ok(t) RETURNS bool LANGUAGE sql AS 'SELECT $1.a > 0'",
                             "CREATE FUNCTION ok(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 > 0'",
                             "ALTER TABLE t ADD CHECK (ok(@))", "INSERT INTO t VALUES (1)"),
    "field of the own row": ("(coalesce(t, t)).a", "a", T, "ALTER TABLE t ADD CHECK (@ <> 55)"),
    "compared rows": ("", "::text", T, "CREATE TYPE p AS (a int, b int)", "ALTER TABLE t ADD CHECK (ROW(a, b)::p@ <> ROW(5, 5)::p@)"),
}


def run(twins, case, variant):
    for statement in case[2:]:
        assert not twins.check(statement.replace("@", case[variant])).sqlstate


def restore_own_dump(dsn):
    dump = subprocess.run(["pg_dump", dsn], capture_output=True, text=True, check=True).stdout
    restored = subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", dsn], capture_output=True, text=True,
                              input="DROP SCHEMA public CASCADE; CREATE SCHEMA public;\n" + dump)
    assert restored.returncode == 0, restored.stderr


@known_bug("stale keys of a whole row", case="stale key: own star")
@known_bug("stale keys of a whole row", case="stale key: whole row")
@known_bug("a change under a stored ROW", case="stale key: other table")
@known_bug("a change under a stored ROW", case="shifted field: unique")
@known_bug("a change under a stored ROW", case="shifted field: generated")
@known_bug("a change under a stored ROW", case="short row: view")
@known_bug("a change under a stored ROW", case="short row: literal")
@known_bug("a retyped DEFAULT NULL", case="default: null of a domain")
@known_bug("an index on a function that calls an overload", case="overload: key fails")
@pytest.mark.parametrize("name", ANSWERS)
def test_the_answer_is_that_of_postgres(twins, name):
    run(twins, ANSWERS[name], 0)


@pytest.mark.parametrize("name", ANSWERS)
def test_control_answer(twins, name):
    run(twins, ANSWERS[name], 1)


@known_bug("dumps of stored rows")
@pytest.mark.parametrize("name", DUMPS)
def test_the_dump_restores(twins, postgres_dsn, spillway_dsn, name):
    run(twins, DUMPS[name], 0)
    restore_own_dump(postgres_dsn)
    restore_own_dump(spillway_dsn)


@pytest.mark.parametrize("name", DUMPS)
def test_control_dump(twins, spillway_dsn, name):
    run(twins, DUMPS[name], 1)
    restore_own_dump(spillway_dsn)
