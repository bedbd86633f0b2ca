# How queries on pg_catalog are answered

**In short.** The catalog's relations are row sources and views of the ordinary planner, and its functions are ordinary
routines. `src/sql/system/` only declares them. At first a second evaluator answered these queries, and that was a mistake.

## The problem

`\d payment` is not a protocol feature. psql sends ten queries on PostgreSQL's catalog for it. We ran psql, pgbench,
JDBC, asyncpg and postgres_fdw against a stock PostgreSQL with `log_statement = all`, and read what they sent. It needs
correlated subqueries, UNION, LATERAL (pgbench), a recursive CTE with another one correlated inside it (asyncpg), a
window function and a set-returning function in the select list (JDBC), regular expressions, array subscripts and
`regclass`. The ledger executor had none of these.

## Options

1. **Recognise each query and answer it by hand.** The least code at first. But the text changes with each client
   version and flag (`\d`, `\dt+`, `\dt pay*`), and a near miss gets a wrong answer instead of an error. Not built.
2. **Load the catalog into SQLite and translate.** It has no LATERAL and no set-returning functions, and its LIKE, NULL
   order and lack of types would each need undoing. Not built.
3. **A second, naive evaluator**, of nested loops, for any query that named a catalog relation or function. Built first,
   because we feared that each feature would otherwise have to stream and spill to serve a few hundred rows.
4. **Teach the executor**, as DuckDB does. Built second, and kept.

Option 3 gave us two dialects, and a mere name chose between them. `SELECT 'abc' ~ 'b'` was refused, and worked once
`quote_ident('x')` was added. No query could read both the catalog and a table. And applications want the very features
that we had fenced off, so each would have been built twice. The fear was overdone, too: the executor needed six new
operators, because most of the features are made of parts that it had.

The times below are in milliseconds, with 1,000 tables of ten columns. Each is the best of three on a busy machine.

| Query | Second evaluator | Ordinary planner | PostgreSQL 15 |
|---|---|---|---|
| One table's rows of `information_schema.columns` | 465 | 33 | 1.4 |
| All of `pg_indexes` | 287 | 14 | 2.7 |
| One table's rows of `pg_attribute` | 27 | 14 | 0.1 |
| A subquery on `pg_attribute` for each table | 192 | 30 | 6.5 |
| A regular expression over 200,000 rows | 608 | 25 | 47 |

The fourth row took 974 ms at first, since the subquery unpacked every row of `pg_attribute` for each table. A relation of
the catalog cannot change within a statement, so now one hash table on it serves all runs of a subquery. What still sets
us apart from PostgreSQL is that a relation is computed whole, whatever the condition. `pg_class` and `pg_attribute` also
plan every view to learn its columns, which will want a cache once there are dozens.

## How each feature fits in

- **LATERAL** is a correlated subquery that stands in FROM. It uses the same arguments, and the join order waits for them.
- **An entry of WITH** is a store of rows that its readers fill as they go, so a LIMIT ends an endless recursion. A
  subquery without arguments runs once for a statement, which would be wrong if it read an entry that depends on an outer
  row. So the handle of such an entry is passed inward like a column.
- **A recursion's rows do not spill.** We let them at first, and the test of an endless recursion no longer got its
  error in minutes. A cycle in the data is the usual mistake, and it should not fill the disk that other queries share.
- **A function that returns a set** is a source of rows in FROM and in the select list alike, and a column to the
  expression around it.
- **`array_agg` and `string_agg`** pack each row's sort key and value into one argument. To the executor they are then
  aggregates like any other, and two partial states are combined by concatenation.
- **`regclass`** was `oid` with a modifier, which every function took for a number, so many uses had to be refused. It is
  now a type whose value holds both the OID and the name. The other way was to hand the catalog to every codec.
- **Regular expressions** use RE2, since `std::regex` recurses on its input and the pattern comes from the client. A pattern
  is translated first, because the two dialects differ even in `\s`. It is compiled once for each statement.

## Truthfulness

Relations about features that we lack (`pg_policy`, `pg_inherits`) exist and are empty. A relation or a column that we
do not have is an error, not an empty result. `reltuples` is -1, PostgreSQL's word for unknown. The tests compare psql's
and JDBC's output with what they print against PostgreSQL for the same schema.

`test/differential/test_composition.py` nests WITH, recursion, LATERAL, sets, windows and subqueries at random, and
makes random patterns. In 40 seeds, 16,000 queries gave PostgreSQL's rows, and each of 160,000 patterns gave its rows or
its error, or was refused with `0A000`.
