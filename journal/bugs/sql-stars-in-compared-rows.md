# `ROW(t.*) = ROW(u.*)` took NULLs for equal

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** A DELETE removed rows that PostgreSQL keeps, and `ROW(t.*) = ROW(1, 2)` got `42601`.

**Cause:** Comparisons of rows bound a star as one composite value.

**Fix:** They share `bind_fields` with the constructor. Stored views and triggers get the mended answer too.

**Test:** `test/differential/scripts/rows_and_keys.sql`.

**Cost:** None.
