# ADD COLUMN leaves stale keys in an index over the table's own row

**Found by:** An independent test of the fixes to stored rows.

**How it showed:** A unique index `WHERE t IS NOT NULL` gave a false `23505` or `XX001` after `ADD COLUMN`.
An index on `f(ROW(t.*))` gave wrong answers if `f` looks at the whole row.

**Cause:** The row gets longer, and the index is not built again.

**Fix:** [Such an index is refused](../no-table-rows-in-definitions.md), and an old one keeps its table's columns from changing.

**Test:** `test/sql/test_rows_in_definitions.py` and `test/old_data/test_old_row_types.py`.
