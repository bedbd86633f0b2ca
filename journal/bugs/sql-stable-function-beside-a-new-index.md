# A STABLE function got 40001 beside a new index

**Found by:** An independent test of isolation and locks.

**How it showed:** Under READ COMMITTED, CREATE INDEX committed while the calling statement ran.

**Cause:** The function planned with the new index, but read through its caller's older view.

**Fix:** Indexes that are newer than that view are hidden until the client's next statement (V3).

**Test:** `test/differential/test_shared_locks.py`.
