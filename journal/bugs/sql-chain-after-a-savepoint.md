# ROLLBACK AND CHAIN kept a READ ONLY that had been set in a savepoint

## How it showed

Found by the second reader of changed tests, by trying a report about COMMIT AND CHAIN on PostgreSQL 15.18. After `SAVEPOINT s; SET TRANSACTION READ ONLY`,
that statement stays read-only there, as it does here. But after ROLLBACK AND CHAIN, or a failure, PostgreSQL may write again, and we could not.

## Cause

The chain took the modes as they were, without leaving the savepoints first.

## Fix

Unless the transaction commits, the chain takes the mode that the outermost savepoint began with.

## Tests

`Session.AChainKeepsTheReadOnlyOfASavepointOnlyIfItCommits`, whose answers are those of PostgreSQL 15.18.

## Cost

None.
