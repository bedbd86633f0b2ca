# asyncpg could not send or read a table's row type

## How it showed

An independent test of the wire protocol found it. The driver could not resolve the type.

## Cause

`pg_type` listed a relation's row type only if a function used it, and `pg_class.reltype` was zero.

## Fix

Both show the row type of every table and view.

## Tests

`test_the_rows_of_a_table_are_sent_and_read_whole` in `test/clients/test_asyncpg.py`.

## Cost

A query of `pg_type` reads two more rows for each relation.
