# Upgraded sequences looked unused, and could spoil a dump

**Found by:** An independent test of upgrades.

**How it showed:** `pg_sequences.last_value` was NULL, and `pg_dump` wrote a `setval` beyond the sequence's maximum.

**Cause:** 0.1.0 and 0.2.0 stored the next number after a reserved block, which could lie beyond the range. It was shown as a number not yet drawn.

**Fix:** `Counter::position_within` shows the number before it, within the range, and ALTER SEQUENCE starts from there. The position from which
numbers are drawn is left as stored: 0.3.0 may have changed the increment since, and going back by one step could then repeat a number.

**Test:** `ASequenceWhoseBlockReachedBeyondItsLimitStandsAtThatLimit` in `src/sql/catalog/records_test.cc`, and `test/old_data/test_old_catalog.py`.
