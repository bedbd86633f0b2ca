"""Nothing tells a superuser's own definitions from those that a dump of 0.3.0 brings, which any writer could have made."""
import pytest
from psycopg import errors


@pytest.fixture
def admin(cluster):
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        yield connection


@pytest.mark.parametrize("query", ["SELECT count(rolpassword) FROM pg_authid", "SELECT query FROM pg_stat_activity",
                                   "SELECT pg_terminate_backend(0)"])
def test_no_materialized_view_has_a_superusers_powers(admin, query):
    admin.execute(f"CREATE TABLE filled AS {query}; CREATE MATERIALIZED VIEW m AS {query} WITH NO DATA")
    with pytest.raises(errors.InsufficientPrivilege, match="materialized view"):
        admin.execute("REFRESH MATERIALIZED VIEW m")


def test_a_materialized_view_may_count_sessions(admin):
    admin.execute("CREATE MATERIALIZED VIEW busy AS SELECT sum(numbackends) > 0 FROM pg_stat_database")
    assert admin.execute("TABLE busy").fetchall() == [(True,)]


@pytest.mark.parametrize("call", ["set_config", "pg_catalog.set_config", "spillway_set_plain_config"])
@pytest.mark.parametrize("definition", [
    "ALTER TABLE t ALTER a SET DEFAULT {}", "ALTER TABLE t ADD CHECK ({} > '') NOT VALID",
    "CREATE DOMAIN d AS text CHECK ({} > ''); DROP TABLE t; CREATE TABLE t (a d)",
    "CREATE FUNCTION f(x text DEFAULT {}) RETURNS text LANGUAGE sql AS 'SELECT x'; ALTER TABLE t ALTER a SET DEFAULT f()",
    """CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
       CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW WHEN ({} > '') EXECUTE FUNCTION pass()"""])
def test_no_stored_expression_sets_the_role_or_the_search_path(admin, definition, call):
    admin.execute("CREATE TABLE t (a text); SET app.name = 'app.other'")
    admin.execute(definition.format(f"{call}(current_setting('app.name'), current_user, true)"))
    admin.execute("INSERT INTO t DEFAULT VALUES")
    assert admin.execute("SELECT current_setting('app.other') = current_user").fetchall() == [(True,)]
    for name in "role", "Search_Path":
        with pytest.raises(errors.InsufficientPrivilege, match="stored expression"), admin.transaction():
            admin.execute(f"SET app.name = '{name}'; INSERT INTO t DEFAULT VALUES")
