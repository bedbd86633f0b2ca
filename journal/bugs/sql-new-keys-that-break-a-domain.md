# An index took a polymorphic key that breaks its domain

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** INSERT and CREATE INDEX passed where PostgreSQL gives `23514`.

**Cause:** The check had been [taken out of the index's format](sql-old-keys-that-break-a-domain.md), which also computes old keys.

**Fix:** It stays out. The writer and the build of a new index get it as a condition of their own, from `plan_index_checks`. Deleting an old row, or rebuilding an old index, never evaluates it.
The first try gave `0A000` for an index whose domain calls a user's function, since a build cannot call one.

**What remains:** For such a domain, only the rows that are written after the build are checked.

**Test:** `test/differential/scripts/domains.sql`.

**Cost:** Such a key is computed twice.
