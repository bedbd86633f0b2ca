# FOR KEY SHARE waited for, or skipped, a parent whose key stayed

**Found by:** An independent test of isolation and locks.

**How it showed:** FOR KEY SHARE SKIP LOCKED left out a row whose balance was being updated.

**Cause:** It took the row's exclusive lock for a moment.

**Fix:** In a table that a foreign key refers to, it takes only the hold that a child takes (LR7 in `row_lock.h`). A change of any unique key of such a table leaves a hold for it to find.

**Test:** `test_key_share_*` in `test/differential/test_shared_locks.py`.

## In other tables

There a DELETE leaves no hold until the first sharer has come, so that sharer could not tell it from an UPDATE. Until then, a remover now marks its lock in the engine,
and a sharer waits only for a marked lock. Holds for every DELETE were the other option, but would have cost each bulk delete 16 bytes for a row.

**Cost:** One more latch for each row of a DELETE, a FOR UPDATE or a change of a unique key.

## In bulk transactions

Locks that had spilled had one mark between them, so one DELETE turned sharers away from all the rows of a bulk update. `MarkedRows` now lists the marks of locks that may spill, and
rolls back with them. Holds instead of marks would have made two bulk deletes block each other once their lists overflow. Notes in the write set stay hidden from others until they spill.

**Cost:** 20 bytes and an insertion into a tree for each row that a transaction removes after its first 256 locks. Beyond 2 million such rows, or without memory, all its rows still count as marked.
