# A row variable's field became NULL beside a migration

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** `r.b := 500`, a wait for a migration that replaced the column, and an INSERT of `r.b` committed NULL. Renamed or retyped fields gave errors.

**Cause:** [An earlier fix](sql-row-variable-beside-a-migration.md) converted the variable in place, and bound its fields to the new columns.

**Fix:** The frame holds the row as it was. Its fields are read and assigned there, and the whole is derived from it after each change (FR4).
A view's row gets NULLs for new columns. A result's varchar may change its length.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** One test of an empty map for each assignment.
