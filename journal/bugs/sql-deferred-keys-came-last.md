# Deferred keys were checked after all deferred triggers

**Found by:** The author of [the fix for immediate ones](sql-trigger-before-a-cascade.md), who listed it as a difference.

**How it showed:** A transaction committed although its deferred trigger supplied the parent too late for PostgreSQL.

**Cause:** Checks and triggers wait in two lists, and one was worked off after the other.

**Fix:** A deferred check knows how many deferred triggers come before it, and `settle_deferred` merges the lists. A statement defers its own work before its first immediate trigger fires.

PostgreSQL moves the check of a child that is updated to the place of that UPDATE. Without that, the new order would have refused valid transactions. An UPDATE that keeps the reference
queues nothing here, so a check keeps a digest of its child, and comes last if that has changed.

**Test:** `test/differential/test_order_of_deferred_work.py`.

**Cost:** One more read of the child for each deferred check that fails at first.

## What remains

An UPDATE that changes no value does not move the check. And a check that passed at its statement's end is not repeated (FK4), so a parent that is deleted later need only be back for its own check.
