# `to_timestamp` dropped a digit after quoted text

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** `to_timestamp('2024-11-25 at 18:45', 'YYYY-MM-DD" at "HH24:MI')` gave 08:45.

**Cause:** The spaces after a field were skipped, and the literal then took its whole length without counting them.

**Fix:** A literal is a list of characters, and the reader counts what it has skipped beyond the template. The reader's other rules were brought in
line too: signs, the widths of packed fields, SSSS beside other fields, DDD beside MM or without a year, and fields that contradict each other. The
generated test then showed three rules that the first attempt had missed: a day's name must agree with D, TH after TZH skips nothing, and `22007`
comes before `22008`.

**Test:** `test_reading_dates` in `test/differential/test_templates.py`, with 5,000 generated pairs of a text and a template.
