"""Stored expressions under changes of their tables, and their dumps. Each case has a control without its trigger."""
import subprocess

import pytest

T = "CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2)"
RENUMBER = """CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY, a int REFERENCES a ON DELETE CASCADE);
    INSERT INTO a VALUES (1), (2); INSERT INTO b SELECT generate_series(1, {}), 2;
    CREATE FUNCTION renumber() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE b SET id = -id; {}; RETURN NULL; END';
    CREATE TRIGGER late AFTER DELETE ON a FOR EACH ROW WHEN (old.id = 1) EXECUTE FUNCTION renumber()"""
# The trigger and the control stand for @.
ANSWERS = {
    "output: name of an array": ("d", "int", "CREATE DOMAIN d AS int CHECK (VALUE > 0)",
                                 "CREATE FUNCTION o(x anyelement, OUT l anyarray) LANGUAGE sql AS 'SELECT ARRAY[x]'",
                                 "SELECT l::text FROM o(1::@)"),
    "element: missing": ("NOT NULL", "", "CREATE DOMAIN d AS int @",
                         "CREATE FUNCTION shift(l anyarray) RETURNS anyarray LANGUAGE plpgsql AS 'BEGIN l[1] := l[2]; RETURN l; END'",
                         "SELECT shift(ARRAY[1::d])::text"),
    "default: null of a domain": ("int", "d", "CREATE DOMAIN d AS int DEFAULT 4; CREATE TABLE t (c d DEFAULT NULL)",
                                  "ALTER TABLE t ALTER c TYPE @",
                                  "ALTER TABLE t ALTER c TYPE d", "INSERT INTO t DEFAULT VALUES RETURNING c"),
    "renumbered children: many": ("2000", "1000", RENUMBER.format("@", "NULL"), "DELETE FROM a", "TABLE b"),
    "renumbered children: set constraints": ("SET CONSTRAINTS ALL IMMEDIATE", "NULL", RENUMBER.format(1, "@"), "DELETE FROM a", "TABLE b"),
}
DUMPS = {
    "null field: default": ("NULL", "0", "CREATE TYPE m AS (amount numeric, unit text); CREATE TABLE u (p m DEFAULT ROW(@, 'EUR')::m)"),
    "null field: check": ("NULL", "b", T, "CREATE TYPE p AS (a int, b int)", "ALTER TABLE t ADD CHECK ((ROW(a, @)::p).a > 0)"),
    "null field: nested": ("NULL", "0", "CREATE TYPE p AS (a int); CREATE TYPE q AS (p p, l p[])",
                           "CREATE TABLE u (v q DEFAULT ROW(ROW(@), ARRAY[ROW(@)]::p[]))"),
    "null field: anonymous": ("NULL", "b", T, "ALTER TABLE t ADD CHECK (ROW(a, @)::text <> '')"),
    "compared arrays": ("", "::text", T, "CREATE TYPE p AS (a int)", "ALTER TABLE t ADD CHECK (ARRAY[ROW(a)::p]@ <> ARRAY[ROW(5)::p]@)"),
    "listed rows": ("", "::text", T, "CREATE TYPE p AS (a int)", "ALTER TABLE t ADD CHECK (ROW(a)::p@ NOT IN (ROW(5)::p@, ROW(6)::p@))"),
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


@pytest.mark.parametrize("name", ANSWERS)
def test_the_answer_is_that_of_postgres(twins, name):
    run(twins, ANSWERS[name], 0)


@pytest.mark.parametrize("name", ANSWERS)
def test_control_answer(twins, name):
    run(twins, ANSWERS[name], 1)


@pytest.mark.parametrize("name", DUMPS)
def test_the_dump_restores(twins, postgres_dsn, spillway_dsn, name):
    run(twins, DUMPS[name], 0)
    restore_own_dump(postgres_dsn)
    restore_own_dump(spillway_dsn)


@pytest.mark.parametrize("name", DUMPS)
def test_control_dump(twins, spillway_dsn, name):
    run(twins, DUMPS[name], 1)
    restore_own_dump(spillway_dsn)


def test_rows_without_columns_are_restored(twins, spillway_dsn):
    twins.check("CREATE TABLE t (); INSERT INTO t DEFAULT VALUES")
    restore_own_dump(spillway_dsn)
    twins.check("SELECT count(*) FROM t")
