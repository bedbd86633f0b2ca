# A write beside RENAME VALUE stored a label that no longer existed

**Found by:** An independent test of clients beside migrations.

**How it showed:** A row printed as `open` but equalled 'due', and its dump did not restore.

**Cause:** A value holds its label. One in an argument, a variable or the query of CREATE TABLE AS was older than the renaming that its write had waited for.

**Fix:** `Binder::assign` gives each value that is no constant the present label of its rank. The reported case with another session's temporary table cannot be set up any more,
since [that renaming is refused](sql-what-a-temporary-table-uses.md).

A variable or a held cursor still printed the old label. So a frame now relabels its variables when it takes in another schema (FR5), and FETCH relabels its rows.
`test/differential/scripts/renamed_labels.sql` shows it.

**Test:** `test/sql/test_functions_beside_migrations.py` and `test/differential/scripts/row_types.sql`.

**Cost:** A binary search among the labels for each enum that a parameter or an expression stores.
