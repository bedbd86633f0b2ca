"""A restored view gives the answers that it gave when it was dumped, whatever was altered since it was made."""
import random

import psycopg
import pytest

from .test_dump import new_database
from .tools import psql, run

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, name text);
CREATE TABLE entry (id bigint, amount int);
CREATE TABLE note (spare int, id int PRIMARY KEY, body text);
INSERT INTO account VALUES (1, 'cash'), (2, 'bank');
INSERT INTO entry VALUES (1, 5), (1, 7), (3, 9);
INSERT INTO note VALUES (0, 1, 'first');
CREATE FUNCTION fee(n numeric) RETURNS numeric LANGUAGE sql AS 'SELECT n + 1';
CREATE FUNCTION code(bpchar, varchar) RETURNS text LANGUAGE sql AS 'SELECT $1 || $2';
CREATE FUNCTION many(VARIADIC bigint[]) RETURNS int LANGUAGE sql AS 'SELECT cardinality($1)';
CREATE FUNCTION accounts(bigint) RETURNS SETOF account LANGUAGE sql AS 'SELECT * FROM public.account';
CREATE FUNCTION plus(bigint, bigint) RETURNS bigint LANGUAGE sql AS 'SELECT $1 + $2';
CREATE FUNCTION minus(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 - $2';
CREATE AGGREGATE total(bigint) (SFUNC = plus, STYPE = bigint, INITCOND = '0');
"""
VIEWS = [
    "AS SELECT fee(100)",
    "AS SELECT fee(fee(amount)::int) a, fee(n => 1) b, fee('2') c, fee(n := (ARRAY[1, 2])[2]) d FROM entry",
    "AS SELECT code('abc', 'de'), many(1, 2), many(VARIADIC ARRAY[1]) one, upper(name::varchar) FROM account",
    "AS SELECT total(DISTINCT amount ORDER BY amount DESC), count(*) FROM entry",
    "AS SELECT * FROM accounts(1)",
    "AS SELECT k, n, amount FROM accounts(1) WITH ORDINALITY AS f(k, label, n), entry",
    "AS SELECT a.id, a.name, sum(amount) FROM account a JOIN entry e ON e.id = a.id GROUP BY a.id",
    "AS SELECT a.*, sum(amount) FROM account AS a JOIN entry USING (id) GROUP BY a.id",
    "AS SELECT*FROM ONLY account GROUP BY id",
    "AS SELECT * FROM account NATURAL JOIN entry",
    "AS SELECT * FROM account FULL JOIN entry USING (id)",
    "AS SELECT name, to_jsonb(a) whole, to_jsonb(a.*) starred, ROW(a.*, 1)::text listed FROM account a",
    "AS SELECT (a).* FROM account a",
    "AS SELECT (a).*, (a.*).id AS again, sum(amount) FROM account a JOIN entry USING (id) GROUP BY a.id",
    "AS SELECT (accounts(1)).name, (accounts(1)).id::text",
    "AS SELECT name, (accounts(id)).id + 1 FROM (SELECT ((accounts(1)).*)) s",
    "AS SELECT to_jsonb(f), f.k, (f).name FROM accounts(1) f(k)",
    "AS SELECT name, id FROM (SELECT (x).name, (y).id FROM (SELECT a x, e y FROM account a, entry e) s WHERE (x).id = 1) t",
    "AS SELECT (SELECT a FROM account a WHERE id = 1).name, ((array_agg(e ORDER BY amount))[1]).* FROM entry e",
    "AS SELECT *, to_jsonb(u) FROM unnest(ARRAY(SELECT a FROM account a)) u",
    "AS SELECT v.* FROM account a, LATERAL (VALUES (a.*, 5)) v",
    "AS SELECT name FROM (SELECT * FROM account, (SELECT 1, 2) twins) s",
    "AS SELECT k, body FROM note n(s, k) GROUP BY k",
    "AS SELECT public.account.name FROM public.account WHERE EXISTS (SELECT * FROM entry WHERE name = 'cash')",
    "AS WITH every AS (TABLE entry) SELECT * FROM every UNION ALL TABLE entry",
    "(first, second) AS SELECT id, amount + 1 FROM entry",
    "(first, second) AS SELECT 1, 2",
]
OVERLOADS = ["fee(n int)", "fee(n text)", "code(text, text)", "many(int, int)", "many(VARIADIC int[])", "accounts(int)",
             "upper(varchar)", "array_agg(entry)"]
CHANGES = [
    *(f"CREATE FUNCTION {signature} RETURNS int LANGUAGE sql AS 'SELECT -1'" for signature in OVERLOADS),
    "CREATE AGGREGATE total(int) (SFUNC = minus, STYPE = int, INITCOND = '0')",
    "ALTER TABLE note DROP spare",
    "ALTER VIEW v0 RENAME fee TO charge",
]
NAMES = ["id", "name", "amount", "body", "a", "k", "unused_1", "Odd one"]


def migration(seed):
    choices = random.Random(seed)
    columns = {"account": ["id", "name"], "entry": ["id", "amount"], "note": ["id", "body"]}
    yield from (change for change in CHANGES if choices.random() < 0.7)
    for table, names in columns.items():
        for _ in range(choices.randrange(5)):
            new = choices.choice([name for name in NAMES if name not in names])
            if choices.random() < 0.6:
                yield f'ALTER TABLE {table} ADD "{new}" int DEFAULT {choices.randrange(100)}'
            else:
                yield f'ALTER TABLE {table} RENAME "{names.pop(choices.randrange(len(names)))}" TO "{new}"'
            names.append(new)
    if choices.random() < 0.5:
        yield "ALTER TABLE entry RENAME TO posting"


def answers(dsn, query_of=lambda connection, view: f"TABLE {view}"):
    with psycopg.connect(dsn, autocommit=True) as connection:
        results = {text: connection.execute(query_of(connection, f"v{i}")) for i, text in enumerate(VIEWS)}
        return {text: ([column.name for column in result.description], sorted(map(repr, result)))
                for text, result in results.items()}


def printed(connection, view):
    return connection.execute(f"SELECT pg_get_viewdef('{view}')").fetchone()[0]


@pytest.mark.parametrize("seed", range(8))
def test_views_keep_their_answers_through_a_migration_and_a_dump(dsn, postgres_dsn, seed):
    source = new_database(dsn, "source")
    psql(source, ";\n".join([SCHEMA, *(f"CREATE VIEW v{i} {text}" for i, text in enumerate(VIEWS)), *migration(seed)]))
    expected = answers(source)
    assert answers(source, printed) == expected
    script = run("pg_dump", "--no-owner", source)
    for server in (dsn, postgres_dsn):
        target = new_database(server, "target")
        psql(target, script)
        assert answers(target) == expected
