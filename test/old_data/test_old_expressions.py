"""What 0.3.0 has stored by expressions that it computed otherwise (src/sql/repair/index_upgrade.h).

To write the fixtures, run `python3 -m old_data.test_old_expressions` in test/ as root, with SPILLWAY set to the program of that version."""
import json
import tarfile
import tempfile
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, eventually, noise
from harness.marks import needs_root
from harness.rig import private_network
from operations.test_standby_reads import first_reader

from .fixture import HERE, PORT

RULES_FIXTURE = HERE / "expressions" / "rules.tar.xz"
FULL_LOG_FIXTURE = HERE / "expressions" / "full-log.tar.xz"
CENTS = """CREATE DOMAIN price AS numeric(12, 2);
    CREATE FUNCTION cents(v price) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT v * 100';"""
RULES = CENTS + """
    CREATE FUNCTION insist(v price) RETURNS bool LANGUAGE plpgsql
        AS 'BEGIN IF cents(v) >= 1000 THEN RAISE ''dear''; END IF; RETURN true; END';
    CREATE TABLE cap AS SELECT 1000 AS cents;
    CREATE FUNCTION fits(v price) RETURNS bool LANGUAGE sql STABLE AS 'SELECT v * 100 < cents FROM cap';
    CREATE TABLE fee (day int, rate numeric CONSTRAINT below CHECK (cents(rate) < 1000) CONSTRAINT above CHECK (cents(rate) > 0))
        PARTITION BY LIST (day);
    CREATE TABLE fee_1 PARTITION OF fee FOR VALUES IN (1); CREATE TABLE fee_2 PARTITION OF fee FOR VALUES IN (2);
    INSERT INTO fee VALUES (1, 9.999), (2, 9.99);
    CREATE TABLE toll (rate numeric CONSTRAINT raises CHECK (insist(rate)) CONSTRAINT reads CHECK (fits(rate))
        CONSTRAINT half CHECK (fits(rate / 2)));
    INSERT INTO toll VALUES (9.999), (1);
    CREATE SCHEMA aside; CREATE TABLE aside.open AS SELECT true AS yes; SET search_path = public, aside;
    CREATE FUNCTION is_open() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE open); END';
    CREATE TABLE visit (n int CHECK (is_open())); INSERT INTO visit VALUES (1);
    CREATE SEQUENCE calls; CREATE FUNCTION counts() RETURNS bool LANGUAGE sql AS 'SELECT nextval(''calls'') > 0';
    CREATE TABLE counted (n int CHECK (counts())); INSERT INTO counted VALUES (1);
    CREATE DOMAIN later AS float8 CHECK (to_timestamp(VALUE) > now());
    CREATE TABLE offer (ends later); INSERT INTO offer VALUES (extract(epoch FROM now()) + 1);
    CREATE FUNCTION secret(numeric) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 > 0'; REVOKE ALL ON FUNCTION secret FROM PUBLIC;
    CREATE TABLE duty (rate numeric CHECK (secret(rate)) CONSTRAINT below CHECK (cents(rate) < 1000)); CREATE INDEX ON duty (secret(rate));
    INSERT INTO duty VALUES (9.999); CREATE ROLE clerk; ALTER TABLE duty OWNER TO clerk;
    CREATE DOMAIN cheap AS numeric CHECK (cents(VALUE) < 1000);
    CREATE TABLE bonus (id int PRIMARY KEY, rate cheap); INSERT INTO bonus VALUES (4, 9.999);
    CREATE TABLE tip (id int PRIMARY KEY, rate cheap, total numeric GENERATED ALWAYS AS (round(cents(rate), 1)) STORED);
    INSERT INTO tip VALUES (1, 1.25), (2, 9.999), (3, 1.239)"""
CARDS = CENTS + "CREATE TABLE card (day int, rate numeric) PARTITION BY LIST (day); CREATE INDEX ON card (cents(rate));" + "".join(
    f"CREATE TABLE card_{day} PARTITION OF card FOR VALUES IN ({day});" for day in range(365)
) + "INSERT INTO card SELECT 364, id + 0.239 FROM generate_series(1, 2000) id"
FULL = {"port": PORT, "standbys": 1, "memory_nodes": 0, "log_limit": "16MiB"}


def wait_until_healthy(cluster):
    eventually(lambda: cluster.status()["health"] == "healthy")


def restore_rules(tmp_path):
    with tarfile.open(RULES_FIXTURE) as fixture:
        fixture.extractall(tmp_path)
    cluster = Cluster(memory_nodes=0, standbys=0)
    cluster.run("restore", *cluster.flags(), "--from", tmp_path / "backup")
    return cluster


def test_no_old_row_breaks_a_rule_of_a_healthy_cluster(tmp_path):
    with restore_rules(tmp_path) as cluster, cluster.connect(dbname="shop") as shop:
        for complaint, remedy in (("id = '2' breaks the", "UPDATE tip SET rate = 9.99 WHERE id = 2"),
                                  ("id = '3' breaks the generation expression", "UPDATE tip SET total = DEFAULT WHERE id = 3"),
                                  ("id = '4' breaks the domain", "DELETE FROM bonus")):
            eventually(lambda wanted=complaint: wanted in json.dumps(cluster.status()))
            if "DEFAULT" in remedy:
                for read in "SELECT total FROM tip WHERE id = 3", "SELECT t::text FROM tip t", "UPDATE tip SET rate = total":
                    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match='generated column "total"'):
                        shop.execute(read)
                shop.execute("CREATE TABLE like_tip (LIKE tip INCLUDING ALL); SELECT id, rate FROM tip")
            shop.execute(remedy)
        wait_until_healthy(cluster)
        assert shop.execute("SELECT total::text FROM tip WHERE id = 3 UNION SELECT total::text FROM like_tip").fetchall() == [("124.0",)]
        invalid = shop.execute("SELECT conrelid::regclass::text, conname FROM pg_constraint WHERE NOT convalidated").fetchall()
        broken = [("duty", "below"), ("fee", "below"), ("fee_1", "below"), ("toll", "raises"), ("toll", "reads")]
        not_judged = [("counted", "counted_check"), ("duty", "duty_rate_check"), ("visit", "visit_check")]
        assert sorted(invalid) == sorted(broken + not_judged)
        assert 'constraint "counted_check": cannot execute nextval() in a read-only transaction' in cluster.logs()
        with pytest.raises(psycopg.errors.CheckViolation):
            shop.execute("INSERT INTO fee VALUES (1, 9.999)")


@needs_root
def test_an_upgrade_on_a_full_log_serves_reads_without_the_old_keys():
    with private_network():
        cluster = Cluster(**FULL)
        with tarfile.open(FULL_LOG_FIXTURE) as fixture:
            fixture.extractall(cluster.directory)
        with cluster:
            def on_both(text):
                answers = []
                for session in cluster.connect(), first_reader(cluster):
                    with session:
                        answers += session.execute(text).fetchall()
                return answers

            search = "SELECT rate::text FROM card_364 WHERE cents(rate) = 724"
            withdrawn = "SELECT count(*) FROM pg_index WHERE indcheckxmin"
            assert on_both(withdrawn) == 2 * [(365,)]
            assert on_both(search) == 2 * [("7.239",)]
            cluster.run("configure", "--no-archive")
            wait_until_healthy(cluster)
            assert on_both(withdrawn) == 2 * [(0,)]
            assert on_both(search) == 2 * [("7.239",)]


def write_rules(directory):
    with Cluster(memory_nodes=0, standbys=0) as old, tarfile.open(RULES_FIXTURE, "w:xz") as packed:
        old.sql("CREATE DATABASE shop")
        with old.connect(dbname="shop") as shop:
            shop.execute(RULES)
        old.run("backup", "--to", directory / "backup")
        packed.add(directory / "backup", "backup")


def write_full_log():
    with private_network(), Cluster(**FULL) as old, tarfile.open(FULL_LOG_FIXTURE, "w:xz") as packed:
        old.sql(CARDS + "; CREATE TABLE ballast (body text)")
        old.run("configure", "--archive", "/dev/null/archive")
        with pytest.raises(psycopg.errors.OperationalError), old.connect() as session:
            while True:
                session.execute(f"INSERT INTO ballast SELECT {noise(3000)} FROM generate_series(1, 5)")
        old.run("down")
        packed.add(old.directory, ".", filter=lambda entry: None if entry.name.endswith(".pid") or "/logs/" in entry.name else entry)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_rules(Path(scratch))
    write_full_log()
