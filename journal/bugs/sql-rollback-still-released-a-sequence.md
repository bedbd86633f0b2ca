# ROLLBACK TO could still leave a user of a sequence without a lock

## How it showed

Found by the tester of the fix for [the same](sql-rollback-released-a-sequence.md). Ids came twice after TRUNCATE RESTART IDENTITY, beside
clients that drew in a savepoint, rolled back to it and inserted the number.

## Cause

If the TRUNCATE had the counter's lock already, the client went without, and ROLLBACK TO then released the table's. And `setval`, and DDL that
draws, did not ask for the counter's lock if they had the table's.

## Fix

All three ask for it now. Who cannot have it at once keeps the table's lock past ROLLBACK TO instead, in shared mode. Either keeps the
TRUNCATE waiting (V6 in `sql/catalog/catalog_view.h`).

## Tests

`SequenceUsers.ARestartThatHasTheCounterAlreadyWaitsBeyondRollbackTo` and `SequenceUsers.RollbackToLeavesALockAlthoughThatOfTheTableHadServed`.

## Cost

In that case other DDL on the table waits for the transaction too.
