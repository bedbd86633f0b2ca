# `to_timestamp` ignored the precision of FF1 to FF5, and a lone TZM

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** `23:59:59.9996` read with `FF3` stayed on the earlier day.

**Cause:** The reader kept no precision, and had a zone only if TZH was given.

**Fix:** The result is rounded as a `timestamptz(n)` is, and either field makes a zone.

**Test:** `test_reading_dates` in `test/differential/test_templates.py`.
