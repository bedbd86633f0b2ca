# ADD COLUMN broke a table with a stored cast of a ROW

**Found by:** An independent test of the fixes to stored definitions.

**How it showed:** With `f(ROW(t.*))` in an index, every statement got `42846`.

**Cause:** The star is stored as a list of columns, which was then too short for the type.

**Fix:** A stored ROW is padded with NULL when it is bound or printed, as in PostgreSQL.

**Test:** `test/differential/scripts/stored_rows.sql`.
