# A query that failed before it ran did not fix the transaction's modes

## How it showed

Found by the tester of the last fixes to transaction modes. `BEGIN READ ONLY; SAVEPOINT a; SELECT 1 / 0; ROLLBACK TO a; RELEASE a; SET TRANSACTION READ WRITE`
succeeded, where PostgreSQL gives `25001`.

## Cause

A query was noted only when it took its view. That comes after planning, the reading of parameters, and the refusal of a write in a read-only transaction.

## Fix

A failure in any of those notes it too. Syntax errors and statements such as SET do not count, as in PostgreSQL.

## Tests

`test/sql/test_modes_after_a_failed_query.py`, which PostgreSQL 15 passes too.

## Cost

None.
