# A write by key reached rows that were newer than its statement

**Found by:** An independent test of isolation and locks.

**How it showed:** `UPDATE t SET n = 1 WHERE id = (SELECT opened())` changed the row that `opened()` had inserted.

**Cause:** A write by primary key takes no view, since its lookup is its first step. With a function or a trigger it is not.

**Fix:** Such a statement takes a view, and finds its row as a scan does. That costs it a second lookup.

**Test:** `test/differential/scripts/nested_statements.sql`.
