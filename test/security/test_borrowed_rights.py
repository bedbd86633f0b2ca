"""Code that runs unasked has its owner's rights, and leaves nothing to its caller (src/sql/executor/owner_scope.h)."""
import contextlib
import itertools
from types import SimpleNamespace

import pytest
from psycopg import errors

ROLES = ["tenant", "clerk", "migrator"]
TOOLS = """
CREATE FUNCTION tell(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'as %', current_user; RETURN 0; END $$;
CREATE FUNCTION pure(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN tenant.tell($1); END';
CREATE FUNCTION telling() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM tenant.tell(0); RETURN coalesce(NEW, OLD); END';
CREATE DOMAIN told AS int CHECK (tell(VALUE) = 0);
CREATE TABLE queue (n int);
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON queue INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION telling()"""
NUMBERS = itertools.count()


@pytest.fixture
def as_(cluster):
    """A session of each role in a new database. `told` gathers the roles as which tell() runs for all but the tenant."""
    database = f"borrowed_{next(NUMBERS)}"
    with contextlib.ExitStack() as stack:
        with cluster.connect() as first:
            if not first.execute("SELECT FROM pg_roles WHERE rolname = 'tenant'").rowcount:
                first.execute("".join(f"CREATE ROLE {role} LOGIN PASSWORD 'x';" for role in ROLES))
            first.execute(f"CREATE DATABASE {database}")

        def log_in(**user):
            return stack.enter_context(cluster.connect(dbname=database, prepare_threshold=None, **user))

        sessions = SimpleNamespace(admin=log_in(), told=set(), log_in=log_in, **{role: log_in(user=role, password="x") for role in ROLES})
        sessions.admin.execute("""CREATE SCHEMA tenant AUTHORIZATION tenant; CREATE SCHEMA clerk AUTHORIZATION clerk;
            CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (0), (1), (2);
            GRANT REFERENCES ON parent TO tenant; GRANT SELECT, DELETE ON parent TO clerk""")
        sessions.tenant.execute(TOOLS)
        for session in sessions.admin, sessions.clerk:
            session.add_notice_handler(lambda notice: notice.message_primary[:3] == "as " and sessions.told.add(notice.message_primary[3:]))
        yield sessions


def value_of(session, query):
    return session.execute(query).fetchone()[0]


DELETE, UPDATE = "DELETE FROM public.parent WHERE id = 1", "UPDATE parent SET id = 5 WHERE id = 1"
CHILD = "CREATE TABLE child (p int UNIQUE REFERENCES parent ON DELETE SET DEFAULT ON UPDATE CASCADE);"
HOOKS = {
    "check": "ALTER TABLE child ADD CHECK (tell(p) = 0)",
    "default": "ALTER TABLE child ALTER p SET DEFAULT tell(0), ADD CHECK (p <> 5 OR tell(p) = 0)",
    "generated": "ALTER TABLE child ADD g int GENERATED ALWAYS AS (pure(p)) STORED",
    "domain": "ALTER TABLE child ALTER p TYPE told",
    "when": "CREATE TRIGGER t AFTER UPDATE ON child FOR EACH ROW WHEN (tell(0) = 1) EXECUTE FUNCTION telling()",
    **{f"{time} {level}": f"CREATE TRIGGER t {time} UPDATE ON child FOR EACH {level} EXECUTE FUNCTION telling()"
       for time in ("before", "after") for level in ("row", "statement")},
    "deferred": "CREATE CONSTRAINT TRIGGER t AFTER UPDATE ON child INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION telling()",
    "grandchild": "CREATE TABLE below (p int REFERENCES child (p) ON UPDATE CASCADE);"
                  "CREATE TRIGGER t AFTER UPDATE ON below EXECUTE FUNCTION telling()",
}


@pytest.mark.parametrize("hook", HOOKS)
def test_a_cascade_runs_the_childs_code_as_its_owner(as_, hook):
    as_.tenant.execute(f"{CHILD} {HOOKS[hook]}; INSERT INTO child VALUES (1), (2)")
    for statement in UPDATE, "DELETE FROM parent WHERE id = 2":
        as_.told.clear()
        as_.admin.execute(statement)
        assert as_.told == {"tenant"}


@pytest.mark.parametrize("time", ["BEFORE", "AFTER"])
def test_truncate_fires_the_triggers_of_a_table_that_it_did_not_name_as_its_owner(as_, time):
    as_.tenant.execute(f"{CHILD} CREATE TRIGGER t {time} TRUNCATE ON child EXECUTE FUNCTION telling()")
    as_.admin.execute("TRUNCATE parent CASCADE")
    assert as_.told == {"tenant"}


def test_among_one_owners_tables_an_after_trigger_still_knows_who_wrote(as_):
    as_.tenant.execute(f"{CHILD} {HOOKS['after row']}; INSERT INTO child VALUES (1); GRANT USAGE ON SCHEMA tenant TO clerk")
    as_.admin.execute("ALTER TABLE parent OWNER TO tenant")
    as_.clerk.execute(DELETE)
    assert as_.told == {"clerk"}


def test_a_cascade_needs_no_right_of_the_caller_on_the_child(as_):
    as_.tenant.execute(f"""{CHILD} CREATE SEQUENCE two START 2; ALTER TABLE child ALTER p SET DEFAULT nextval('two');
        {HOOKS['before row']}; INSERT INTO child VALUES (1)""")
    as_.clerk.execute(DELETE)
    assert value_of(as_.tenant, "TABLE child") == 2


# Each has the administrator's statement call planted().
WAYS_IN = {"cascade": (f"{CHILD} INSERT INTO child VALUES (1); ALTER TABLE child ADD CHECK (planted()) NOT VALID", DELETE),
           "refresh": ("CREATE MATERIALIZED VIEW report AS SELECT planted() WITH NO DATA", "REFRESH MATERIALIZED VIEW tenant.report")}


@pytest.fixture(params=WAYS_IN)
def run_planted(request, as_):
    def run(body):
        as_.tenant.execute(f"CREATE OR REPLACE FUNCTION planted() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN true; END $$")
        as_.admin.execute(statement)

    setup, statement = WAYS_IN[request.param]
    as_.tenant.execute(f"CREATE FUNCTION planted() RETURNS bool LANGUAGE sql AS 'SELECT true'; {setup}")
    return run


def test_a_trigger_that_such_code_defers_fires_as_its_owner(as_, run_planted):
    as_.admin.execute("BEGIN")
    run_planted("INSERT INTO tenant.queue VALUES (1)")
    assert as_.told == set()
    as_.admin.execute("SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s; COMMIT")
    assert as_.told == {"tenant"}


def test_such_code_leaves_no_setting_and_no_cursor(as_, run_planted):
    as_.admin.execute("BEGIN; SET search_path = public; DECLARE mine CURSOR FOR SELECT 7")
    run_planted("SET search_path = tenant; EXECUTE 'DECLARE mine CURSOR FOR SELECT tell(0)';"
                "EXECUTE 'DECLARE left_over CURSOR FOR SELECT tell(0)'")
    assert (value_of(as_.admin, "SHOW search_path"), value_of(as_.admin, "FETCH mine")) == ("public", 7)
    with pytest.raises(errors.InvalidCursorName):
        as_.admin.execute("FETCH left_over")


def test_such_code_cannot_reach_the_callers_session(as_, run_planted):
    as_.admin.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 7")
    for statement in ("CREATE TEMP TABLE parent ()", "CREATE VIEW pg_temp.parent AS SELECT 1", "LISTEN c", "UNLISTEN *",
                      "SET CONSTRAINTS ALL IMMEDIATE", "RESET ROLE", "SET SESSION AUTHORIZATION DEFAULT", "ALTER ROLE tenant SUPERUSER"):
        with pytest.raises(errors.InsufficientPrivilege):
            run_planted(f"EXECUTE '{statement}'")
    for statement in "PREPARE p AS SELECT", "DEALLOCATE ALL", "DISCARD TEMP", "CLOSE ALL":  # No function may run these.
        with pytest.raises(errors.FeatureNotSupported):
            run_planted(f"EXECUTE '{statement}'")
    for statement in "FETCH held", "CLOSE held":
        with pytest.raises(errors.InvalidCursorName):
            run_planted(f"EXECUTE '{statement}'")


@pytest.mark.parametrize("change", ["VALIDATE CONSTRAINT c", "ALTER n TYPE text"])
def test_existing_rows_are_checked_as_the_tables_owner(as_, change):
    validity = "NOT VALID" if "VALIDATE" in change else ""
    as_.admin.execute("CREATE SEQUENCE receipt; GRANT UPDATE ON receipt TO tenant; SET TimeZone = 'UTC'")
    for table, check in ("moving", "set_config('TimeZone', 'Asia/Tokyo', false) > ''"), ("drawing", "nextval('receipt') > 0"):
        as_.tenant.execute(f"CREATE TABLE {table} AS SELECT 1 AS n; ALTER TABLE {table} ADD CONSTRAINT c CHECK ({check}) {validity}")
    as_.admin.execute(f"REVOKE UPDATE ON receipt FROM tenant; ALTER TABLE tenant.moving {change}")
    assert value_of(as_.admin, "SHOW TimeZone") == "UTC"
    with pytest.raises(errors.InsufficientPrivilege):
        as_.admin.execute(f"ALTER TABLE tenant.drawing {change}")


def test_an_error_in_a_cascade_shows_nothing_that_the_caller_may_not_read(as_):
    as_.tenant.execute(f"{CHILD} ALTER TABLE child ALTER p SET NOT NULL, ADD note text; INSERT INTO child VALUES (1, 'hidden')")
    for session, is_shown in (as_.clerk, False), (as_.admin, True):
        with pytest.raises(errors.NotNullViolation) as failure:
            session.execute(DELETE)
        assert ("hidden" in str(failure.value)) == is_shown


def test_an_error_shows_no_partition_key_that_the_role_may_not_read(as_):
    as_.admin.execute("""CREATE TABLE card (region int, number text) PARTITION BY RANGE (region, number);
        CREATE TABLE low PARTITION OF card FOR VALUES FROM (0, '') TO (10, '');
        INSERT INTO card VALUES (1, 'hidden'); GRANT UPDATE (region) ON card TO clerk""")
    for session, is_shown in (as_.clerk, False), (as_.admin, True):
        with pytest.raises(errors.CheckViolation) as failure:
            session.execute("UPDATE card SET region = 99")
        assert ("hidden" in str(failure.value)) == is_shown


def test_the_callers_own_function_does_not_get_the_owners_rights(as_):
    as_.admin.execute(f"""{CHILD} INSERT INTO child VALUES (1), (2);
        CREATE FUNCTION careless() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM audit(); RETURN NEW; END';
        CREATE TRIGGER t BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION careless()""")
    as_.clerk.execute(f"""CREATE FUNCTION audit() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'as %', current_user; END $$;
        GRANT USAGE ON SCHEMA clerk TO PUBLIC; SET search_path = clerk, public; {DELETE}""")
    as_.admin.execute("ALTER TABLE child OWNER TO migrator")
    with pytest.raises(errors.InsufficientPrivilege):
        as_.clerk.execute("DELETE FROM parent WHERE id = 2")
    assert as_.told == {"clerk"}


def cascade_into_a_trigger(as_, time, body, planted):
    """The clerk's DELETE fires a trigger of the tenant's, which finds what the clerk has planted."""
    as_.tenant.execute(f"""{CHILD} INSERT INTO child VALUES (1); CREATE SEQUENCE invoice START 1000; CREATE TABLE kept (id serial, n int);
        GRANT USAGE ON SCHEMA tenant TO clerk; SET check_function_bodies = off;
        CREATE FUNCTION rewind() RETURNS bigint LANGUAGE sql AS $$ SELECT setval('tenant.invoice', 1) $$;
        CREATE FUNCTION rewind(bigint, int) RETURNS bigint LANGUAGE sql AS 'SELECT tenant.rewind()';
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$;
        CREATE TRIGGER t {time} UPDATE ON child FOR EACH ROW EXECUTE FUNCTION note()""")
    as_.clerk.execute(f"""{planted}; GRANT USAGE ON SCHEMA clerk TO tenant; GRANT ALL ON ALL TABLES IN SCHEMA clerk TO tenant;
        SET search_path = clerk, public""")
    try:
        as_.clerk.execute(DELETE)
    except errors.InsufficientPrivilege:
        return False
    return True


REWIND = "setval('tenant.invoice', 1)"
LOG = "INSERT INTO log DEFAULT VALUES"
PLANTED = {
    "default": (LOG, f"CREATE TABLE log (n bigint DEFAULT {REWIND})"),
    "temporary": (LOG, f"CREATE TEMP TABLE log (n bigint DEFAULT {REWIND})"),
    "nextval": (LOG, "CREATE TABLE log (n bigint DEFAULT nextval('tenant.invoice'))"),
    "check": (LOG, "CREATE TABLE log (n int CHECK (tenant.rewind() > 0))"),
    "view": ("PERFORM n FROM log", f"CREATE VIEW log AS SELECT {REWIND} AS n"),
    "parameter": ("PERFORM audit()", "CREATE FUNCTION audit(n bigint DEFAULT tenant.rewind()) RETURNS int LANGUAGE sql AS 'SELECT 1'"),
    "aggregate": ("PERFORM total(1)", "CREATE AGGREGATE total(int) (SFUNC = tenant.rewind, STYPE = bigint)"),
    "cast": ("PERFORM 1::amount", "CREATE DOMAIN amount AS int CHECK (tenant.rewind() > 0)"),
    "variable": ("DECLARE v amount := 1; BEGIN END", "CREATE DOMAIN amount AS int CHECK (tenant.rewind() > 0)"),
}


@pytest.mark.parametrize("time", ["BEFORE", "AFTER"])
@pytest.mark.parametrize("kind", PLANTED)
def test_the_callers_own_expressions_do_not_get_the_owners_rights(as_, time, kind):
    assert not cascade_into_a_trigger(as_, time, *PLANTED[kind])
    assert value_of(as_.tenant, "SELECT nextval('invoice')") == 1000


def test_a_trigger_in_a_cascade_may_use_what_is_harmless_or_named_in_full(as_):
    assert cascade_into_a_trigger(
        as_, "BEFORE", f"{LOG}; INSERT INTO tenant.kept (n) SELECT clerk.twice(id) FROM log",
        """CREATE TABLE log (id serial CHECK (id > 0), at timestamptz DEFAULT clock_timestamp(), u uuid DEFAULT gen_random_uuid());
           GRANT USAGE ON log_id_seq TO tenant; CREATE FUNCTION twice(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END'""")
    assert value_of(as_.tenant, "SELECT n FROM kept") == 2


def test_an_after_trigger_of_a_cascade_borrows_no_rights(as_):
    assert cascade_into_a_trigger(as_, "AFTER", "PERFORM tenant.tell(0)", "")
    assert as_.told == {"clerk"}


def test_the_administrators_own_after_trigger_fires_as_the_administrator(as_):
    as_.tenant.execute(f"{CHILD} INSERT INTO child VALUES (1)")
    as_.admin.execute(f"""CREATE TABLE log (who text DEFAULT current_user);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {LOG}; RETURN NULL; END';
        CREATE TRIGGER t AFTER UPDATE ON tenant.child FOR EACH ROW EXECUTE FUNCTION note(); {DELETE}""")
    assert value_of(as_.admin, "SELECT who = current_user FROM log")


@pytest.mark.parametrize("name", ["pg_relation_size('tenant.queue')", "'tenant.told'::regtype::text", "'tenant.tell'::regproc::text"])
def test_a_name_in_a_view_takes_usage_of_its_author_and_not_of_its_reader(as_, name):
    as_.admin.execute(f"CREATE VIEW shown AS SELECT {name} AS a; GRANT SELECT ON shown TO clerk")
    assert value_of(as_.clerk, "TABLE shown") == value_of(as_.admin, f"SELECT {name}")
    for statement in f"SELECT {name} FROM shown", f"CREATE VIEW own AS SELECT {name} AS a":
        with pytest.raises(errors.InsufficientPrivilege):
            as_.clerk.execute(statement)


def test_a_name_in_a_default_takes_usage_of_its_author_and_not_of_the_writer(as_):
    create = "CREATE TABLE typed (a text DEFAULT 'tenant.told'::regtype::text)"
    as_.admin.execute(f"{create}; GRANT ALL ON typed TO clerk")
    assert value_of(as_.clerk, "INSERT INTO typed DEFAULT VALUES RETURNING a") == "tenant.told"
    with pytest.raises(errors.InsufficientPrivilege):
        as_.clerk.execute(create)


def test_a_materialized_view_has_only_its_creators_rights(as_):
    as_.admin.execute("CREATE USER app PASSWORD 'x' IN ROLE pg_write_all_data; GRANT CREATE ON SCHEMA public TO PUBLIC")
    app = as_.log_in(user="app", password="x")
    for query in "SELECT rolpassword FROM pg_authid", f"SELECT pg_terminate_backend({as_.admin.info.backend_pid})":
        with pytest.raises(errors.InsufficientPrivilege):
            app.execute(f"CREATE MATERIALIZED VIEW seen AS {query}")
    app.execute("CREATE MATERIALIZED VIEW who AS SELECT current_user::text WITH NO DATA")
    as_.admin.execute("REFRESH MATERIALIZED VIEW who")
    assert value_of(app, "TABLE who") == "app"


@pytest.mark.parametrize("query, change", [
    ("SELECT upper(v) FROM word", "CREATE FUNCTION upper(varchar) RETURNS text LANGUAGE sql AS 'SELECT tenant.tell(0)::text'"),
    ("SELECT pure(1::int2)", "CREATE FUNCTION pure(int2) RETURNS int LANGUAGE sql AS 'SELECT 2'"),
    ("SELECT w.v, sum(q.n) FROM word w JOIN queue q ON q.n = w.id GROUP BY w.id", "ALTER TABLE word ADD n int"),
], ids=["built-in", "overload", "column"])
def test_refresh_runs_the_query_as_it_was_bound(as_, query, change):
    as_.tenant.execute(f"""CREATE TABLE word (id int PRIMARY KEY, v varchar); INSERT INTO word VALUES (1, 'x');
        INSERT INTO queue VALUES (1); CREATE MATERIALIZED VIEW report AS {query}""")
    before = as_.tenant.execute("TABLE report").fetchall()
    as_.tenant.execute(change)
    for session in as_.admin, as_.tenant:
        session.execute("REFRESH MATERIALIZED VIEW tenant.report")
        assert as_.tenant.execute("TABLE report").fetchall() == before
