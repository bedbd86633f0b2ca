# FOR KEY SHARE waited for, or skipped, a parent whose key stayed

**Found by:** An independent test of isolation and locks.

**How it showed:** FOR KEY SHARE SKIP LOCKED left out a row whose balance was being updated.

**Cause:** It took the row's exclusive lock for a moment.

**Fix:** In a table that a foreign key refers to, it takes only the hold that a child takes (LR7 in `row_lock.h`). A change of any unique key of such a table leaves a hold for it to find.

**Test:** `test_key_share_*` in `test/differential/test_shared_locks.py`.

## What remains

In other tables a DELETE leaves no hold until the first sharer has come, so that sharer cannot tell it from an UPDATE. Holds for every DELETE would tell, at a cost to all
queues and bulk deletes. That was not tried. (a key that is skipped)
