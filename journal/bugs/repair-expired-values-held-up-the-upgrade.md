# Expired values held up the upgrade

**Found by:** An independent test of the fixes to stored definitions.

**How it showed:** Under a domain with `to_timestamp(VALUE) > now()`, the cluster stayed Degraded.

**Cause:** Old rows were judged by the present time.

**Fix:** A domain's check that reads the clock is excused, and with it that row's later checks. A clock inside a user's function is not seen.
Each rule also has its own privileges now. One that was missing had kept all of a table's rules from being judged.

**Test:** `test/old_data/test_old_expressions.py`.
