# A restored view called another function

## How it showed

An independent test of migrations and dumps found it. A view called `fee(100)`, which meant `fee(numeric)`. After `fee(int)` was
created, the view still answered rightly, but its restored copy called the new function.

## Cause

`pg_get_viewdef` rewrote a function's name, and left the arguments as they were written.

## Fix

`ViewWriter` binds the query as a reader would, and the planner notes each call's conversions in `ViewUses`. Nothing more is stored,
so old views gain too. If the printed name has several overloads, converted arguments get casts, and variadic ones become
`VARIADIC ARRAY[...]`. A built-in call gets `pg_catalog.` if the search path shows a user's function of that name.

The same binding showed that the names of `CREATE VIEW v(a, b)` and of `ALTER VIEW ... RENAME` were not printed. An outer query gives them.

The first try broke `total(DISTINCT x ORDER BY x)`, whose key must get the cast too.
No cast can tell `f(anyelement)` from a later `f(int)`, or `f(int, int DEFAULT 0)` from a later `f(int)`. SQL has no way to write those calls,
and PostgreSQL's own restored view calls the later function too (`test/clients/test_dump.py`). A false row in `pg_depend` could make the dump create the view first, but would mislead every other reader of it.

## Tests

`test/clients/test_dumped_views.py` alters at random, restores here and in PostgreSQL, and compares names and rows.

## Cost

Printing a view binds it once.
