# A child got 40001 when its parent got another primary key

**Found by:** An independent test of isolation and locks.

**How it showed:** The child referred to a unique key, which had stayed the same.

**Cause:** The row's unique entry was erased and added again, which FK5 takes for another row.

**Fix:** An entry whose key stays is overwritten.

**Test:** `test/differential/test_shared_locks.py`.
