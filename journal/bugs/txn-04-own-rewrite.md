# REPEATABLE READ lost a committed update after its own rewrite of the table

## How it showed

T1 read a balance of 100, T2 committed 150, and T1 added a primary key, wrote 110 and committed.

## Cause

A rewrite copies the latest rows into a tree that is the transaction's own. Reads of that skip the snapshot, and writes skip the
check for changes.

## Fix

`CatalogView` remembers which committed tree each rewritten one comes from. The first statement that uses the table afterwards
reads the log since the snapshot, and fails with `40001` if that changes the old tree. This covers every kind of rewrite, and
several in a row. The rewrite itself is not refused, so a migration that only commits succeeds beside any traffic.

## Tests

`test/schema_changes/test_own_rewrite_loses_update.py`, and `OwnRewrite.*` in `src/sql/executor/operators/row_lock_test.cc`.

## Cost

That first statement reads the log since the snapshot, up to the table's first change, while the table is locked. Where PostgreSQL
would go on with the old snapshot, the transaction has to be tried again. READ COMMITTED is not affected.
