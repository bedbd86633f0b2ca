# An index that a trigger had spoiled under 0.3.0 stayed in use

**Found by** an independent test of the operator's tools.

**How it showed:** After the upgrade `status` said Healthy, but a search missed a row, and a unique column took a duplicate.

**Cause:** [The fix](sql-write-from-a-cursor.md) stopped new damage. The upgrade checked only indexes on certain expressions.

**Fix:** It also checks the secondary indexes of a table with a BEFORE row trigger, and of every partition, because a partition's
record does not show its table's triggers. If the trigger has been dropped since, only `verify-rows` finds the damage.

**Cost:** Those indexes are out of use after the upgrade until they have been checked.

**Test:** `test_an_index_that_a_trigger_has_spoiled_is_mended`.
