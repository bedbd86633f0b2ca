# A write that had waited for a sharer hit the row that had taken the key

**Found by:** An independent test of isolation and locks.

**How it showed:** One transaction shared Bob's row, then gave its key to Carol. A waiting UPDATE by that key credited Carol, and a DELETE removed her.

**Cause:** A writer gives the engine's lock back while it waits for a sharer. The engine looks for an erasure only during its own wait.

**Fix:** `RowLock::acquire_same` opens a view before it can meet a sharer, and asks it afterwards. The answer is `40001`, as behind an exclusive lock.

**Test:** `test_who_waited_for_a_sharer_spares_the_row_that_took_the_key` in `test/differential/test_shared_locks.py`.
