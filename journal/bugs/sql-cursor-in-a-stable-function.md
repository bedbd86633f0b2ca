# A cursor in a STABLE function lacked its statement's snapshot

**Found by:** An independent test of isolation and locks.

**How it showed:** Beside a transfer, two balances added up to 150 where the total was always 100. Under an UPDATE it saw the rows that were already changed.

**Cause:** Only queries that run at once were given the caller's view.

**Fix:** The cursor keeps a handle of its own on that view, since it may outlive the call.

**Test:** `test/differential/scripts/nested_statements.sql`.
