"""A view or a stored expression keeps meaning the objects that it named, and needs only the columns that it names."""
import pytest

from .test_names_of_functions import run
from .test_stored_rows_and_dumps import restore_own_dump
from .twins import Statement, outcome_of

# How the object is made, its literal's type, its literal, how it is renamed, and how it is dropped.
OBJECTS = {
    "enum": ("CREATE TYPE st AS ENUM ('a')", "regtype", "st", "ALTER TYPE st RENAME TO moved", "DROP TYPE moved"),
    "domain": ("CREATE DOMAIN st AS int", "regtype", "public.st", "ALTER DOMAIN st RENAME TO moved", "DROP DOMAIN moved"),
    "row type": ("CREATE TABLE st (a int)", "regtype", "ST", "ALTER TABLE st RENAME TO moved", "DROP TABLE moved"),
    "table": ("CREATE TABLE st (a int)", "regclass", "st", "ALTER TABLE st RENAME TO moved", "DROP TABLE moved"),
    "sequence": ("CREATE SEQUENCE st", "regclass", "st", "ALTER SEQUENCE st RENAME TO moved", "DROP SEQUENCE moved"),
    "schema": ("CREATE SCHEMA st", "regnamespace", "st", "ALTER SCHEMA st RENAME TO moved", "DROP SCHEMA moved"),
    "function": ("CREATE FUNCTION st(int) RETURNS int LANGUAGE sql AS 'SELECT 1'", "regproc", "st",
                 "ALTER FUNCTION st RENAME TO moved", "DROP FUNCTION moved"),
    "signature": ("CREATE FUNCTION st(int) RETURNS int LANGUAGE sql AS 'SELECT 1'", "regprocedure", "st(int)",
                  "ALTER FUNCTION st RENAME TO moved", "DROP FUNCTION moved"),
}
SPELLINGS = {"cast": "'{name}'::{kind}::text", "prefix": "({kind} '{name}')::text",
             "implied": "(CASE WHEN random() < 2 THEN '{name}' ELSE NULL::{kind} END)::text"}
USERS = {"view": ("CREATE VIEW v AS SELECT {} AS name", "TABLE v"),
         "view of a view": ("CREATE VIEW inner_view AS SELECT {} AS name; CREATE VIEW v AS TABLE inner_view", "TABLE v"),
         "default": ("CREATE TABLE t (name text DEFAULT {})", "INSERT INTO t DEFAULT VALUES RETURNING name")}


@pytest.mark.parametrize("user", USERS)
@pytest.mark.parametrize("spelling", SPELLINGS)
@pytest.mark.parametrize("named", OBJECTS)
def test_a_name_in_a_literal_follows_its_object(twins, named, spelling, user):
    create, kind, name, rename, drop = OBJECTS[named]
    define, use = USERS[user]
    run(twins, create, define.format(SPELLINGS[spelling].format(name=name, kind=kind)), rename, create, use)
    assert twins.check(drop).sqlstate == "2BP01"


def test_a_definition_that_names_a_schema_does_not_lie_in_it(twins):
    run(twins, "CREATE SCHEMA app; CREATE ROLE clerk",
        "CREATE VIEW v AS SELECT 'app'::regnamespace::text AS name",
        "CREATE TABLE t (name text DEFAULT 'app'::regnamespace::text UNIQUE)",
        "CREATE FUNCTION f(regnamespace DEFAULT 'app') RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "GRANT SELECT ON ALL TABLES IN SCHEMA app TO clerk",
        "SELECT has_table_privilege('clerk', 'v', 'SELECT'), has_table_privilege('clerk', 't', 'SELECT')",
        "DROP ROLE clerk",
        "SELECT relname FROM pg_class WHERE relname IN ('v', 't')", "SELECT proname FROM pg_proc WHERE proname = 'f'")
    assert twins.check("SET CONSTRAINTS app.t_name_key IMMEDIATE").sqlstate == "42704"
    run(twins, "DROP SCHEMA app CASCADE", "INSERT INTO t DEFAULT VALUES RETURNING name")


def test_a_dump_has_the_present_names(twins, spillway_dsn):
    run(twins, "CREATE TYPE st AS ENUM ('a'); CREATE SEQUENCE s",
        "CREATE FUNCTION whose(regclass) RETURNS text LANGUAGE sql AS 'SELECT $1::text'",
        "CREATE VIEW v AS SELECT 'st'::regtype::text AS a, whose('s'), 'int4'::regtype::text AS b",
        "CREATE TABLE t (a text DEFAULT 'st'::regtype::text, b text DEFAULT whose('s'))",
        "ALTER TYPE st RENAME TO state; ALTER SEQUENCE s RENAME TO numbers",
        "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef")
    restore_own_dump(spillway_dsn)
    run(twins, "TABLE v", "INSERT INTO t DEFAULT VALUES RETURNING *")


@pytest.mark.parametrize("value", ["'nothing'::regtype", "'nothing'::regnamespace", "'pg_read_all_data'::regrole"])
def test_a_name_that_cannot_be_kept_is_refused_as_in_postgresql(twins, value):
    assert twins.check(f"CREATE VIEW v AS SELECT {value}::text AS name").sqlstate


@pytest.mark.parametrize("value, sqlstate", [("'st[]'::regtype", "0A000"), ("'{int4,st}'::regtype[]", "0A000"),
                                             ("'int4[]'::regtype", None), ("'{int4,NULL}'::regtype[]", None),
                                             ("ARRAY['st'::regtype]", None)])
@pytest.mark.parametrize("definition", ["CREATE VIEW v AS SELECT {}::text AS name", "CREATE TABLE t (name text DEFAULT {}::text)"])
def test_a_users_name_without_an_id_is_refused(twins, definition, value, sqlstate):
    run(twins, "CREATE TYPE st AS ENUM ('a')")
    assert outcome_of(twins.spillway, Statement(definition.format(value))).sqlstate == sqlstate


PAYMENTS = """CREATE TABLE p (id int PRIMARY KEY, a int, fee int); INSERT INTO p VALUES (1, 1, 9), (2, NULL, 0);
    CREATE TABLE q (a int, b int); INSERT INTO q VALUES (1, 2);
    CREATE FUNCTION all_of() RETURNS SETOF p LANGUAGE sql AS 'TABLE p'"""


@pytest.mark.parametrize("cascade", ["", "CASCADE"])
@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
@pytest.mark.parametrize("query", [
    "SELECT to_jsonb(p) FROM p", "SELECT row_to_json(p.*)::text FROM p", "SELECT p::text FROM p",
    "SELECT id, p IS NOT NULL AS whole FROM p",
    "SELECT jsonb_agg(x ORDER BY id) FROM p x", "SELECT b, to_jsonb(p) FROM q LEFT JOIN p ON id = b",
    "SELECT (SELECT to_jsonb(p) FROM q) FROM p", "SELECT to_jsonb(x) FROM p x(one, two, three)", "SELECT count(p) FROM p",
    # These name the column.
    "SELECT to_jsonb(p) FROM p WHERE a > 0", "SELECT to_jsonb(p), (p).a FROM p", "SELECT ROW(p.*)::text FROM p", "SELECT (p).* FROM p",
    "SELECT to_jsonb(p) FROM p JOIN q USING (a)", "SELECT to_jsonb(p) FROM p NATURAL JOIN q", "SELECT to_jsonb(x) FROM (TABLE p) x",
    "SELECT to_jsonb(p) FROM p ORDER BY a", "SELECT (SELECT p.a FROM q), p::text FROM p", "SELECT (all_of()).*"])
def test_dropping_a_column_takes_only_the_views_that_name_it(twins, spillway_dsn, query, kind, cascade):
    run(twins, PAYMENTS, f"CREATE {kind} v AS {query}")
    twins.check(f"ALTER TABLE p DROP a {cascade}")
    twins.check("REFRESH MATERIALIZED VIEW v" if "MATERIALIZED" in kind else "ALTER TABLE p ADD later int DEFAULT 7")
    twins.check("TABLE v")
    if cascade and kind == "VIEW":
        restore_own_dump(spillway_dsn)
        twins.check("TABLE v")


@pytest.mark.parametrize("query", ["SELECT (p).fee FROM p", "SELECT fee FROM all_of()"])
def test_cascade_refuses_to_drop_a_view_that_may_not_need_the_column(twins, query):
    run(twins, PAYMENTS, f"CREATE VIEW v AS {query}")
    assert outcome_of(twins.spillway, Statement("ALTER TABLE p DROP a CASCADE")).sqlstate == "0A000"
    run(twins, "TABLE v")
