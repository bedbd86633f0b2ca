# ADD COLUMN leaves stale keys in an index over the table's own row

**Found by:** An independent test of the fixes to stored rows.

**How it showed:** A unique index `WHERE t IS NOT NULL` gave a false `23505` or `XX001` after `ADD COLUMN`.
An index on `f(ROW(t.*))` gave wrong answers if `f` looks at the whole row.

**Cause:** The row gets longer, and the index is not built again.

**Fix:** None, and none has been tried. A rebuild has to bind the index against the new row type, which is stored only after the migration.

**Test:** `test/differential/test_whole_row_keys.py`, an expected failure.
