# An AFTER trigger could not supply a parent

**Found by:** The manual listed it as a difference.

**How it showed:** A statement got `23503` where PostgreSQL fires the trigger first.

**Cause:** All foreign keys were checked before the first AFTER trigger. In PostgreSQL the checks are triggers too, and all fire by row and then by name.

**Fix:** A check knows how many triggers were queued before its row. If it fails, those fire, with its own row's whose names sort first, and it is tried again (FK6).

**Test:** `test/differential/scripts/order_of_checks.sql`.

[Cascades now take their turns too](sql-trigger-before-a-cascade.md).
