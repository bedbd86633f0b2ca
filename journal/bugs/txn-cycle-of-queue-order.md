# The order of a queue alone made a deadlock

**Found by:** The manual listed it (known-53).

**How it showed:** A schema change that no holder was in the way of queued behind another, and somebody got `40P01`.

**Cause:** The search did not tell a holder from a request that is merely ahead.

**Fix:** If a search finds a cycle and has met a queue, a second one follows only holders. If that finds none, all whom it has reached pass their queues (W8). Any cycle leaves that set through a queue, so none stays.
Letting every request pass that the first search had reached was the other option, but would have woken a whole crowd.

**Test:** `TheOrderOfAQueueAloneMakesNoDeadlock` in `src/txn/locks/lock_manager_test.cc`.
