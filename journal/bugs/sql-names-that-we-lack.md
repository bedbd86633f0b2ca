# A query failed for a built-in name that no row needed

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** `AND prorettype = 'record'::regtype` failed without any row.

**Cause:** Names were looked up at a statement's start, also those of PostgreSQL that we lack.

**Fix:** That is undone for types, functions, operators and names that begin with `pg_` or `information_schema.`.

Types are looked up at the start again, since we have a list of those that only PostgreSQL has.

**What remains:** A misspelt name of the other kinds passes if no row needs it.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** None.
