# Assigning a missing element broke a NOT NULL domain

**Found by:** An independent test of [the fix for unchecked elements](sql-unchecked-elements.md).

**How it showed:** `l[1] := l[2]` got `23502` in a polymorphic function. So did a variable that was given the NULL of an outer join.

**Cause:** PL/pgSQL checked every target, even for a value that had the domain, because the same expressions also stored the NULLs of a query without a row.

**Fix:** Such a value is never checked again. A query without a row has checks of its own, in `checks_without_row`.

**Test:** `test/differential/scripts/domains.sql`, and "element: missing" in `test_stored_rows_and_dumps.py`.
