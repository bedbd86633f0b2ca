"""The binder and the planner make far deeper trees than the parser: 62 levels of expression for one comparison of rows, and
31 or more levels of operators for one FROM list. They must not overflow the stack. An answer and an error such as 54001 are
both correct."""
import psycopg
import pytest


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


def deep_condition(depth):
    condition = "b"
    for _ in range(depth):
        condition = f"(({'a, ' * 31}{condition}) <= ({'a, ' * 31}b))"
    return condition


def nested_row_comparisons(depth):
    return f"SELECT {deep_condition(depth)} FROM t"


def analyzed_nested_joins(depth):
    query = "SELECT * FROM t"
    tables = ", ".join(f"t j{number}" for number in range(1, 32))
    conditions = " AND ".join(f"j{number}.a = j{number - 1}.a" for number in range(1, 32))
    for _ in range(depth):
        query = f"SELECT j0.a, j0.b FROM ({query}) j0, {tables} WHERE {conditions}"
    return f"EXPLAIN ANALYZE {query}"


@pytest.mark.parametrize("make, harmless_depth, depth", [(nested_row_comparisons, 10, 70), (analyzed_nested_joins, 10, 72)])
def test_a_deep_statement_does_not_kill_the_primary(cluster, make, harmless_depth, depth):
    with cluster.connect() as administrator:
        administrator.execute("CREATE TABLE t (a int PRIMARY KEY, b boolean); INSERT INTO t VALUES (1, true), (2, true)")
        administrator.execute("CREATE USER analyst PASSWORD 'a long enough password' IN ROLE pg_read_all_data")
        administrator.execute("GRANT pg_read_all_data TO analyst")
    primary = cluster.primary()

    with cluster.connect(user="analyst", password="a long enough password") as analyst:
        assert analyst.execute(make(harmless_depth)).fetchall()  # The control.
        try:
            analyst.execute(make(depth))
        except psycopg.Error as error:
            assert error.sqlstate, f"the connection was lost: {error}"
    assert cluster.node(primary["name"])["pid"] == primary["pid"]


def test_a_deep_check_does_not_make_every_insert_kill_the_primary(cluster):
    """Only a write folds it, so a crash would outlive restarts and failovers."""
    primary = cluster.primary()
    with cluster.connect() as connection:
        try:
            connection.execute(f"CREATE TABLE t (a int, b boolean, CHECK ({deep_condition(60)}))")
            connection.execute("INSERT INTO t VALUES (1, true)")
        except psycopg.Error as error:
            assert error.sqlstate, f"the connection was lost: {error}"
    assert cluster.node(primary["name"])["pid"] == primary["pid"]
