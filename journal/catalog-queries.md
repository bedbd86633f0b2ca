# How queries on pg_catalog are answered

**In short.** Tools and drivers send queries on PostgreSQL's catalog that need far more SQL than a ledger does. A
second, small and naive evaluator answers those, over rows that are computed from the real schema.

## The problem

`\d payment` is not a protocol feature. psql sends ten queries on PostgreSQL's catalog for it. We ran psql, pgbench,
JDBC, asyncpg and postgres_fdw against a stock PostgreSQL with `log_statement = all`, and read what they sent. It needs
correlated subqueries, UNION, LATERAL (pgbench), a recursive CTE with another one correlated inside it (asyncpg), a
window function and a set-returning function in the select list (JDBC), regular expressions, array subscripts and
`regclass`. The ledger executor had none of these then (it has since gained correlated subqueries and UNION), and is
meant to stay small.

## Options

Only the last was built; the others were reasoned about from the logged queries.

1. **Recognise each query and answer it by hand.** The least code at first. But the text changes with each client
   version and flag (`\d`, `\dt+`, `\dt pay*`), and a near miss gets a wrong answer instead of an error.
2. **Teach the executor.** Every feature would then have to stream, spill, lock and match PostgreSQL over terabytes, to
   serve a few hundred rows.
3. **Load the catalog into SQLite and translate.** It has no LATERAL and no set-returning functions, and its LIKE, NULL
   order and lack of types would each need undoing. The translator alone would be about the size of option 4.
4. **A second, naive evaluator.** Nested loops in the written order over rows made on demand from the session's schema.

## What made option 4 small

The first plan had dynamic values and operators of its own. One hook in the binder, `Scope::intercept`, removed them:
the evaluator takes the few kinds of node that only catalog queries may use, and CASE, IN, LIKE, casts and parameters go
through the same code as everywhere else. With every column in one flat frame, a correlated subquery is just a query
that is run again, and LATERAL comes with it.

`regclass` and the zero-based `int2vector` would each have been a new type in every codec. They are `oid` and
`smallint[]` with a modifier instead, which travels through subqueries by itself.

Regular expressions use RE2. `std::regex` recurses on its input, and the pattern comes from the client.

## Truthfulness

Relations about features that we lack (`pg_policy`, `pg_inherits`) exist and are empty. A relation or a column that we
do not have is an error, not an empty result. Sizes are NULL and `reltuples` is -1, PostgreSQL's word for unknown. The
tests compare psql's and JDBC's output with what they print against PostgreSQL for the same schema.

That comparison found what reading the logged queries had missed: `\d` compares an array with `'{0}'`, `\d+` uses
`unnest` and joins two arrays, and JDBC has a CASE on the result of a regular expression, which the binder refused while
our nodes counted as volatile.
