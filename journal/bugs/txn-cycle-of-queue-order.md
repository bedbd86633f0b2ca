# The order of a queue alone made a deadlock

**Found by:** The manual listed it (known-53).

**How it showed:** A schema change that no holder was in the way of queued behind another, and somebody got `40P01`.

**Cause:** The search did not tell a holder from a request that is merely ahead.

**Fix:** A search follows holders first, and then queues. If only the second part finds a cycle, all whom the first has reached pass their queues (W8). Any cycle leaves that set through a queue, so none stays.
Letting every request pass that the search had reached would have woken a whole crowd. Two separate searches took more steps than the tests allow.

**Test:** `TheOrderOfAQueueAloneMakesNoDeadlock` in `src/txn/locks/lock_manager_test.cc`.
