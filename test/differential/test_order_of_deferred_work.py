"""Deferred checks of foreign keys take turns with deferred triggers, by row and then by name."""
import random

import pytest

TABLES = """CREATE TABLE a (id int PRIMARY KEY); CREATE SEQUENCE fired;
    CREATE TABLE b (id int PRIMARY KEY, a int REFERENCES a INITIALLY DEFERRED, note int DEFAULT 0); CREATE TABLE c (id int);
    CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('fired'); EXECUTE tg_argv[0]; RETURN NULL; END$$"""
SUPPLY = "INSERT INTO a VALUES (1) ON CONFLICT DO NOTHING"
ORPHAN = "INSERT INTO b VALUES (1, 1)"
OTHER = "INSERT INTO c VALUES (1)"


def trigger(name, event, statement=SUPPLY, mode="DEFERRED"):
    return f"""CREATE CONSTRAINT TRIGGER "{name}" AFTER {event} INITIALLY {mode} FOR EACH ROW EXECUTE FUNCTION run('{statement}')"""


SUPPLIER = trigger("z", "INSERT ON c")
# What is there before, and then the statements of one transaction.
STORIES = {
    "an earlier name": (trigger("A", "INSERT ON b"), ORPHAN),
    "a later name": (trigger("z", "INSERT ON b"), ORPHAN),
    "an earlier row": (trigger("z", "INSERT ON b"), "INSERT INTO b VALUES (0, NULL), (1, 1)"),
    "an earlier statement": (SUPPLIER, OTHER, ORPHAN),
    "a later statement": (SUPPLIER, ORPHAN, OTHER),
    "a child that changes": (SUPPLIER, ORPHAN, OTHER, "UPDATE b SET note = 1"),
    "a child that moves": (SUPPLIER, ORPHAN, OTHER, "UPDATE b SET id = 2"),
    "an inner statement": (f"{SUPPLIER}; {trigger('A', 'INSERT ON b', OTHER, 'IMMEDIATE')}", ORPHAN),
    "a parent back in time": (f"{SUPPLY}; {trigger('A', 'DELETE ON a')}; {ORPHAN}", "DELETE FROM a"),
    "a parent back too late": (f"{SUPPLY}; {trigger('z', 'DELETE ON a')}; {ORPHAN}", "DELETE FROM a"),
    "an orphan of a trigger": (trigger("y", "INSERT ON c", ORPHAN), OTHER),
    "an orphan between two triggers": (f"{SUPPLIER}; {trigger('y', 'INSERT ON c', ORPHAN)}", OTHER),
    "a trigger that settles the rest": (f"{SUPPLIER}; {trigger('y', 'INSERT ON c', 'SET CONSTRAINTS ALL IMMEDIATE')}", OTHER, ORPHAN),
    "many rows": (trigger("A", "INSERT ON b"), "INSERT INTO b SELECT n, 1 + n / 1500 FROM generate_series(1, 2000) n"),
}


def tell(twins, before, *statements):
    assert not twins.check(f"{TABLES}; {before}").sqlstate
    for statement in ("BEGIN", *statements, "COMMIT", "SELECT nextval('fired')", "TABLE a ORDER BY id", "TABLE b ORDER BY id"):
        twins.check(statement)


@pytest.mark.parametrize("end", ["SELECT", "SET CONSTRAINTS ALL IMMEDIATE"])
@pytest.mark.parametrize("name", STORIES)
def test_a_deferred_check_has_its_turn(twins, name, end):
    tell(twins, *STORIES[name], end)


def test_random_orphans_and_suppliers(twins, seed):
    choices = random.Random(seed)
    for _ in range(20):
        triggers = [trigger(name, f"INSERT ON {choices.choice('bc')}", SUPPLY.replace("1", choices.choice("12")),
                            choices.choice(["DEFERRED", "DEFERRED", "IMMEDIATE"])) for name in "AByz"]
        statements = [choices.choice([OTHER, f"INSERT INTO b VALUES ({n}, {choices.choice(['NULL', 1])}), (-{n}, {choices.choice('12')})"])
                      for n in range(1, 5)]
        tell(twins, "; ".join(triggers), *statements)
        twins.check("DROP TABLE a, b, c; DROP FUNCTION run; DROP SEQUENCE fired")


PARTITIONED = "PARTITION BY LIST (a); CREATE TABLE part PARTITION OF t DEFAULT"


@pytest.mark.parametrize("layout, rename", [
    ("", "ALTER TABLE t RENAME TO u"), ("", "ALTER TABLE t SET SCHEMA other"), ("", "ALTER TRIGGER late ON t RENAME TO later"),
    ("", "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a"), ("", "SAVEPOINT s; ALTER TABLE t RENAME TO u; ROLLBACK TO s"),
    (PARTITIONED, "ALTER TABLE part RENAME TO u"), (PARTITIONED, "ALTER TRIGGER late ON t RENAME TO later")])
def test_a_deferred_trigger_sees_the_names_of_the_time_when_it_fires(twins, layout, rename):
    twins.check(f"""CREATE SCHEMA other; CREATE TABLE seen (line text); CREATE TABLE t (a int, b int) {layout};
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO seen SELECT ROW(TG_NAME, TG_TABLE_SCHEMA, TG_TABLE_NAME, NEW.a, to_jsonb(NEW), OLD.a); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER late AFTER INSERT OR UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()""")
    assert not twins.check(f"BEGIN; INSERT INTO t VALUES (1, 2); UPDATE t SET b = 3; {rename}; COMMIT").sqlstate
    twins.check("TABLE seen")
