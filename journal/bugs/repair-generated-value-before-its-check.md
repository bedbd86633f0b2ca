# An upgrade showed outdated generated values, and hid domains that it could not judge

**Found by:** A review of the known issues, which showed each on real programs (known-12, known-13, known-22).

**How it showed:** 0.3.0 had stored 123.9 in a generated column for which this version computes 124. After the upgrade a `SELECT` returned the old value, and the very update that `status` asked for
handed it to a trigger as `OLD.total`. A row that broke its domain left `status` Healthy if the domain's function could not run in the check, and no domain of 0.4.0 was judged at all.

**Cause:** Columns counted as sound until they were checked, unlike indexes, and a column had no state in which to remember a finding.

**Fix:** A column has two marks. `is_outdated` is set on every generated column from the moment that an older database opens, by the same note as its indexes, also where 0.5.0 had begun the check.
The planner refuses each read of such a column where it notes the privilege to read it, which no statement avoids. `ALTER COLUMN ... USING` and `DROP EXPRESSION` refuse too.
The table's writer computes `OLD` afresh for row triggers and transition tables, since refusing there would also refuse the update that mends the row. Feeds and dumps never hold generated values.
`is_unchecked` records a domain or a generated column that could not be judged, and `status` has a note for it.

**Other ways:** Computing the value in each reader was not built, since whole rows, outer joins and indexes would each have needed it. Rewriting the table would bypass its triggers and its subscribers.
`ALTER COLUMN ... TYPE` was meant to check the domain again, but it cannot call a user's function for existing rows, so it only ends the note, and an `UPDATE` does the checking.

**Tests:** `RuleUpgrade.*` and `test/old_data/test_old_expressions.py`.

**Cost:** In a large table, readers of a generated column get `55000` for the time of one scan. Tables of 0.4.0 with domains are read once more. The marks use spare bits of a byte in the table's record.
A database whose check 0.5.0 has ended is not checked again.
