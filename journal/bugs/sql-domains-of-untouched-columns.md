# UPDATE checked the domains of columns that it did not set

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** A row that CREATE TABLE AS had given a NULL in a NOT NULL domain took no UPDATE.

**Cause:** The writer checked every column's domain.

**Fix:** An UPDATE checks those that it sets or generates.

**What remains:** All are checked under a BEFORE trigger, through a partitioned table, and by MERGE, ON CONFLICT and cascades.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** None.
