# Other sessions could drop what a temporary table uses

**Found by:** A reading of the manual (known-12).

**How it showed:** DROP TYPE passed, and left another session's temporary column without a type. PostgreSQL gives `2BP01`.

**Cause:** Only its own session knew a temporary object.

**Fix:** A commit lists its temporary objects in `TemporaryRegistry` before it releases its locks, and DROP looks there. RENAME VALUE, which cannot rewrite another session's table,
gets `0A000` in place of leaving the old labels there. Putting them into the shared schema would outdate all plans with each temporary table.

**CASCADE** left the column or default. The session that owns the table now finishes that cascade before its next statement: in a transaction of its own, or else
in the open one. If that is using the table, it keeps it until it ends, as if the DROP had waited. Refusing CASCADE would have let an idle session stop a migration.

That design was withdrawn in 0.5.0. It bred [a second bug](sql-snapshot-before-lock.md), whose fix let a locked temporary table keep a column of a dropped type.
CASCADE now gets `0A000`, and the error names the session, so that a migration can end it. Temporary tables over a type that is being dropped are rare enough for that.
At first the refusal came at once. A client that closed one connection and dropped the schema on another, as a test's teardown does, got it in 2 of 60 tries. So CASCADE now waits a second for the object to go.

Testing this showed that `DROP FUNCTION ... CASCADE` got `XX001` in any table if a generated column used the function. Its emptied expression was parsed.

**Test:** `test/differential/test_bindings.py` and `test/sql/test_temporary_dependents.py`.

**Cost:** A mutex for each commit that changes a temporary definition, and at the end of a session.
