# An old view over a function's renamed column did not restore

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** It was printed with `x.n`, but without an alias for that column.

**Cause:** Aliases were given only for names that the stored text has.

**Fix:** They are also given if the printer writes such a name out.

**Test:** `test/old_data/test_old_views.py`.

**Cost:** None.
