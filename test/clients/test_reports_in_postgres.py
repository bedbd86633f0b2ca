"""Reports through postgres_fdw, set up exactly as docs/moving-data.md says."""
import contextlib

import psycopg
import pytest

from harness.marks import known_bug
from postgres import Postgres

from .test_postgres import example
from .tools import parts, psql


@pytest.fixture(scope="module")
def attach(cluster):
    cluster.sql("""CREATE TABLE payment (wallet bigint, id bigint PRIMARY KEY, amount bigint);
                   INSERT INTO payment SELECT n % 3, n, n FROM generate_series(1, 900) n;
                   CREATE TABLE account (owner text PRIMARY KEY, balance bigint);
                   INSERT INTO account VALUES ('alice', 1), ('bob', 2), ('Zoe', 4)""")
    variables = [f"--set={name}={value}" for name, value in parts(psycopg.conninfo.make_conninfo(**cluster.login())).items()]
    with Postgres() as postgres, contextlib.ExitStack() as connections:
        def attach(name, locale=""):
            psql(postgres.dsn, f"CREATE DATABASE {name} TEMPLATE template0 {locale}")
            dsn = psycopg.conninfo.make_conninfo(postgres.dsn, dbname=name)
            psql(dsn, example("Reports in PostgreSQL"), *variables)
            return connections.enter_context(psycopg.connect(dsn, autocommit=True))
        yield attach


@pytest.mark.parametrize("name, locale", [("control", ""), ("english", "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")], ids=["control", "english"])
@known_bug("clients 1", case="english")
def test_a_join_on_text_loses_no_rows(attach, name, locale):
    """Spillway sorts text by bytes, but its catalog gives text columns the collation "default". A PostgreSQL whose own
    default is not C therefore takes rows that Spillway has sorted to be in its own order, and feeds them to a merge
    join. The join silently returns no rows."""
    postgres = attach(name, locale)
    postgres.execute("CREATE TABLE customer (owner text PRIMARY KEY, city text); INSERT INTO customer VALUES ('alice'), ('bob')")
    report = postgres.execute("SELECT owner, balance FROM customer JOIN ledger.account USING (owner) ORDER BY owner")
    assert report.fetchall() == [("alice", 1), ("bob", 2)]


@known_bug("clients 6")
def test_postgres_does_what_spillway_lacks(attach):
    """The guide says that PostgreSQL "sends the WHERE clause to Spillway, and does the rest itself", for "SQL that Spillway
    does not have". It also sends aggregates, joins and its built-in functions, so these reports fail with 0A000."""
    postgres = attach("lacking")
    refused = []
    for report in ["SELECT stddev(amount) FROM ledger.payment",
                   "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM ledger.payment",
                   "SELECT a.id, b.id FROM ledger.payment a FULL JOIN ledger.payment b ON a.id = b.id + 1 ORDER BY 1, 2 LIMIT 1"]:
        try:
            postgres.execute(report)
        except psycopg.errors.FeatureNotSupported as error:
            refused.append(error.diag.message_primary)
    assert refused == []
