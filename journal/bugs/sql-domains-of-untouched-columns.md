# UPDATE checked the domains of columns that it did not set

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** A row that CREATE TABLE AS had given a NULL in a NOT NULL domain took no UPDATE.

**Cause:** The writer checked every column's domain.

**Fix:** An UPDATE checks those that it sets or generates.

That left BEFORE triggers, partitioned tables, MERGE, ON CONFLICT and cascades. So the writer itself now skips a domain whose column is neither set nor changed.

**Test:** `test/differential/test_rows_and_migrations.py` and `scripts/domains.sql`.

**Cost:** None.
