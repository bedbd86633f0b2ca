# An unchecked element counted as being of its domain

**Found by:** An independent test of the fixes to stored definitions.

**How it showed:** CREATE TABLE AS stored -1 under `VALUE > 0`.

**Cause:** Arguments, variables and results of type `anyarray` claimed a domain that nothing had checked.

**Fix:** `Planner::constrain_elements` rounds and checks them. NULL passes, as a missing element does. A set of arrays has the base type.

**Test:** `test/differential/scripts/domains.sql`.
