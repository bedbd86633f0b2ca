# SKIP LOCKED skipped rows that nobody had locked against it

**How it showed:** Beside a transaction that had deleted 2.2 million rows and updated others, FOR KEY SHARE SKIP LOCKED gave 0 of 1,000 updated rows.

**Cause:** The list of a transaction's marked locks is bounded, and so is that of its shared rows. A list that had overflowed said yes to every row. That is safe only for one who then waits.

**Fix:** Both lists answer yes, no or perhaps, and keep what they had listed. On perhaps, SKIP LOCKED and NOWAIT get `40001`, and all others wait. A rollback to a savepoint takes the overflow back.

**Tests:** `ManyLocks.AMarkThatIsNotKnownIsGuessedOnlyForThoseWhoWait` and `SkipLocked.ItDoesNotGuessBesideMoreSharesThanCanBeListed`.

## What remains

Shared rows beyond the first 32,768 are listed by a part of their hash, which was 42 bits and is now 50. Beside 4 million of them, one other row in 280 million is taken for locked.
The whole hash would take 26 bytes for a row, and so end the list at 60% of the rows.
