# IS DISTINCT FROM was true for equal rows with two stars

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** `ROW(t.*, o.*)` differed from an equal `ROW(o.*, t.*)`. A view lost its rows after ADD COLUMN.

**Cause:** Stars in the same places were compared as values, whatever their widths.

**Fix:** They are expanded if there are several, or in a view.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** None.
