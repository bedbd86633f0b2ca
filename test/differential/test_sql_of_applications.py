"""Small pieces of SQL on which job queues, event stores and ledgers depend."""

import itertools

import psycopg
import pytest

from .twins import Statement, outcome_of

JOBS = (
    "CREATE TABLE job (id int PRIMARY KEY, queue int, amount int); INSERT INTO job VALUES (1, 1, 10), (2, 1, 20), (3, 2, NULL), (4, 3, 5)"
)


def test_an_aggregate_of_only_outer_columns_belongs_to_the_outer_query(twins):
    twins.check(JOBS)
    aggregates = [
        "sum(job.amount)",
        "count(job.id) FILTER (WHERE job.amount > 7)",
        "max(job.amount + job.id)",
        "array_agg(job.id ORDER BY job.id DESC)::text",
        "count(DISTINCT job.queue)",
        "count(*) FILTER (WHERE job.id > 1)",
        "sum(job.amount) + job.queue",
        "job.queue + sum(job.queue)",
        "sum(job.id) + job.id",
    ]
    subqueries = [
        "(SELECT {})",
        "(SELECT {} FROM job other WHERE other.id = 2)",
        "(SELECT {} FROM job other WHERE false)",
        "(SELECT count(*) || '-' || {} FROM job other)",
        "(SELECT count(*) FROM job other WHERE other.id::text < ({})::text)",
    ]
    queries = [
        "SELECT {} FROM job",
        "SELECT queue, {} FROM job GROUP BY queue",
        "SELECT queue FROM job GROUP BY queue HAVING {}::text > '2'",
        "SELECT id FROM job WHERE {} IS NULL",
        "SELECT {} FROM job WHERE false",
        "SELECT queue, {} FROM job GROUP BY ROLLUP (queue)",
    ]
    for query, subquery, aggregate in itertools.product(queries, subqueries, aggregates):
        twins.check(query.format(subquery.format(aggregate)))
    twins.check(
        "CREATE VIEW total AS SELECT queue, (SELECT sum(job.amount)) FROM job GROUP BY queue; ALTER TABLE job RENAME amount TO cents"
    )
    twins.check("TABLE total")


HEADS = """WITH head AS {} (SELECT min(id) AS id FROM job GROUP BY queue)
           SELECT job.id FROM job JOIN head USING (id) ORDER BY 1 FOR UPDATE SKIP LOCKED"""


@pytest.mark.parametrize("server", ["spillway_dsn", "postgres_dsn"])
@pytest.mark.parametrize("hint", ["", "MATERIALIZED"])
def test_for_update_locks_the_tables_beside_an_entry_of_with(request, server, hint):
    dsn = request.getfixturevalue(server)
    with psycopg.connect(dsn, autocommit=True) as one, psycopg.connect(dsn, autocommit=True) as other:
        one.execute(JOBS)
        with one.transaction():
            assert one.execute(HEADS.format(hint) + " LIMIT 1").fetchall() == [(1,)]
            assert other.execute(HEADS.format(hint)).fetchall() == [(3,), (4,)]
            assert one.execute(f"WITH few AS {hint} (SELECT id FROM job WHERE id = 2) SELECT id FROM few FOR UPDATE").fetchall() == [(2,)]
            assert other.execute("SELECT id FROM job WHERE id = 2 FOR UPDATE NOWAIT").fetchall() == [(2,)]
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                other.execute("WITH few AS (SELECT id FROM job) SELECT id FROM few FOR UPDATE OF few")
        one.execute("DROP TABLE job")


def test_a_types_name_as_a_function_is_stored_as_a_cast(twins):
    twins.check("CREATE TYPE phase AS ENUM ('new', 'done'); CREATE DOMAIN code AS text CHECK (VALUE <> '')")
    twins.check("""CREATE TABLE job (id int, phase phase DEFAULT phase('new') CHECK (phase <> phase('done') OR id > 1),
                note text CHECK (code(note) <> 'x'), token uuid DEFAULT uuid('00000000-0000-0000-0000-000000000001'))""")
    for text in [
        "ALTER TYPE phase RENAME TO stage",
        "ALTER TYPE stage RENAME VALUE 'new' TO 'fresh'",
        "INSERT INTO job (id) VALUES (1)",
        "INSERT INTO job VALUES (1, 'done')",
        "INSERT INTO job (note) VALUES ('')",
        "TABLE job",
        "DROP DOMAIN code",
        "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'job'::regclass",
    ]:
        twins.check(text)


CATEGORY = "CREATE OR REPLACE FUNCTION category(stream varchar) RETURNS varchar IMMUTABLE LANGUAGE plpgsql AS $${}$$"


@pytest.mark.parametrize(
    "body", ["BEGIN RETURN split_part(category.stream, '-', 1); END;", "\n-- Why.\nbegin\n  return(split_part($1, '-', 1)); /* ; */ end"]
)
def test_an_index_has_a_function_in_plpgsql_that_only_returns(twins, body):
    twins.check(CATEGORY.format(body))
    twins.check(
        "CREATE TABLE message (id int PRIMARY KEY, stream text);"
        "INSERT INTO message SELECT g, g % 50 || '-' || g FROM generate_series(1, 2000) g"
    )
    for text in [
        "CREATE INDEX by_category ON message (category(stream), id)",
        "CREATE UNIQUE INDEX ON message (category(stream)) WHERE id < 0",
        "ANALYZE message",
        "INSERT INTO message VALUES (-1, 'a-1'), (0, NULL)",
        "INSERT INTO message VALUES (-2, 'a-2')",
        "UPDATE message SET stream = '7-x' WHERE id = 1",
        "INSERT INTO message VALUES (-2, 'a-2') ON CONFLICT (category(stream)) WHERE id < 0 DO NOTHING",
        "SELECT id FROM message WHERE category(stream) = '7'",
    ]:
        twins.check(text)
    plan = outcome_of(twins.spillway, Statement("EXPLAIN SELECT id FROM message WHERE category(stream) = '7'")).rows
    assert "by_category" in str(plan)
    assert outcome_of(twins.spillway, Statement(CATEGORY.format("BEGIN RETURN stream; END"))).sqlstate == "0A000"
    if "category." in body:
        assert outcome_of(twins.spillway, Statement("ALTER FUNCTION category RENAME TO kind")).sqlstate == "0A000"


@pytest.mark.parametrize(
    "body",
    [
        "DECLARE a text := 'a'; BEGIN RETURN a; END",
        "BEGIN RETURN 1 / length(stream); EXCEPTION WHEN OTHERS THEN RETURN ''; END",
        "BEGIN RETURN found; END",
        "BEGIN IF stream = '' THEN RETURN 'a'; END IF; RETURN stream; END",
    ],
)
def test_an_index_refuses_any_other_function_in_plpgsql(twins, body):
    twins.check(CATEGORY.format(body) + "; CREATE TABLE message (stream text)")
    assert outcome_of(twins.spillway, Statement("CREATE INDEX ON message (category(stream))")).sqlstate == "0A000"


def test_granting_a_built_in_function_changes_nothing(twins):
    for signature in ["gen_random_uuid()", "md5(text)", "gen_random_uuid(int)", "no_such_function()"]:
        twins.check(f"GRANT EXECUTE ON FUNCTION {signature} TO PUBLIC")
    twins.check("GRANT EXECUTE ON FUNCTION md5(text) TO no_such_role")


def test_absolute_values_and_settings_of_autovacuum(twins):
    for number in ["-5", "-5::int2", "-2.50", "-1.5::real", "-1.5::float8", "'-3'", "NULL::int", "(-9223372036854775807 - 1)", "true"]:
        twins.check(f"SELECT @ {number}")
    for name in ["naptime", "vacuum_threshold", "vacuum_scale_factor"]:
        twins.check(f"SHOW autovacuum_{name}")


def test_an_index_does_not_take_found_for_a_parameter(twins):
    twins.check("CREATE FUNCTION seen(found boolean) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN found; END'")
    twins.check("CREATE TABLE message (is_read boolean); SELECT seen(true)")
    assert outcome_of(twins.spillway, Statement("CREATE INDEX ON message (seen(is_read))")).sqlstate == "0A000"
