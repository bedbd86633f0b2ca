# Two missing features were reported as mistakes

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** A field of an anonymous row from a subquery gave `42703`, and `grouping()` over an outer query's key gave `42803`.

**Cause:** Neither case was told from a real mistake.

**Fix:** Both fail with `0A000`.

**Test:** `test/differential/scripts/rows_and_keys.sql`.
