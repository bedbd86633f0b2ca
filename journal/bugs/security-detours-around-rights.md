# Some statements spared a right

**Found by:** Two independent tests of rights.

**How it showed:** `tableoid` needed no SELECT, and so told a forbidden partition key. An index or a new generated column computed a function without EXECUTE. CREATE TABLE AS and views needed no USAGE on a type, nor PREPARE and SET CONSTRAINTS on a schema. Anybody could declare a function LEAKPROOF.

**Cause:** Each reaches its object by another way than a query does. An index, for one, inlines its function, and only a call checked the right.

**Fix:** `tableoid` counts as a column that no grant covers. DDL asks through `require_right_to_call` and `require_right_to_use`.

**Test:** `test_no_detour_spares_a_right` in `test/differential/test_privileges.py`.
