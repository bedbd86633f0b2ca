"""No stored definition counts on the fields of a table's row type (src/sql/ddl/relation_rows.h)."""
import pytest
from psycopg import errors

OBJECTS = """CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2); CREATE TABLE u (x int, y int); CREATE VIEW v AS TABLE t;
    CREATE TYPE pair AS (a int, b int); CREATE TABLE log (b int);
    CREATE FUNCTION f(t) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b';
    CREATE FUNCTION of_view(v) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b';
    CREATE FUNCTION of_pair(pair) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1.b';
    CREATE FUNCTION made(int) RETURNS t LANGUAGE sql IMMUTABLE AS 'SELECT * FROM t';
    CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.b); RETURN NEW; END'"""
BUILT = ["f(ROW(1, 2))", "f('(1,2)')", "(ROW(1, 2)::t).b", "(t '(1,2)').b", "f(coalesce(ROW(1, 2), NULL::t))", "of_view(ROW(1, 2))",
         "f(CASE WHEN 1 > 0 THEN ROW(1, 2) ELSE NULL::t END)", "f((CASE WHEN 1 > 0 THEN ROW(1, 2) END)::t)",
         "f((ARRAY[ROW(1, 2)]::t[])[1])", """f(('{"(1,2)"}'::t[])[1])""", "f(coalesce(made(1), '(1,2)'))", "(ROW(1, 2)::t IS NULL)::int"]
COMPOSITE = ["of_pair(ROW(1, 2))", "(ROW(1, 2)::pair).b"]
STORE_RESULTS = ["CREATE INDEX ON u ((x + {}))", "CREATE INDEX ON u (x) WHERE x > {}", "ALTER TABLE u ADD CHECK (x > {}) NOT VALID",
                 "ALTER TABLE u ALTER x SET DEFAULT {}", "CREATE TABLE w (x int DEFAULT {})",
                 "CREATE TABLE w (g int GENERATED ALWAYS AS ({}) STORED)", "CREATE DOMAIN d AS int DEFAULT {}",
                 "CREATE DOMAIN d AS int CHECK (VALUE > {})"]
WHEN = "CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW WHEN ({} = 2) EXECUTE FUNCTION noted()"
PARAMETER = "CREATE FUNCTION g(n int DEFAULT {}) RETURNS int LANGUAGE sql AS 'SELECT n'"
VIEWS = ["CREATE VIEW w AS SELECT {} AS n", "CREATE MATERIALIZED VIEW w AS SELECT 1 FROM u WHERE x IN (SELECT {})"]


@pytest.fixture
def session(cluster):
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute(OBJECTS)
        yield connection


def is_refused(session, statement):
    try:
        with session.transaction(force_rollback=True):
            session.execute(statement)
    except errors.InvalidObjectDefinition:
        assert "GENERATED" in statement  # It is not immutable to read a row from a literal.
        return True
    except errors.FeatureNotSupported as error:
        assert "a table" in str(error), statement
        return True
    return False


@pytest.mark.parametrize("place", [*STORE_RESULTS, WHEN, PARAMETER, *VIEWS])
def test_only_a_composite_types_row_can_be_built(session, place):
    assert [value for value in BUILT if not is_refused(session, place.format(value))] == []
    assert [value for value in COMPOSITE if is_refused(session, place.format(value))] == []


@pytest.mark.parametrize("value, places", [("f(made(1))", STORE_RESULTS), ("f(NULL)", STORE_RESULTS),
                                           ("(made(1)).b", [*STORE_RESULTS, WHEN, PARAMETER])])
def test_a_row_is_passed_on_only_where_no_result_is_stored(session, value, places):
    assert [place for place in [*STORE_RESULTS, WHEN, PARAMETER, *VIEWS] if is_refused(session, place.format(value))] == places


@pytest.mark.parametrize("condition", ["w IS NOT NULL", "w.*::text > ''", "to_jsonb(w) ? 'a'", "row_to_json(w.*)::text > ''",
                                       "ROW(a, w) IS NULL", "w = ROW(1, 2)"])
@pytest.mark.parametrize("definition", ["CREATE TABLE w (a int, b int, CHECK ({}))",
                                        "CREATE TABLE w (a int); ALTER TABLE w ADD b int, ADD CHECK ({})",
                                        "CREATE TABLE w (a int, b int); CREATE INDEX ON w (a) WHERE {}"])
def test_a_table_cannot_use_its_own_whole_row(session, definition, condition):
    assert is_refused(session, definition.format(condition))


def test_views_and_triggers_that_pass_rows_on_let_the_columns_change(session):
    session.execute(f"""DROP VIEW v CASCADE; {WHEN.format("f(NEW.*) + f(coalesce(NEW, NULL)) - (NEW).b")};
        CREATE FUNCTION second(r t DEFAULT NULL) RETURNS int LANGUAGE sql AS 'SELECT r.b';
        CREATE VIEW counted AS SELECT cardinality(coalesce(array_agg(t), '{{}}')) AS n, max(f(t)) AS b FROM t;
        ALTER TABLE t ADD c int; ALTER TABLE t RENAME a TO first; INSERT INTO t VALUES (2, 3, 2), (3, 2, 3)""")
    assert session.execute("SELECT *, second() FROM counted, log").fetchall() == [(3, 3, 2, None)]


def test_a_partitions_row_passes_for_one_of_its_table(session):
    session.execute("""CREATE TABLE whole (a int) PARTITION BY LIST (a); CREATE TABLE part PARTITION OF whole DEFAULT;
        CREATE FUNCTION first(whole) RETURNS int LANGUAGE sql AS 'SELECT $1.a'; CREATE VIEW w AS SELECT first(part) FROM part;
        ALTER TABLE whole ADD b int; INSERT INTO whole VALUES (7, 8)""")
    assert session.execute("TABLE w").fetchall() == [(7,)]
