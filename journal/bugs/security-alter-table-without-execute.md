# ALTER TABLE computed a function without EXECUTE

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** With any index on the function, a default, USING or a check could call it.

**Cause:** Planning inlined the call, and left its requirement in a plan that never starts.

**Fix:** DDL checks those requirements before it computes rows.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** None.
