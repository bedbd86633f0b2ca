# ADD COLUMN broke triggers and checks that compare `ROW(t.*)`

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** Every UPDATE got `42883` or `42601`. A view of 0.3.0 got `42601` after the upgrade.

**Cause:** [Stars were expanded](sql-stars-in-compared-rows.md) each time that stored text was bound.

**Fix:** That is undone for checks, triggers' conditions and views of 0.3.0, where such a star is one value again.

There, NULL fields counted as equal. So a second fix writes the stars out when the text is stored, as PostgreSQL does. Only text of 0.3.0 still has one, and keeps its meaning.
A table may be wide, so equality of rows has lost its limit of 32 fields.

**Test:** `test/differential/test_rows_and_migrations.py`, `scripts/stored_rows.sql` and `test/old_data/test_old_views.py`.

**Cost:** None.
