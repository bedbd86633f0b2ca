# Window functions and FULL JOIN USING lost a domain

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** The overload of the base type was called.

**Cause:** Their results carried no domain.

**Fix:** They carry the one that their inputs share.

**What remains:** An array's element has none, since array types cannot name a domain.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** None.
