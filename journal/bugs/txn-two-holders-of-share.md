# Two holders of LOCK IN SHARE MODE excluded each other

**Found by:** The manual listed it as a difference.

**How it showed:** The second waited, or got `55P03`.

**Cause:** The engine had no such mode, and granted one strong claim at a time.

**Fix:** The mode `no_writers` has several holders. One who also writes needs `all_rows`, which excludes just what the two modes do together. A newcomer lets a waiting writer go first (TL11).

**Test:** `test/differential/test_shared_locks.py`, and `RandomRequestsForTreesAllEndAndExcludeEachOther`.

**Cost:** Two holders who both go on to write, or to lock rows, are now in a deadlock, where they used to take turns. For writes, so they are in PostgreSQL.
