# `VALUES (t.*)` in a query gave one record

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** The row came as one column, and later columns moved up.

**Cause:** `plan_values` bound a star as a value.

**Fix:** It expands the star, and the lengths of the lists are compared after that, not in the parser. The star of a function that returns no row type
still fails with `42P01`.

**Test:** `test/differential/scripts/rows_and_keys.sql`.
