"""pg_dump and pg_restore move a database between Spillway and PostgreSQL, either way."""
import re

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from .tools import psql, rows, run

SCHEMA = r"""
CREATE SCHEMA books;
CREATE TYPE books.state AS ENUM ('open', 'it''s paid');
CREATE DOMAIN cents AS bigint DEFAULT 0 CHECK (VALUE >= 0);
CREATE SEQUENCE books.receipt START 100 INCREMENT 5;
CREATE TABLE wallet (id serial PRIMARY KEY, gone int, "Holder" varchar(40) NOT NULL UNIQUE, balance cents,
                     opened timestamptz DEFAULT now(), CHECK ("Holder" <> ''));
ALTER TABLE wallet DROP gone;
CREATE TABLE books.payment (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, wallet int REFERENCES wallet ON DELETE CASCADE,
                            state books.state DEFAULT 'open',
                            receipt bigint DEFAULT nextval('books.receipt'), details jsonb, tags text[], term interval);
CREATE INDEX ON books.payment (wallet, id DESC);
CREATE UNIQUE INDEX by_rail ON books.payment ((details ->> 'rail')) INCLUDE (receipt) WHERE state = 'open';
CREATE VIEW books.unpaid AS SELECT w."Holder", p.id FROM wallet w JOIN books.payment p ON p.wallet = w.id WHERE state = 'open';
CREATE VIEW a_summary AS SELECT count(*) AS payments FROM books.unpaid;
CREATE TYPE books.request AS (wallet int, state books.state);
CREATE FUNCTION books.due(days int DEFAULT 30) RETURNS interval LANGUAGE sql STABLE STRICT AS $$SELECT days * interval '1 day'$$;
ALTER TABLE books.payment ALTER term SET DEFAULT books.due(days => 14);
CREATE FUNCTION holders(VARIADIC books.request[]) RETURNS SETOF wallet LANGUAGE sql SECURITY DEFINER SET search_path = public
    AS 'SELECT wallet.* FROM wallet, unnest($1) r WHERE id = r.wallet';
CREATE VIEW a_holder AS SELECT id, books.due() FROM holders((1, 'open')::books.request);
CREATE FUNCTION tag() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.tags[1] := TG_ARGV[0]; RETURN NEW; END';
CREATE TRIGGER tag BEFORE INSERT OR UPDATE OF state ON books.payment FOR EACH ROW WHEN (NEW.tags IS NULL) EXECUTE FUNCTION tag('new');
CREATE CONSTRAINT TRIGGER off AFTER DELETE ON wallet INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tag();
ALTER TABLE wallet DISABLE TRIGGER off;
CREATE PROCEDURE count_up(INOUT n cents) LANGUAGE plpgsql AS 'BEGIN n := n + 1; END';
COMMENT ON FUNCTION tag IS 'For rows without tags';
COMMENT ON TABLE wallet IS 'One for each customer';
COMMENT ON COLUMN books.payment.term IS 'Until it is due';
INSERT INTO wallet ("Holder", balance, opened) VALUES ('Zoë', 5, '2026-01-01'), (E'tab\there\\', DEFAULT, NULL);
INSERT INTO books.payment (wallet, details, tags, term) VALUES (1, '{"rail": "sepa"}', '{a,"b c"}', '1 mon -2 days');
"""
PROBE = """
TABLE wallet; TABLE books.payment; TABLE a_summary;
INSERT INTO wallet ("Holder") VALUES ('new') RETURNING id, balance;
INSERT INTO books.payment (wallet) VALUES (3) RETURNING id, receipt, state, tags, term;
TABLE a_holder; CALL count_up(1);
"""


def new_database(dsn, name):
    psql(dsn, f"DROP DATABASE IF EXISTS {name}; CREATE DATABASE {name}")
    return make_conninfo(dsn, dbname=name)


def dump(dsn):
    """Without what names the server, and the layout of views."""
    text = run("pg_dump", "--no-owner", dsn)
    text = re.sub(r"(?s)(CREATE (?:MATERIALIZED )?VIEW \S+) AS.*?;", r"\1", text)
    return [line for line in text.replace("VALUE ", "value ").splitlines()
            if line and not line.startswith(("--", "\\restrict", "\\unrestrict"))]


def test_a_dump_says_what_that_of_postgres_does(dsn, postgres_dsn):
    ours, theirs = (new_database(server, "source") for server in (dsn, postgres_dsn))
    for database in (ours, theirs):
        psql(database, SCHEMA)
    assert dump(ours) == dump(theirs)


@pytest.mark.parametrize("origin, destination", [("ours", "theirs"), ("theirs", "ours"), ("ours", "ours")])
def test_a_database_moves_whole(dsn, postgres_dsn, tmp_path, origin, destination):
    servers = {"ours": dsn, "theirs": postgres_dsn}
    source, target = new_database(servers[origin], "source"), new_database(servers[destination], "target")
    psql(source, SCHEMA)
    run("pg_dump", "--format=custom", f"--file={tmp_path}/dump", source)
    flags = [] if origin == destination else ["--no-owner"]
    for again in ([], ["--clean", "--single-transaction"]):
        run("pg_restore", "--exit-on-error", *flags, *again, f"--dbname={target}", f"{tmp_path}/dump")
    assert dump(target) == dump(source)
    assert rows(target, PROBE) == rows(source, PROBE)


def test_a_parallel_dump_shows_the_moment_of_an_exported_snapshot(dsn, postgres_dsn, tmp_path):
    source, target = new_database(dsn, "exported"), new_database(postgres_dsn, "exported")
    psql(source, SCHEMA)
    before = rows(source, "TABLE wallet; TABLE books.payment")
    with psycopg.connect(source) as exporter:
        [(name,)] = exporter.execute("SELECT pg_export_snapshot()").fetchall()
        psql(source, "DELETE FROM wallet WHERE id = 1")
        run("pg_dump", "--jobs=3", "--format=directory", f"--snapshot={name}", f"--file={tmp_path}/dump", source)
    run("pg_restore", "--no-owner", f"--dbname={target}", f"{tmp_path}/dump")
    assert rows(target, "TABLE wallet; TABLE books.payment") == before


PARTITIONS = """
CREATE SCHEMA old;
CREATE TYPE rail AS ENUM ('card', 'sepa', 'swift');
CREATE TABLE wallet (id int PRIMARY KEY);
CREATE TABLE entry (id bigserial, gone int, at timestamptz, wallet int REFERENCES wallet, amount int CHECK (amount <> 0),
                    PRIMARY KEY (id, at)) PARTITION BY RANGE (at);
ALTER TABLE entry DROP gone;
CREATE INDEX ON entry (wallet) WHERE amount > 0;
CREATE TABLE old.entry PARTITION OF entry (amount DEFAULT 1) FOR VALUES FROM (MINVALUE) TO ('2026-01-01');
CREATE TABLE entry_rest PARTITION OF entry DEFAULT;
CREATE TABLE fee (id int GENERATED ALWAYS AS IDENTITY, rail rail) PARTITION BY LIST (rail);
CREATE TABLE bank_fee PARTITION OF fee FOR VALUES IN ('swift', 'sepa', NULL);
INSERT INTO entry (at, amount) VALUES ('2025-05-05', 1), ('2026-05-05', 2);
COPY fee (rail) FROM STDIN;
sepa
\\N
\\.
"""
PARTITIONS_PROBE = """
INSERT INTO old.entry (at) VALUES ('2020-01-01'); INSERT INTO fee (rail) VALUES ('swift');
SELECT tableoid::regclass, * FROM entry ORDER BY id; SELECT tableoid::regclass, * FROM fee ORDER BY id;
"""


def test_partitions_are_dumped_and_described_as_in_postgres(dsn, postgres_dsn):
    ours, theirs = (new_database(server, "source") for server in (dsn, postgres_dsn))
    for database in (ours, theirs):
        psql(database, PARTITIONS)
    assert dump(ours) == dump(theirs)
    for command in [r"\d+ entry", r"\d+ old.entry", r"\d+ entry_rest", r"\d+ *fee", r"\d+ entry_pkey", r"\d entry_rest_pkey",
                    r"\dP", r"\dt", r"\di"]:
        script = f"SET TIME ZONE 'Asia/Tokyo';\n{command}"
        assert psql(ours, script) == psql(theirs, script).replace("postgres", "spillway"), command


@pytest.mark.parametrize("is_import", [False, True])
def test_partitions_move_whole(dsn, postgres_dsn, is_import):
    origin, destination = (postgres_dsn, dsn) if is_import else (dsn, postgres_dsn)
    source, target = new_database(origin, "source"), new_database(destination, "target")
    psql(source, PARTITIONS)
    psql(target, run("pg_dump", "--no-owner", source))
    assert dump(target) == dump(source)
    assert rows(target, PARTITIONS_PROBE) == rows(source, PARTITIONS_PROBE)


def test_publications_are_dumped_and_described_as_in_postgres(dsn, postgres_dsn):
    ours, theirs = (new_database(server, "source") for server in (dsn, postgres_dsn))
    for database in (ours, theirs):
        psql(database, """SET client_min_messages = error;
            CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int); CREATE TABLE c (id int); ALTER TABLE b REPLICA IDENTITY FULL;
            CREATE PUBLICATION everything FOR ALL TABLES WITH (publish_via_partition_root);
            CREATE PUBLICATION public FOR TABLE a, c WITH (publish = 'insert, delete');
            ALTER PUBLICATION public ADD TABLE b; DROP TABLE c;
            ALTER TABLE a ADD gone int, ADD secret text, ADD amount int; ALTER TABLE a DROP gone;
            CREATE PUBLICATION narrow FOR TABLE a (amount, id), b""")
    assert dump(ours) == dump(theirs)
    for command in [r"\dRp", r"\d a", r"\d+ b", "SELECT * FROM pg_publication_tables ORDER BY 1, 3"]:
        assert psql(ours, command) == psql(theirs, command).replace("postgres", "spillway"), command


@pytest.mark.parametrize("schema", [
    pytest.param("""CREATE FUNCTION fee(numeric) RETURNS int LANGUAGE sql AS 'SELECT 1';
                    CREATE VIEW v AS SELECT fee(100);
                    CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT 2'""",
                 id="overload"),
    pytest.param("""CREATE TABLE account (id int PRIMARY KEY, name text); CREATE TABLE entry (account int, amount int);
                    INSERT INTO account VALUES (1, 'cash'); INSERT INTO entry VALUES (1, 5);
                    CREATE VIEW v AS SELECT a.id, a.name, sum(amount) FROM account a JOIN entry e ON e.account = a.id GROUP BY a.id;
                    ALTER TABLE account ADD amount int""",
                 id="new column"),
    pytest.param("""CREATE TABLE t (id int PRIMARY KEY, name text);
                    CREATE FUNCTION one() RETURNS t LANGUAGE sql AS $$SELECT 1, 'cash'$$;
                    CREATE VIEW v AS SELECT (one()).name; ALTER TABLE t RENAME name TO title""",
                 id="renamed field")])
def test_a_restored_view_means_what_it_meant_before_a_migration(dsn, schema):
    source, target = new_database(dsn, "migrated"), new_database(dsn, "restored")
    psql(source, schema)
    psql(target, run("pg_dump", source))
    assert rows(target, "TABLE v") == rows(source, "TABLE v")


def test_a_view_whose_polymorphic_call_was_overloaded_is_restored_as_in_postgres(dsn, postgres_dsn):
    """SQL cannot write that call any more, so PostgreSQL's own restored view calls the overload."""
    for server in dsn, postgres_dsn:
        source, target = new_database(server, "migrated"), new_database(server, "restored")
        psql(source, """CREATE FUNCTION fee(anyelement) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE VIEW v AS SELECT fee(100);
                        CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT 2'""")
        psql(target, run("pg_dump", source))
        assert rows(source, "TABLE v") + rows(target, "TABLE v") == ["1", "2"]


def test_binary_copy_moves_an_array_of_an_enum(dsn, postgres_dsn, tmp_path):
    schema = "CREATE TYPE tag AS ENUM ('new'); CREATE TABLE item (tags tag[]);"
    psql(postgres_dsn, f"{schema} INSERT INTO item VALUES ('{{new}}');\n\\copy item TO '{tmp_path}/items' (FORMAT binary)")
    assert rows(new_database(dsn, "copied"), f"{schema}\n\\copy item FROM '{tmp_path}/items' (FORMAT binary)\nTABLE item") == ["{new}"]
