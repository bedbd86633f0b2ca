# A variable escaped its domain, and a time had a day

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** A PL/pgSQL variable of a NOT NULL domain could be declared without a value, and `extract(day FROM time '10:00')` gave 0.

**Cause:** Only an assignment checked the domain. A time was cast to an interval, for want of its own `extract`.

**Fix:** Such a variable is assigned NULL, and `extract` and `date_part` have overloads for a time.

**Test:** `test/differential/scripts/rows_and_keys.sql`.
