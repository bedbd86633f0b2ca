"""Generated grants, memberships and changes of owner allow and refuse the same as in PostgreSQL, and the catalog shows the same."""
from random import Random

import pytest

from .twins import Statement, outcome_of

ROLES = ["ann", "bob", "cyd", '"Dee ""D"""']
COLUMNS = ["id", "x", "y"]
OURS = "('ann', 'bob', 'cyd', 'Dee \"D\"', 'boss')"
SETUP = """CREATE SCHEMA s AUTHORIZATION ann; GRANT USAGE ON SCHEMA s TO PUBLIC; GRANT CREATE ON SCHEMA s TO bob
SET search_path = s; SET ROLE ann
CREATE TABLE t (id int PRIMARY KEY, x int, y int); CREATE TABLE u (id int PRIMARY KEY, x serial, y int)
CREATE DOMAIN cents AS int CHECK (VALUE > 0); CREATE TABLE k (id cents PRIMARY KEY, up int REFERENCES k CHECK (up > 0), tags text[])
CREATE SEQUENCE q; CREATE TYPE mood AS ENUM ('calm'); CREATE VIEW v AS SELECT id, x, y + 1 AS y FROM t
CREATE FUNCTION as_owner() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user || count(x)::text FROM s.t'
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; SET ROLE bob
CREATE FUNCTION as_caller() RETURNS text LANGUAGE plpgsql AS 'BEGIN PERFORM y FROM s.u; RETURN s.as_owner() || current_user; END'
CREATE VIEW w AS SELECT v.id, u.x, 3 AS y FROM v JOIN u USING (id); RESET ROLE"""
STATE = [
    "SELECT relname, pg_get_userbyid(relowner), item FROM pg_class LEFT JOIN"
    " unnest(coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::\"char\", relowner))::text[]) item ON true"
    " WHERE relnamespace = 's'::regnamespace",
    "SELECT relname, attname, attacl::text FROM pg_attribute JOIN pg_class c ON c.oid = attrelid"
    " WHERE relnamespace = 's'::regnamespace AND attacl IS NOT NULL AND NOT attisdropped",
    "SELECT pg_get_userbyid(nspowner), nspacl::text FROM pg_namespace WHERE nspname = 's'",
    "SELECT pg_get_userbyid(typowner), coalesce(typacl, acldefault('T', typowner))::text FROM pg_type WHERE typname = 'mood'",
    "SELECT defaclrole::regrole, defaclnamespace::regnamespace, defaclobjtype, grantee::regrole, privilege_type, is_grantable"
    " FROM pg_default_acl LEFT JOIN aclexplode(nullif(defaclacl, '{}')) ON true",
    f"SELECT roleid::regrole, member::regrole, admin_option FROM pg_auth_members WHERE pg_get_userbyid(member) IN {OURS}",
    f"SELECT rolname, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolconnlimit, rolvaliduntil"
    f" FROM pg_roles WHERE rolname IN {OURS}",
    "SELECT proname, proowner::regrole, coalesce(proacl, acldefault('f', proowner))::text FROM pg_proc"
    " WHERE pronamespace = 's'::regnamespace",
    "SELECT table_name FROM information_schema.tables WHERE table_schema = 's'",
    "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 's'",
    "SELECT sequence_name FROM information_schema.sequences",
    "SELECT grantor, grantee, table_name, privilege_type, is_grantable FROM information_schema.role_table_grants WHERE table_schema = 's'",
    "SELECT DISTINCT grantor, grantee, table_name, column_name, privilege_type, is_grantable"
    " FROM information_schema.column_privileges WHERE table_schema = 's'",
    "SELECT grantor, grantee, object_name, object_type, is_grantable FROM information_schema.usage_privileges"
    " WHERE object_schema = 's' AND grantee <> grantor",  # PostgreSQL overlooks the owner of a sequence that has no grants.
    f"SELECT * FROM information_schema.applicable_roles WHERE grantee IN {OURS}",
]


class Generator:
    def __init__(self, random):
        self.random, self.pick = random, random.choice

    def some(self, choices):
        return ", ".join(self.random.sample(choices, self.random.randint(1, 2)))

    def maybe(self, text, odds=3):
        return self.pick([text] + (odds - 1) * [""])

    def grant_or_revoke(self, what):
        grantees = self.some(ROLES + ["PUBLIC", "CURRENT_USER"])
        if self.random.random() < 0.6:
            return f"GRANT {what} TO {grantees} {self.maybe('WITH GRANT OPTION', 2)}"
        return f"REVOKE {self.maybe('GRANT OPTION FOR')} {what} FROM {grantees} {self.maybe('CASCADE', 2)}"

    def change(self):
        role, other, relation = self.pick(ROLES), self.pick(ROLES), self.pick("tuvwn")
        on_tables = self.pick(["ALL"] + 3 * [self.some(["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER"])])
        on_columns = f"{self.pick(['SELECT', 'SELECT', 'INSERT', 'UPDATE', 'REFERENCES', 'ALL'])} ({self.some(COLUMNS)})"
        on_sequences = self.some(["USAGE", "SELECT", "UPDATE"])
        future = self.pick([f"{on_tables} ON TABLES", f"{on_sequences} ON SEQUENCES"])
        owned = self.pick([f"{'VIEW' if relation in 'vw' else 'TABLE'} {relation}", "SEQUENCE q", "TYPE mood", "SCHEMA s",
                           "FUNCTION as_owner"])
        attribute = self.pick(["INHERIT", "INHERIT", "NOINHERIT", "CREATEROLE", "NOCREATEROLE", "NOCREATEROLE", "CREATEDB", "LOGIN",
                               "CONNECTION LIMIT 3", "VALID UNTIL '2040-01-01'", "PASSWORD NULL"])
        return self.pick([
            *4 * [self.grant_or_revoke(f"{on_tables} ON {relation}"), self.grant_or_revoke(f"{on_columns} ON {relation}")],
            self.grant_or_revoke(f"{on_sequences} ON SEQUENCE {self.pick(['q', 'u_x_seq'])}"),
            self.grant_or_revoke(self.pick([f"{self.some(['USAGE', 'CREATE'])} ON SCHEMA s", "USAGE ON TYPE mood"])),
            self.pick(["GRANT USAGE ON SCHEMA s TO PUBLIC", f"GRANT SELECT ON ALL SEQUENCES IN SCHEMA s TO {role}"]),
            f"ALTER DEFAULT PRIVILEGES {self.maybe('FOR ROLE ' + role)} {self.maybe('IN SCHEMA s', 2)} {self.grant_or_revoke(future)}",
            self.grant_or_revoke(f"EXECUTE ON FUNCTION {self.pick(['as_owner', 'as_caller()', 'pass'])}"),
            f"GRANT {role} TO {other} {self.maybe('WITH ADMIN OPTION')}",
            *2 * [f"REVOKE {self.maybe('ADMIN OPTION FOR')} {role} FROM {self.some(ROLES)}"],
            f"ALTER ROLE {role} {attribute}",
            self.pick(3 * [f"COMMENT ON {owned} IS NULL; ALTER {owned} OWNER TO {role}"] + [f"REASSIGN OWNED BY {role} TO {other}"]),
        ])

    def use(self):
        table, relation, other = self.pick("tu"), self.maybe("s.") + self.pick("tuvw"), self.pick("tuvw")
        column, another, role = self.pick(COLUMNS), self.pick(COLUMNS), self.pick(["ann", "bob", "public"])
        where, returning = f"WHERE {self.pick(['false', f'{another} < 0'])}", self.maybe(f"RETURNING {self.pick([*COLUMNS, '*', '1'])}")
        conflict = self.pick(["DO NOTHING", "(id) DO NOTHING", f"ON CONSTRAINT {table}_pkey DO NOTHING", "(id) DO UPDATE SET y = 1",
                              f"(id) DO UPDATE SET y = excluded.{another}"])
        privilege = self.pick(["SELECT", "INSERT", "UPDATE"]) + self.maybe(" WITH GRANT OPTION")
        return self.pick([
            f"SELECT {self.pick([column, '*', 'count(*)', 'to_json(r)::text'])} FROM {relation} r",
            f"SELECT a.{column} FROM {relation} a {self.pick(['', 'LEFT', 'FULL'])} JOIN {other} b USING ({another})",
            f"SELECT (SELECT count(*) FROM {other} b WHERE a.{column} > 0) FROM {relation} a ORDER BY a.{another}",
            f"SELECT 1 FROM (SELECT {column} FROM {relation}) a",
            f"SELECT {column} FROM {relation} FOR {self.pick(['UPDATE', 'KEY SHARE'])}",
            f"INSERT INTO {table} {self.pick(['VALUES (1)', '(id, x) VALUES (2, 2)', '(id, y) SELECT 3, 3'])} ON CONFLICT {conflict} "
            f"{self.maybe('RETURNING y')}",
            f"UPDATE {table} SET {column} = {self.pick(['1', another])} {where} {returning}",
            f"DELETE FROM {table} {where} {returning}",
            f"WITH gone AS (DELETE FROM {table} {where}) SELECT 1",
            f"SELECT {self.maybe('s.')}{self.pick(['as_owner', 'as_caller'])}()",
            f"CREATE TRIGGER g BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION pass(); "
            + self.pick([f"DROP TRIGGER g ON {table}", "SELECT 1 / 0"]),
            self.pick(["EXECUTE reading", "EXECUTE writing"]),
            self.pick([f"TRUNCATE {table}", f"ALTER TABLE {table} ALTER y DROP DEFAULT", f"CREATE INDEX i ON {table} (y); DROP INDEX i"]),
            f"LOCK {relation} IN {self.pick(['ACCESS SHARE', 'ROW SHARE', 'ROW EXCLUSIVE', 'EXCLUSIVE'])} MODE; SELECT 1",
            self.pick(["SELECT nextval('q')", "SELECT setval('s.q', 5)", "SELECT last_value FROM q", "SELECT currval('q')"]),
            self.pick(["DROP TABLE n", f"CREATE TABLE n (id serial, x {self.pick(['int', 'mood'])}, y int)",
                       f"CREATE TABLE child (id int REFERENCES {table}); DROP TABLE child"]),
            f"SELECT has_table_privilege('{role}', '{other}', '{privilege}'), has_any_column_privilege('{other}', '{privilege}'),"
            f" has_column_privilege('{other}', '{column}', '{privilege}'), has_schema_privilege('s', 'CREATE')",
            "SELECT current_user, session_user, pg_has_role('ann', 'USAGE'), pg_has_role('bob', 'cyd', 'MEMBER WITH ADMIN OPTION')",
        ])


def check_but_for_order(twins, text):
    """Of two errors, PostgreSQL finds the missing privilege first. And it refuses some of the REVOKEs that would change nothing."""
    statement = Statement(text)
    ours, theirs = twins.run(statement)
    is_excused = theirs.sqlstate == "42501" and (ours.sqlstate in ("42P01", "42P07") or "tableoid" in theirs.message)
    assert ours == theirs or is_excused, twins.report(statement, ours, theirs)


@pytest.fixture
def office(twins):
    """The two servers' first superusers have different names, so a third does the work."""
    twins.check("CREATE ROLE boss SUPERUSER; SET SESSION AUTHORIZATION boss;" + "".join(f"CREATE ROLE {role};" for role in ROLES))
    for line in SETUP.splitlines():
        assert twins.check(line).sqlstate is None
    yield twins
    twins.check("RESET SESSION AUTHORIZATION; DROP SCHEMA IF EXISTS s CASCADE")
    for role in *ROLES, "boss":
        assert twins.check(f"DROP OWNED BY {role}; DROP ROLE {role}").sqlstate is None


@pytest.mark.parametrize("part", range(3))
def test_generated_rights(office, seed, part):
    generator = Generator(Random(f"{seed} {part}"))
    office.check("PREPARE reading AS SELECT count(x) FROM v; PREPARE writing AS UPDATE t SET y = 2 WHERE false")
    for step in range(300):
        office.check(f"SET SESSION AUTHORIZATION {generator.pick([*ROLES, 'boss', 'boss'])}")
        check_but_for_order(office, generator.change())
        office.check(f"SET SESSION AUTHORIZATION {generator.pick(ROLES)}")
        if step % 4 == 0:
            office.check(f"SET ROLE {generator.pick(ROLES)}")
        for _ in range(4):
            check_but_for_order(office, generator.use())
        for query in STATE if step % 20 == 0 else STATE[:2]:
            office.check(query)


@pytest.mark.parametrize("grant", ["USAGE ON SCHEMA s", "SELECT ON k, v", "UPDATE (up) ON k", "DELETE ON k, v", "USAGE ON DOMAIN cents",
                                   "EXECUTE ON FUNCTION twice", "ann"])
def test_the_information_schema_shows_only_what_the_user_has_a_right_to(office, grant):
    assert not office.check(f"""SET ROLE ann; CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql AS 'SELECT 2 * n';
        CREATE TRIGGER guard BEFORE INSERT ON k FOR EACH ROW WHEN (NEW.up > 1) EXECUTE FUNCTION pass(); RESET ROLE;
        REVOKE ALL ON FUNCTION twice FROM PUBLIC; REVOKE ALL ON DOMAIN cents FROM PUBLIC;
        GRANT {grant} TO cyd; SET SESSION AUTHORIZATION cyd""").sqlstate
    for view, prefix, more in [
        ("check_constraints", "constraint", "upper(check_clause)"), ("constraint_column_usage", "table", "column_name"),
        ("constraint_table_usage", "table", "constraint_name"), ("domain_constraints", "domain", "domain_name"),
        ("domains", "domain", "domain_name"), ("element_types", "object", "object_name"), ("key_column_usage", "table", "column_name"),
        ("referential_constraints", "constraint", "constraint_name"), ("parameters", "specific", "parameter_name"),
        ("routines", "routine", "routine_definition"), ("table_constraints", "table", "constraint_type"),
        ("triggers", "trigger", "action_condition"), ("view_column_usage", "view", "column_name"),
        ("view_table_usage", "view", "table_name"), ("views", "table", "table_name || (view_definition IS NULL)"),
    ]:
        assert not office.check(f"SELECT ({more})::text AS x FROM information_schema.{view} WHERE {prefix}_schema = 's'").sqlstate


def test_a_role_is_dropped_once_nothing_is_left_to_it(office):
    for statement in [
            "CREATE ROLE leaver IN ROLE ann ROLE bob ADMIN cyd", "GRANT SELECT, UPDATE (x) ON t TO leaver WITH GRANT OPTION",
            "ALTER GROUP ann DROP USER leaver", "SET ROLE leaver; GRANT SELECT ON t TO cyd; RESET ROLE", "DROP ROLE leaver",
            "ALTER DEFAULT PRIVILEGES FOR ROLE leaver GRANT SELECT ON TABLES TO bob", "ALTER TABLE u OWNER TO leaver",
            "DROP OWNED BY leaver", *STATE, "DROP OWNED BY leaver CASCADE", *STATE, "DROP ROLE leaver", *STATE]:
        office.check(statement)


@pytest.mark.parametrize("inherits", ["INHERIT", "NOINHERIT"])
def test_a_member_takes_away_nothing_that_others_have_granted_to_its_group(office, inherits):
    for statement in [
            f"CREATE ROLE leaver; GRANT leaver TO cyd; ALTER ROLE cyd {inherits}", "GRANT SELECT, UPDATE (x) ON t TO leaver",
            "GRANT ALL ON SCHEMA public TO leaver", "SET SESSION AUTHORIZATION cyd; SET ROLE leaver; DROP OWNED BY leaver",
            "RESET SESSION AUTHORIZATION", *STATE, "DROP OWNED BY leaver; DROP ROLE leaver", *STATE]:
        office.check(statement)


def test_bad_statements_fail_alike(office):
    for statement in [
            "GRANT flying ON t TO bob", "GRANT EXECUTE ON t TO bob", "GRANT USAGE ON t TO bob", "GRANT DELETE (x) ON t TO bob",
            "GRANT SELECT (nothing) ON t TO bob", "GRANT SELECT ON nothing TO bob", "GRANT SELECT ON t TO nobody",
            "GRANT SELECT ON t_pkey TO bob", "GRANT USAGE ON SEQUENCE t TO bob", "GRANT USAGE ON DOMAIN mood TO bob",
            "GRANT USAGE (x) ON SCHEMA s TO bob", "GRANT USAGE ON SCHEMA nothing TO bob", "GRANT CONNECT ON DATABASE nothing TO bob",
            "GRANT SELECT ON t TO bob GRANTED BY ann", "GRANT ann TO PUBLIC", "GRANT ann TO ann", "GRANT ann (x) TO bob",
            "ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT USAGE ON SCHEMAS TO bob",
            "ALTER DEFAULT PRIVILEGES GRANT SELECT (x) ON TABLES TO bob", "CREATE ROLE ann", "CREATE ROLE pg_mine",
            "CREATE ROLE r LOGIN NOLOGIN", "CREATE ROLE r CONNECTION LIMIT -2", "CREATE ROLE r VALID UNTIL 'never'",
            "ALTER ROLE nobody LOGIN", "ALTER ROLE pg_monitor LOGIN", "DROP ROLE nobody", "DROP ROLE boss", "DROP ROLE CURRENT_USER",
            "DROP ROLE ann", "SET ROLE nobody", "SET SESSION AUTHORIZATION nobody", "ALTER TABLE t OWNER TO PUBLIC",
            "ALTER SEQUENCE u_x_seq OWNER TO bob", "CREATE SEQUENCE mine OWNED BY t.x"]:
        assert office.check(statement).sqlstate is not None, statement


def test_a_user_without_rights_can_neither_replace_nor_probe(office):
    office.check("GRANT CREATE ON SCHEMA s TO cyd; SET SESSION AUTHORIZATION cyd")
    for statement in [
            "CREATE OR REPLACE VIEW v AS SELECT id, x, y FROM u",
            "CREATE OR REPLACE FUNCTION as_owner() RETURNS text LANGUAGE sql AS 'SELECT current_user::text'",
            "CREATE OR REPLACE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION pass()",
            "MERGE INTO t USING (SELECT 1) one ON true WHEN MATCHED THEN DO NOTHING"]:
        assert office.check(statement).sqlstate == "42501", statement


def test_an_error_shows_no_value_that_the_user_may_not_read(office):
    office.check("ALTER TABLE t ADD CHECK (y < 9), ADD UNIQUE (x, y); ALTER TABLE u ADD FOREIGN KEY (y) REFERENCES t;"
                 "INSERT INTO t VALUES (7771, 777, 1), (7772, 777, 2); INSERT INTO u VALUES (1, 1, 7771);"
                 "GRANT UPDATE (y), DELETE ON t TO cyd")
    for role, is_shown in ("ann", True), ("cyd", False):
        office.check(f"SET ROLE {role}")
        for statement in "UPDATE t SET y = 9", "UPDATE t SET y = 3", "DELETE FROM t":
            for server in office.spillway, office.postgres:
                outcome = outcome_of(server, Statement(statement))
                assert outcome.sqlstate.startswith("23") and ("777" in outcome.message) == is_shown, outcome


def test_default_privileges_of_nothing_are_the_usual_ones(office):
    office.check("SET ROLE ann; ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM ann; CREATE TABLE n (id int)")
    assert office.check("TABLE n").sqlstate is None


def test_no_detour_spares_a_right(office):
    assert not office.check("""CREATE FUNCTION signed(n int) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT md5('key' || n::text) $$;
        REVOKE ALL ON FUNCTION signed FROM PUBLIC; REVOKE ALL ON TYPE mood FROM PUBLIC; REVOKE ALL ON DOMAIN cents FROM PUBLIC;
        CREATE TABLE p (id int, risk text) PARTITION BY LIST (risk); GRANT SELECT (id) ON p TO bob;
        CREATE SCHEMA closed; CREATE TYPE closed.state AS ENUM ('open');
        CREATE TABLE closed.c (id int PRIMARY KEY CONSTRAINT up REFERENCES closed.c DEFERRABLE);
        SET ROLE bob; CREATE TABLE mine AS SELECT 1 n""").sqlstate
    for statement in [
            "SELECT id, tableoid FROM p", "ALTER TABLE mine ADD s text GENERATED ALWAYS AS (signed(n)) STORED",
            "CREATE INDEX ON mine (signed(n))", "CREATE INDEX ON mine (n) WHERE signed(n) > 'a'",
            "CREATE TABLE n AS SELECT 'calm'::mood", "CREATE VIEW n AS SELECT ARRAY['calm'::mood]",
            "CREATE MATERIALIZED VIEW n AS SELECT 1::cents", "PREPARE probe(closed.state) AS SELECT $1::text",
            "SET CONSTRAINTS closed.up DEFERRED", "ALTER FUNCTION as_caller LEAKPROOF"]:
        assert office.check(statement).sqlstate == "42501", statement


def test_a_refresh_needs_no_right_to_write(office):
    office.check("CREATE SCHEMA closed; CREATE MATERIALIZED VIEW closed.m AS TABLE t; ALTER MATERIALIZED VIEW closed.m OWNER TO cyd;"
                 "REVOKE ALL ON closed.m FROM cyd")
    assert office.check("REFRESH MATERIALIZED VIEW closed.m").sqlstate == "42501"
    assert office.check("GRANT SELECT ON t TO cyd; REFRESH MATERIALIZED VIEW closed.m").sqlstate is None
