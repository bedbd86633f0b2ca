# Two outputs of one column became one key of grouping sets

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** `SELECT n AS p, n AS q ... GROUP BY GROUPING SETS ((p), (q))` filled both columns in every row.

**Cause:** Equivalent outputs were merged into one key, which is right only without sets.

**Fix:** With sets, each output that is named as a key is a key of its own.

**Test:** `test/differential/scripts/rows_and_keys.sql`. It has no ORDER BY over both outputs, since PostgreSQL 15.18 then returns the rows out of
order.
