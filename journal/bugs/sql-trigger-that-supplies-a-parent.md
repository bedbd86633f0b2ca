# An AFTER trigger could not supply a parent

**Found by:** The manual listed it as a difference.

**How it showed:** A statement got `23503` where PostgreSQL fires the trigger first.

**Cause:** All foreign keys were checked before the first AFTER trigger. In PostgreSQL the checks are triggers too, and all fire by row and then by name.

**Fix:** A check knows how many triggers were queued before its row. If it fails, those fire, with its own row's whose names sort first, and it is tried again (FK6).

**Test:** `test/differential/scripts/order_of_checks.sql`.

## What remains

Cascades run first, so an AFTER trigger of one row does not see the children of later rows. That has no test.
