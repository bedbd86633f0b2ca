# GROUPING meant the wrong one of two equal keys

**Found by:** An independent test of [an earlier fix](sql-outputs-as-grouping-keys.md) (binding-7).

**How it showed:** `SELECT n p, n q, grouping(n) ... ROLLUP (q, p)` reported on p. And `n + 1` in a set was not taken for the output `n + 1`.

**Cause:** GROUPING preferred the key with its own node. The two literals had become two parameters of a shared plan.

**Fix:** It means the first equal key of GROUP BY. A statement whose grouping sets have literals is planned as it was written.

**Test:** `test/differential/scripts/rows_and_keys.sql`.

**Cost:** Such statements share a plan only if their literals are equal.
