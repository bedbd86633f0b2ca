# Stored rows changed their meaning with their table's columns

**Found by:** An independent test of the fixes to stored rows.

**How it showed:**

1. With an index on `f(t)`, adding and dropping a column `t` gave `42P17` to every statement.
2. An index of another table over `ROW(x, y)::t` had stale keys after `ADD COLUMN`.
3. After `DROP COLUMN` and `ADD COLUMN`, the values of such a ROW went to other fields.

**Cause:** A stored star had a type only while a column hid its name. A stored ROW has positions, and no column numbers.

**Fix:** A stored star always has its table's type. The `ADD COLUMN` of 2 and the `DROP COLUMN` of 3 get `0A000`.
The refusal sees a ROW that is the operand of the cast or the call, but none inside a `CASE`, a `COALESCE` or an array.

**Test:** `test/differential/scripts/stored_rows.sql`.
