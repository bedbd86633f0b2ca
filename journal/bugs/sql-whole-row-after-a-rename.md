# After RENAME TO, a table whose check reads its whole row took no writes

**Found by:** The comparison of stored stars with PostgreSQL.

**How it showed:** Every INSERT got `42703` or `42P01` under `CHECK (is_valid(t))`.

**Cause:** A rename dropped the qualifiers of columns, but left `t` and `t.*`.

**Fix:** `deparse_renamed` gives both the new name. `(t).a` is stored as `t.a`, so that a rename or a drop of the column finds it.
After two renames, `(f(a)).x` in a check or a default read another field. The text does not record which type a field belongs to, so that rename now gets `0A000`.

**Test:** `test/differential/scripts/stored_rows.sql`.

**Cost:** None.
