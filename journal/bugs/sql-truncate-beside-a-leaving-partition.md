# TRUNCATE left rows that its transaction still saw

**Found by:** An independent test of [an earlier fix](sql-partition-that-is-being-detached.md).

**How it showed:** With a snapshot from before a DETACH CONCURRENTLY, the table still had the leaving partition's rows after TRUNCATE.

**Cause:** TRUNCATE asked whether the partition is leaving, and not whether the transaction omits it.

**Fix:** It asks `Schema::omits`, like every other statement.

**Test:** `test/sql/test_detach_concurrently.py`.
