# A trigger could not save children from a cascade

**Found by:** An independent test of isolation and locks.

**How it showed:** An AFTER DELETE trigger named `"A"` moved the children to another parent. PostgreSQL keeps them, and here they were gone.

**Cause:** All work for foreign keys came before the first AFTER trigger. In PostgreSQL that work is done by triggers, which fire by row and then by name.

**Fix:** Each check and action knows how many triggers come before it, and those fire first (FK6). What an action queues goes to the end. A trigger for the statement moves there too (TQ3),
and transition rows that a trigger has seen are closed (TQ4). A parent's keys act in the order of their creation. SET CONSTRAINTS now fires triggers before it checks keys, as COMMIT does.

One list for both kinds was the other option. Checks are tried in batches and then dropped, which needs a list of their own.

**Test:** `test/differential/scripts/order_of_cascades.sql`. Sixty random sets of keys and triggers also fired in PostgreSQL's order.

## What remains

An UPDATE that keeps a reference does not check it again, which PostgreSQL does for a row that its transaction has written. That leaves no orphan.
[Deferred keys now take their turns too](sql-deferred-keys-came-last.md).
