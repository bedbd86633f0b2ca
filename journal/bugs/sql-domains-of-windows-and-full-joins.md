# Window functions and FULL JOIN USING lost a domain

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** The overload of the base type was called.

**Cause:** Their results carried no domain.

**Fix:** They carry the one that their inputs share.

[An array's element](sql-domain-of-an-element.md) needed another fix.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** None.
