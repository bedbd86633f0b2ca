# A column captured the name of a whole row

**Found by:** An independent test of the fixes to stored definitions.

**How it showed:** `CHECK (t IS NOT NULL)` read a column once that had the name of its table. `(same(t)).a` did not follow a rename.

**Cause:** Stored text has only names.

**Fix:** When the two names meet, the row is stored as `COALESCE(t.*)`. A plain star would expand inside a ROW.
Renaming a field that is selected from such a row gets `0A000`.

**Test:** `test/differential/scripts/stored_rows.sql`.
