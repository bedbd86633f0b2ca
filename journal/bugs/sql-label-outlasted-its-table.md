# A prepared label outlasted its table's change

**Found by:** An independent test of [an earlier fix](sql-prepared-enum-label.md) (binding-3).

**How it showed:** After RENAME VALUE, ADD VALUE and ALTER TABLE, a prepared INSERT of 'open' stored 'legacy'. PostgreSQL reads the text anew then.

**Cause:** The labels were handed to every later plan. Asking whether the table is still the same object does not work, since RENAME VALUE rewrites it here.

**Fix:** `Plan::keeps_literals` is the one rule, for labels and for times such as 'today', for PREPARE and for Parse. `is_unaltered` compares a table's two records
without their trees and the renamed labels. A stored count of alterations would be exact, but would change every table's record. So an ALTER that changes nothing, and comes
between the same two runs as a renaming, goes unseen.

**Test:** `test/differential/test_bindings.py`.

**Cost:** The comparison runs only when a statement is planned again after a renaming.
