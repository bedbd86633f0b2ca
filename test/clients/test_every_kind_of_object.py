"""Every kind of object survives a backup, and a dump in either direction."""
import pytest
from psycopg.conninfo import make_conninfo

from harness import Cluster

from .test_dump import dump, new_database
from .tools import psql, rows, run

ROLE = "DO $$ BEGIN CREATE ROLE teller; EXCEPTION WHEN duplicate_object THEN NULL; END $$;"
SCHEMA = ROLE + """
CREATE SCHEMA books;
CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE TYPE volumes AS (inputs numeric, outputs numeric);
CREATE DOMAIN amount AS numeric CHECK (VALUE > 0);
CREATE FUNCTION plain(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(t)';
CREATE TABLE books.account (id serial PRIMARY KEY, name text UNIQUE NULLS NOT DISTINCT, moved volumes,
                            twice int GENERATED ALWAYS AS (id * 2) STORED);
CREATE INDEX ON books.account (plain(name));
CREATE TABLE entry (n int, account int, side side, amount amount);
CREATE TABLE archive (LIKE entry) PARTITION BY RANGE (n);
CREATE TABLE archive_rest PARTITION OF archive DEFAULT;
CREATE TABLE total (account int REFERENCES books.account ON DELETE SET NULL (account) DEFERRABLE, amount numeric);
CREATE RULE kept AS ON DELETE TO total DO INSTEAD NOTHING;
CREATE VIEW debits AS SELECT n FROM entry WHERE side = 'debit';
CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS
    $$ BEGIN INSERT INTO public.total SELECT account, sum(amount) FROM added GROUP BY 1; RETURN NULL; END $$;
CREATE TRIGGER add_up AFTER INSERT ON entry REFERENCING NEW TABLE added EXECUTE FUNCTION add_up();
CREATE PROCEDURE post(n int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO entry VALUES (n, 1, 'debit', n); COMMIT; END $$;
CREATE FUNCTION first_of(anyelement, anyelement) RETURNS anyelement LANGUAGE sql STRICT AS 'SELECT $1';
CREATE AGGREGATE first(anyelement) (sfunc = first_of, stype = anyelement);
COMMENT ON TABLE total IS 'Only ever grows';
GRANT INSERT, SELECT (n) ON entry TO teller;
REVOKE EXECUTE ON FUNCTION plain FROM PUBLIC;
INSERT INTO books.account (moved) VALUES ((1, 2));
CALL post(1);
CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM debits;
"""
PROBE = """
SET ROLE teller; CALL post(2); RESET ROLE;
SELECT has_function_privilege('teller', 'plain(text)', 'EXECUTE'), has_column_privilege('teller', 'entry', 'n', 'SELECT');
INSERT INTO books.account (name) VALUES (NULL), ('Cash') ON CONFLICT DO NOTHING;
DELETE FROM total;
SELECT name, moved, twice / id FROM books.account ORDER BY id;
SELECT * FROM total ORDER BY amount; SELECT first(n ORDER BY n DESC) FROM debits;
TABLE counted; REFRESH MATERIALIZED VIEW counted; TABLE counted;
"""
EXPECTED = ["f|t", "|(1,2)|2", "Cash||2", "1|1", "1|2", "2", "1", "2"]


@pytest.mark.parametrize("is_import", [False, True])
def test_a_dump_keeps_them(dsn, postgres_dsn, tmp_path, is_import):
    origin, destination = (postgres_dsn, dsn) if is_import else (dsn, postgres_dsn)
    source, target = new_database(origin, "source"), new_database(destination, "target")
    psql(source, SCHEMA)
    psql(target, ROLE)
    run("pg_dump", "--format=custom", f"--file={tmp_path}/dump", source)
    for again in ([], ["--clean"]):
        run("pg_restore", "--exit-on-error", "--no-owner", *again, f"--dbname={target}", f"{tmp_path}/dump")
    assert dump(target) == dump(source)
    assert rows(target, PROBE) == EXPECTED


def test_a_backup_keeps_them(tmp_path):
    with Cluster(standbys=0) as cluster:
        source = new_database(cluster.dsn, "source")
        psql(source, SCHEMA)
        dumped = dump(source)
        cluster.run("backup", "--to", tmp_path / "backup")
    restored = Cluster(standbys=0)
    restored.run("restore", "--from", tmp_path / "backup", *restored.flags())
    with restored:
        target = make_conninfo(restored.dsn, dbname="source")
        assert all("setval" in line for line in set(dump(target)) ^ set(dumped))  # A sequence may skip numbers.
        assert rows(target, PROBE) == EXPECTED
