# A user's `digest` was not called, and a renamed function changed a dumped view

## How it showed

An independent test of the clients found both, also in 0.3.0. `app.digest('a', 'md5')` ran the built-in function. After ALTER FUNCTION RENAME, the dump of
`SELECT fee(a) FROM p ORDER BY fee` sorted by the table's column `fee`, and other views did not restore.

## Cause

The functions of pgcrypto and uuid-ossp are built in, and answer under any schema. They won a tie as if they were in `pg_catalog`.
A view's text got the function's new name, and with it a new name for the column or the item of FROM.

## Fix

Only a function that PostgreSQL has in `pg_catalog` wins a tie. A renamed call counts as a changed name, for which the text already gained an alias, and gets one in FROM too.

## Tests

`test/differential/test_names_of_functions.py`.

## What remains

The same test found four more differences, which have had no attempt. A view of whole rows depends on each column, and a `regtype` in a view does not follow a rename: both have expected failures there.
A deferred trigger has its table's name from before a rename, and a subquery's row cannot be cast to a named type.
