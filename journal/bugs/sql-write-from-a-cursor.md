# A write from a cursor under a BEFORE trigger spoiled indexes

**Found by:** An independent test of isolation and locks.

**How it showed:** A trigger's cursor called a function that changed the trigger's own row. The statement overwrote that change, and kept its index entries and cascades. PostgreSQL gives `27000`.

**Cause:** Each statement passed a flag to its caller if it had written. A cursor has no caller.

**Fix:** The session counts the writing statements that it starts, and a statement compares that count. Nothing is passed up.

**Test:** `test/differential/scripts/nested_statements.sql`.
