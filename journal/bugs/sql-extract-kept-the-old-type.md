# After ALTER TYPE, EXTRACT read the old type

**Found by:** An independent test of the fixes to stored definitions.

**How it showed:** A date domain became a timestamp, and a unique index took two times of one day as equal.

**Cause:** The printed call had a cast to the domain's base type.

**Fix:** A function with a syntax of its own gets no such cast, since it cannot mean an overload.
ALTER TYPE also forgets a plain `DEFAULT NULL`, which hid the new domain's default.

**Test:** `test/differential/scripts/printed_checks.sql`.
