# An error could quote a row that a view leaves out

**Found by:** The manual listed it. PostgreSQL does the same by default, but has `security_barrier`, which we refused.

**Cause:** A plain view is merged into its reader's joins, so the reader's conditions meet its tables' rows before the view's own do.

**Fix:** A view with `security_barrier` is never merged. A query that stays apart already takes only conditions that cannot fail (BQ3 in `bound_query.h`),
so a search by key still uses its index. Planning it as if it had OFFSET 0 would have been as safe, and would have read the whole table.

**Test:** `test/differential/test_security_barrier.py`. PostgreSQL 15 itself fails its probe of a UNION ALL.
