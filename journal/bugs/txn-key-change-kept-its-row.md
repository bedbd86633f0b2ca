# An UPDATE of a key kept the row while it waited for a child

**Found by:** The tests of foreign keys.

**How it showed:** The child's transaction went on to update the parent's balance, and one of the two got `40P01`.

**Cause:** Only the writer found out that the key changes, and by then it had the row.

**Fix:** `RowLock` computes the new values of referenced columns as it gets the row. If one differs, it lets go and waits as a DELETE does. Going by the SET list alone
would have made ORMs wait, which assign every column.

**Test:** `test_a_waiting_change_of_a_key_*` in `test/differential/test_shared_locks.py`.

**Cost:** Such an UPDATE takes a savepoint for each row, and computes those values twice.

## Other statements

Upserts, MERGE, partitioned tables and tables with triggers now do the same. A volatile value that reads no column, such as `nextval`, is taken to differ.

## What remains

A value from a subquery or a user's function is not foreseen, since the row is only being passed and no other lock may be awaited. Nor is a volatile one that reads a column,
or that of a MERGE with several updates. Taking those to differ would make statements wait that pass today. (a key that waits)
