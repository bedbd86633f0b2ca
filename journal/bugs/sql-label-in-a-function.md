# A function read an enum's label anew after RENAME VALUE

**Found by:** The author of [the fix for prepared statements](sql-prepared-enum-label.md), who left it open.

**How it showed:** A session that had run a PL/pgSQL function got `22P02` after the renaming, or the new value of that name. In PostgreSQL it keeps the value, while a new session reads the text anew.

**Cause:** Sessions share the plans of functions, and those are made again after each schema change.

**Fix:** `KeptLabels` remembers the labels of the statements that a session has run. While one is renamed, that session has its own plans of the function. Keeping the old plans
would have been less code, but each would keep a version of the schema alive.

It remembers 1,024 statements, and none that first ran in a transaction with DDL. Others are read as a new session reads them.

**Test:** `test/differential/test_bindings.py`.

**Cost:** Each statement of a function tests one empty list, and one with a label looks into a small map.
