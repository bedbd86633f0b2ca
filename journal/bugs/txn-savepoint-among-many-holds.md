# Beyond 32,768 holds, ROLLBACK TO did not free a row

**Found by:** An independent test of the latest fixes.

**How it showed:** SKIP LOCKED left out a row whose lock had been rolled back, and a DELETE waited for it.

**Cause:** The row was listed in a hold for many that was older than the savepoint, and a rollback dropped only whole holds.

**Fix:** `RowShares` keeps the order in which rows were listed, and a rollback takes the later ones out.

**Test:** `test_a_savepoint_frees_a_row_among_many` in `test/differential/test_shared_locks.py`.

**Cost:** A listed row is charged 16 bytes in place of 8, so the lists are given up sooner when memory is short.

## What remains

A hold that has given up its list (RS4) covers its whole shard until the hold itself goes.
