# The last digit of a numeric square root could be too high

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** `sqrt(4.000000000000002)` gave 2.000000000000001.

**Cause:** The root was rounded to 12 guard digits first, and so became a half.

**Fix:** The half below the result is squared exactly, and decides. More guard digits would only have moved the edge. Logarithms and powers keep their
guard digits, since they have no such exact test.

**Test:** `test_square_roots_next_to_a_half` in `test/differential/test_values.py`.
