# A STABLE trigger function took a snapshot for each query

**Found by:** An independent test of isolation and locks.

**How it showed:** Under an INSERT of one row, it read two wallets at different moments, and saw its statement's row.

**Cause:** Such a statement needed no view, so there was none to share.

**Fix:** A STABLE trigger makes its statement take a view. A deferred one takes its own. That always shows the transaction's last statement. PostgreSQL's does so only after BEGIN, which its manual does not ask for.

**Test:** `test/differential/scripts/nested_statements.sql`.
