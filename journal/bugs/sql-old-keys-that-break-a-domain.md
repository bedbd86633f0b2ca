# Rows of 0.3.0 could not be deleted

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** DELETE got `23514` if an index's polymorphic key broke the column's domain.

**Cause:** Computing the old key checked the domain.

**Fix:** That check is undone for indexes, as in 0.3.0.

New rows are [checked apart from the index](sql-new-keys-that-break-a-domain.md).

**Test:** `test/old_data/test_old_views.py`.

**Cost:** A query's call has the check, so it does not match such an index.
