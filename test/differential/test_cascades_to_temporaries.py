"""Another session's DROP ... CASCADE reaches temporary objects."""
import psycopg
import pytest

from .twins import Twins

ENUM, FUNCTION = "TYPE used AS ENUM ('open')", "FUNCTION used(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n + 1'"
PROBES = ["INSERT INTO draft (id) VALUES (7), (7), (-5)", "TABLE draft", "SELECT pg_temp.own('open')"]


@pytest.mark.parametrize("opening", ["SELECT 1", "BEGIN; SAVEPOINT s"])
@pytest.mark.parametrize("used, use", [
    (ENUM, "ALTER TABLE draft ADD s used DEFAULT 'open', ADD many used[]; CREATE INDEX ON draft (s, id)"),
    (ENUM, "ALTER TABLE draft ADD s used DEFAULT 'open' PRIMARY KEY"),
    (ENUM, "CREATE FUNCTION pg_temp.own(used) RETURNS int LANGUAGE sql AS 'SELECT 1'"),
    ("DOMAIN used AS int CHECK (VALUE > 0)", "ALTER TABLE draft ADD s used DEFAULT 1 UNIQUE"),
    ("SEQUENCE used", "ALTER TABLE draft ADD n int DEFAULT nextval('used'), ADD r oid, ALTER r SET DEFAULT 'pg_class'::regclass"),
    (FUNCTION, "ALTER TABLE draft ADD n int, ALTER n SET DEFAULT used(1), ADD CHECK (used(id) > 0) NOT VALID"),
    (FUNCTION, "DROP TABLE draft; CREATE TEMPORARY TABLE draft (id int, g int GENERATED ALWAYS AS (used(id)) STORED)"),
    (FUNCTION, "CREATE UNIQUE INDEX ON draft (used(id))")])
def test_what_depends_on_the_dropped_object_goes(twins, spillway_dsn, postgres_dsn, used, use, opening):
    twins.check(f"CREATE {used}")
    with psycopg.connect(spillway_dsn) as spillway, psycopg.connect(postgres_dsn) as postgres:
        owner = Twins(spillway, postgres)
        assert not owner.check(f"CREATE TEMPORARY TABLE draft (id int); INSERT INTO draft VALUES (1); {use}").sqlstate
        owner.check(opening)
        assert not twins.check(f"DROP {used.split()[0]} used CASCADE").sqlstate
        for statement in ["TABLE draft", *PROBES, "ROLLBACK", "BEGIN ISOLATION LEVEL SERIALIZABLE", *PROBES, "ROLLBACK", "DISCARD TEMP"]:
            owner.check(statement)


@pytest.mark.parametrize("first", ["LOCK other IN ACCESS SHARE MODE", "SHOW transaction_isolation", "NOTIFY somebody"])
def test_the_cascade_takes_no_snapshot_before_the_first_query(twins, spillway_dsn, postgres_dsn, first):
    twins.check(f"CREATE {ENUM}; CREATE TABLE other (n int)")
    with psycopg.connect(spillway_dsn) as spillway, psycopg.connect(postgres_dsn) as postgres:
        owner = Twins(spillway, postgres)
        owner.check("CREATE TEMPORARY TABLE draft (id int, s used)")
        owner.check("BEGIN ISOLATION LEVEL SERIALIZABLE")
        twins.check("DROP TYPE used CASCADE")
        owner.check(first)
        twins.check("INSERT INTO other VALUES (1)")
        for statement in "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "TABLE other", "TABLE draft", "COMMIT", "DISCARD TEMP":
            assert not owner.check(statement).sqlstate
