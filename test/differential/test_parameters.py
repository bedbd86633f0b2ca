"""A parameter whose type is a domain is rounded and checked as in PostgreSQL, however it has come by that type."""
import asyncio
import itertools

import asyncpg
import pytest
from psycopg import pq

from .twins import Statement

DOMAINS = {
    "amount": ("numeric(12, 2) CHECK (VALUE > 0)", ["1.239", "0.004", "-50", "1e10", "x"]),
    "small_amount": ("amount CHECK (VALUE < 10)", ["9.994", "9.995", "-1"]),
    "reference": ("varchar(6)", ["INV-10", "INV-1077", "INV-10  "]),
    "currency": ("char(3) NOT NULL", ["EU", "EURO"]),
    "second": ("timestamp(0)", ["2024-01-01 00:00:00.6"]),
    "pair": ("numeric(3, 1)[] CHECK (cardinality(VALUE) = 2)", ["{1.25,2}", "{1}"]),
    "even": ("int CHECK (is_even(VALUE))", ["2", "3"]),
}
USES = ["SELECT {p}", "SELECT 1 WHERE false AND {p} IS NULL", "SELECT * FROM t WHERE v = {p}",
        "SELECT (SELECT {p}), $1::text", "INSERT INTO said VALUES ({p}::text) RETURNING *", "DELETE FROM t WHERE v = {p} AND false",
        "SELECT same({p})"]
INFERRED = ["SELECT same($1), $1::text", "WITH gone AS (UPDATE t SET v = $1) SELECT $1::text",
            "WITH made AS (INSERT INTO t VALUES ($1) ON CONFLICT DO NOTHING) SELECT $1::text"]


def define(twins, domain):
    twins.check("CREATE FUNCTION is_even(n int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n % 2 = 0; END'")
    for name, (definition, _) in DOMAINS.items():
        twins.check(f'CREATE DOMAIN "{name}" AS {definition}')
    twins.check(f'CREATE TABLE t (v "{domain}" PRIMARY KEY); CREATE TABLE said (words text)')
    twins.check(f"INSERT INTO t VALUES ('{DOMAINS[domain][1][0]}')")
    twins.check(f"""CREATE FUNCTION same(v "{domain}") RETURNS text LANGUAGE sql AS 'SELECT v::text'""")
    return [*DOMAINS[domain][1], None]


def seen(result):
    rows = [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
    return result.error_field(pq.DiagnosticField.SQLSTATE), rows


@pytest.mark.parametrize("domain", DOMAINS)
def test_inferred_from_a_cast_or_a_call(twins, domain):
    values = define(twins, domain)
    for text, value in itertools.product([use.format(p=f'$1::"{domain}"') for use in USES] + INFERRED, values):
        twins.check(Statement(text, (value,)))


@pytest.mark.parametrize("domain", DOMAINS)
def test_the_arguments_and_results_of_functions(twins, domain):
    values = define(twins, domain)
    base = {"amount": "numeric", "small_amount": "numeric", "second": "timestamp", "pair": "numeric[]", "even": "int"}.get(domain, "text")
    functions = [f'(v "{domain}") RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN v; END$$',
                 f'(v "{domain}") RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT v::text$$',
                 f'(v {base}) RETURNS "{domain}" LANGUAGE sql AS $$SELECT v$$',
                 f'(v {base}) RETURNS "{domain}" LANGUAGE plpgsql AS $$BEGIN RETURN v; END$$',
                 f'(v {base}) RETURNS SETOF "{domain}" LANGUAGE plpgsql AS $$BEGIN RETURN NEXT v; END$$',
                 f'(v {base}) RETURNS TABLE (a "{domain}", b int) LANGUAGE sql AS $$SELECT v, 1$$',
                 f'(v {base}) RETURNS t LANGUAGE sql AS $$SELECT v$$',
                 f'(v {base}, OUT a "{domain}", OUT b int) LANGUAGE plpgsql AS $$BEGIN a := v; END$$']
    for number, function in enumerate(functions):
        twins.check(f"CREATE FUNCTION f{number} {function}")
        for value in values:
            twins.check(Statement(f"SELECT f::text FROM f{number}($1::{base}) f", (value,)))


@pytest.mark.parametrize("domain", DOMAINS)
def test_declared_by_prepare_also_once_the_plan_is_made_again(twins, domain):
    values = define(twins, domain)
    for number, use in enumerate([*USES, "SELECT 1"]):
        twins.check(f'PREPARE p{number} ("{domain}") AS {use.format(p="$1")}')
    for change in "SELECT", "CREATE INDEX ON t (v DESC); CREATE INDEX ON said (words)":
        twins.check(change)
        for number, value in itertools.product(range(len(USES) + 1), values):
            twins.check(f"EXECUTE p{number} ({'NULL' if value is None else repr(value)})")


@pytest.mark.parametrize("domain", DOMAINS)
def test_declared_by_its_oid_also_once_the_plan_is_made_again(twins, domain):
    values = define(twins, domain)

    def outcomes(connection):
        (oid,) = connection.execute(f"""SELECT '"{domain}"'::regtype::oid""").fetchone()
        names = [use.format(p="$1").encode() for use in [*USES, "SELECT 1"]]
        for name in names:
            connection.pgconn.prepare(name, name, [oid])
            assert connection.pgconn.describe_prepared(name).param_type(0) == oid
        for change in "SELECT", "CREATE INDEX ON t (v DESC); CREATE INDEX ON said (words)":
            connection.execute(change)
            for name, value in itertools.product(names, values):
                yield name, value, seen(connection.pgconn.exec_prepared(name, [value and value.encode()]))

    twins.spillway.autocommit = twins.postgres.autocommit = True
    assert list(outcomes(twins.spillway)) == list(outcomes(twins.postgres))


@pytest.mark.parametrize("body", [
    "OPEN c; LOOP FETCH c INTO r; EXIT WHEN NOT FOUND; END LOOP", "SELECT * INTO r FROM wallet WHERE false",
    "SELECT 'EUR', 1 INTO r WHERE false", "SELECT 'EUR', -1 INTO r", "FOR r IN SELECT * FROM wallet WHERE false LOOP END LOOP",
    "r.sum := -50", "r.sum := 1.239", "SELECT -50 INTO r.sum", "SELECT unit, 1 INTO r FROM outer_side()"])
def test_the_fields_of_a_row_variable(twins, body):
    define(twins, "amount")
    twins.check("CREATE TABLE wallet (unit currency, sum amount); INSERT INTO wallet VALUES ('EUR', 1)")
    twins.check("CREATE FUNCTION outer_side() RETURNS SETOF wallet LANGUAGE sql AS 'SELECT unit, sum FROM t LEFT JOIN wallet ON false'")
    twins.check("CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS "
                f"$$DECLARE r wallet; c CURSOR FOR TABLE wallet; BEGIN {body}; RETURN r; END$$")
    twins.check("SELECT f()")


def test_a_literal_is_checked_only_if_it_is_reached(twins):
    define(twins, "amount")
    twins.check("SELECT CASE WHEN '' = '' THEN NULL ELSE '-1'::amount END IS NULL")
    twins.check("UPDATE t SET v = '-1'::amount WHERE v = 77")


@pytest.mark.parametrize("row", ["ROW(-1)::t", "'(-1)'::t"])
def test_a_cast_to_the_rows_of_a_table_checks_its_domains(twins, row):
    define(twins, "amount")
    twins.check(f"SELECT ({row}).v")


def test_a_driver_that_asks_for_the_type_can_send_its_values(twins, cluster):
    define(twins, "reference")

    async def story():
        login = cluster.login()
        connection = await asyncpg.connect(database=login.pop("dbname"), **login)
        assert await connection.fetchval("SELECT v FROM t WHERE v = $1::reference", "INV-10") == "INV-10"
        with pytest.raises(asyncpg.StringDataRightTruncationError):
            await connection.fetchval("SELECT v FROM t WHERE v = $1::reference", "INV-1077")
        await connection.close()

    asyncio.run(story())
