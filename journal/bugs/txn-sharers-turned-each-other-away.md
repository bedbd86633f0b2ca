# FOR SHARE SKIP LOCKED left out rows that others only shared

**Found by:** An independent test of isolation and locks.

**How it showed:** With four readers and no writer, 181 of 1,200 answers lacked rows. With NOWAIT, 111 got `55P03`.

**Cause:** A sharer takes the row's exclusive lock for a moment. Another that came just then took it for a writer.

**Fix:** A transaction says that it is only passing, and `RowLocks` lets nobody give up because of such a holder. Queueing behind it would not do, since a writer could get the row first.

**Test:** `test_sharers_do_not_turn_each_other_away` in `test/differential/test_shared_locks.py`.

## What remains

FOR KEY SHARE takes that lock too. So it waits for, or skips, a row whose other columns are being updated. That is [mended for parents](txn-key-share-behind-an-update.md).
