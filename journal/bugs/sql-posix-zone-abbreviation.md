# A time zone in POSIX form lost its abbreviation

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** Under `SET timezone = 'UTC+3'`, `TZ` gave `-03`.

**Cause:** `TimeZone` kept only the offsets.

**Fix:** It shares the two names, through a pointer that is null for UTC and for named zones. `GMT`, Guam's `ChST` and `FMOF` were mended with it.

**Test:** `test_writing_dates` in `test/differential/test_templates.py`.
