# Who had waited for a lock missed the holder's commit in its next transaction

[The snapshot floor](../snapshot-floor.md) has since replaced this fix, and closed what it left.

## How it showed

An independent test of the drivers took a lock for a moment, to wait for the writers under way, and then read. Without any fault, it missed up to 185 of 200 commits. PostgreSQL missed none.

## Cause

Locks go before their commit is durable. The taker's snapshots reach to the end of the log, but only until its transaction ends. If it read nothing that the holder had written, its session depended on nothing.

## Fix

A transaction that has locked, and ends without a place in the log, depends on the log's end. So does the reply to any advisory lock, and to LOCK TABLE above ACCESS SHARE, since the client may read on another connection.

## What is left

A row's lock is granted at once if its last holder did not change the row. Until the taker commits, and after its ROLLBACK, only the same connection is sure to see that holder's commit.
Waiting for the log's end would cost a payment one round of the log for each statement that locks, and a released lock leaves no position behind that could be awaited instead.
A ROLLBACK cannot wait either, since it must work during an outage.

## Tests

`Confirmation.WhoHasHadALockSeesTheLastHoldersCommitInItsNextTransaction`, `src/pgwire/queries/ended_transactions_test.cc` and `test/sql/test_locks_as_barriers.py`.

## Cost

Such a transaction, a write that fails, and `pg_advisory_xact_lock` may each wait for one sync of the log. A payment that commits waits no longer than before.
