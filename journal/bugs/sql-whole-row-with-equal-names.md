# A whole row with two columns of one name failed with 42702

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** `SELECT json_agg(s) FROM (SELECT sum(a), sum(b) ...) s` was refused.

**Cause:** `Clause::whole_row` looked each member up again by its name.

**Fix:** It takes the columns themselves. Only selecting such a field by its name is ambiguous.

**Test:** `test/differential/scripts/rows_and_keys.sql`.
