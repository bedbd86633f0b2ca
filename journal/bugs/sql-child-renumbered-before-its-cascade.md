# A child that was renumbered before its cascade counted as an orphan

**Found by:** An independent test of [an earlier fix](sql-trigger-before-a-cascade.md).

**How it showed:** A DELETE of two parents got `23503` if the first one's AFTER trigger changed the primary key of the second one's child.

**Cause:** A child that moves is checked anew, since a pending check knows it by its old key. That happened at the end of the trigger's statement, before the cascade.

**Fix:** If such a check fails, it is repeated at the end of the calling statement (FK7). Asking whether any child's check is pending would not do, since ON UPDATE CASCADE queues some.

**Test:** `test/differential/scripts/order_of_cascades.sql`.

## Two more ways to the same error

An independent test of that fix got `23503` with 2,000 children, and with a SET CONSTRAINTS in the trigger. The early end of a hopeless statement and SET CONSTRAINTS
did not know FK7. All three places now ask `awaits_callers`. The tests are "renumbered children" in `test/differential/test_stored_rows_and_dumps.py`.
