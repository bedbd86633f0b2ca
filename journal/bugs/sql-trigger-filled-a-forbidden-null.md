# A BEFORE trigger filled a NULL that its domain forbids

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** INSERT and UPDATE passed where PostgreSQL gives `23502`.

**Cause:** The check before the triggers saw only the row. It let every NULL pass, since PostgreSQL does for one that comes from an outer join, or that COPY leaves out.

**Fix:** `DomainGuard` checks each value as it is assigned, where its source is known. That replaces the check in `TableTriggers`.

**Test:** `test/differential/scripts/domains.sql` and `test_rows_and_migrations.py`.

**Cost:** None.
