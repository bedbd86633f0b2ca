# Default privileges of nothing held

**Found by:** Seed 6 of the differential test of privileges. The manual then listed it as a difference.

**How it showed:** After everything was revoked from the defaults, an owner could not read its new table. In PostgreSQL it can.

**Cause:** PostgreSQL takes an empty list of defaults for none.

**Fix:** `SessionRights::set_first_owner` does so too.

**Test:** `test_default_privileges_of_nothing_are_the_usual_ones` in `test/differential/test_privileges.py`, which replaces a test that asserted the difference.
