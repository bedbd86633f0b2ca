# An UPDATE of a key kept the row while it waited for a child

**Found by:** The tests of foreign keys.

**How it showed:** The child's transaction went on to update the parent's balance, and one of the two got `40P01`.

**Cause:** Only the writer found out that the key changes, and by then it had the row.

**Fix:** `RowLock` computes the new values of referenced columns as it gets the row. If one differs, it lets go and waits as a DELETE does. Going by the SET list alone
would have made ORMs wait, which assign every column.

**Test:** `test_a_waiting_change_of_a_key_*` in `test/differential/test_shared_locks.py`.

**Cost:** Such an UPDATE takes a savepoint for each row, and computes those values twice.

## What remains

A value that may not be computed twice is not foreseen: a volatile one, one from a subquery or a setting, or any beside functions and triggers. Nor is that of MERGE, an upsert
or an UPDATE through a partitioned table. (a key that waits)
