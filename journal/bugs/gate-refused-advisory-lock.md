# A session kept an advisory lock that it had been refused

**Found by:** An independent test of isolation and locks.

**How it showed:** In an outage of storage, `SELECT pg_advisory_lock(1)` got `53000`. Nobody else could get the lock afterwards.

**Cause:** The lock is granted before the reply is confirmed. A refusal took back settings and cursors, but not such locks.

**Fix:** `AdvisoryHolds` counts what was taken since the last confirmation, and a refusal releases that.

**Test:** `test_a_refused_advisory_lock_is_not_held` in `test/clients/test_refused_replies.py`.
