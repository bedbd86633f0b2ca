# SERIALIZABLE forgot what a constraint had read

## How it showed

Found by two independent tests, of concurrent writes and of clients under faults. One transaction tried to delete a parent, caught `23503` and left a note. Another found no note and deleted the last child. Both committed.
A review found the same for ADD FOREIGN KEY and ATTACH PARTITION, and the fix's test for ADD CHECK, SET NOT NULL and a CREATE UNIQUE INDEX that fails.

## Cause

These reads are not recorded, since locks keep them true. ROLLBACK TO releases the locks.

## Fix

While there is a savepoint, they are kept aside in `LockedReads`. A rollback moves those made since its savepoint into the read set. A tree that is validated or copied counts whole,
which replaces [an earlier special case](txn-reads-through-an-undone-copy.md).

That alone is not enough. Constraints read the latest rows, and a transaction that ends up writing nothing takes its place at its snapshot. So its commit checks that those reads would have been the same there.

Recording them always was rejected, since children of a busy parent would get `40001`. With one set for all savepoints they would too, after any wait for a shared lock, which uses a savepoint.

## Tests

`test_what_a_constraint_has_read_counts_for_serializable` in `test/sql/test_rollback_to.py`, of whose nine cases eight failed, and `ForeignKeys.ASerializable*`.

## Cost

A transaction that has rolled back a child's insert gets `40001` if any column of the parent changes. A validation within a savepoint fixes a serializable transaction's snapshot. Nothing changes without a savepoint.
