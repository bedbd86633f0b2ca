# Cascades differed from 64 rows on

**Found by:** An independent test of isolation and locks.

**How it showed:** A child's statement trigger did not fire if 64 parents without children went. A renumbered chain ended with other links.

**Cause:** A batch of checks is tried early, and an action that had no child yet was dropped.

**Fix:** That is left only for deletions in a statement that calls no function.

**Test:** `test/differential/scripts/nested_statements.sql`.
