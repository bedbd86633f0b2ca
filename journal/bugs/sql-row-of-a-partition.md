# A partition's row did not convert to its table's type

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** `f(p.*)`, a cast and a UNION failed.

**Cause:** Whole rows had gained named types, between which there is no cast.

**Fix:** Coercion, the choice of a function and the common type fall back on the table's type.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** None.
