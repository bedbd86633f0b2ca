# ROLLBACK TO let TRUNCATE restart a sequence from which the transaction had drawn

## How it showed

Found by the tester of the clients. A number that was drawn in a savepoint stays valid after ROLLBACK TO. But TRUNCATE RESTART IDENTITY no
longer waited for the transaction, which could then insert a number that would come again.

## Cause

The rollback released the counter's lock with all the others. An INSERT did not even take it, since the lock of its table served.

## Fix

A shared hold on an external lock outlasts `rollback_to`. Under a savepoint, `nextval` takes the counter's lock even if it has the table's.
It then does not wait, since DDL that has the counter is waiting for that table, and the two would deadlock. That left one case, which
was [mended later](sql-rollback-still-released-a-sequence.md): the INSERT draws its number in the [moment](txn-nextval-behind-a-waiting-change.md) in which such DDL
has the counter and waits for the table.

## Tests

`test/sql/test_rollback_to.py`. `SequenceUsers.AlsoForAnInsertInASavepoint*` is expected to fail.

## Cost

DDL that drops or restarts the sequence waits until such a transaction ends, as in PostgreSQL.
