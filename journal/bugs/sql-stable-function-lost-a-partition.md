# A STABLE function lost a partition in mid-statement

**Found by:** An independent test of [an earlier fix](sql-partition-that-is-being-detached.md).

**How it showed:** In READ COMMITTED, `SELECT id, total() FROM t` gave two different totals when a DETACH CONCURRENTLY began meanwhile.

**Cause:** The function planned with the new schema, and read through its caller's older view.

**Fix:** The session notes the log position at which it saw the partition begin to leave. A function whose view is older keeps the partition (V10). That is decided for each of its queries, so a VOLATILE function in the same statement omits it.

**Test:** `test/sql/test_detach_concurrently.py`.
