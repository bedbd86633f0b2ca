# One request that closed hundreds of cycles had hundreds of victims

**Found by:** A test of crowds in the deadlock search.

**How it showed:** Hundreds of waiters got `40P01`, where one would have done.

**Cause:** A large search is put off. When its turn came, it saw the cycle that a later request had closed, and failed its own waiter.

**Fix:** A search for a cycle passes over those who joined the graph after it. The last member of a cycle still sees all of it (W1).

**Test:** `LocksWithACrowd.CyclesThatOneRequestClosesHaveOneVictim`.

**Cost:** A search that was put off lends no priority through later members until it is renewed.
