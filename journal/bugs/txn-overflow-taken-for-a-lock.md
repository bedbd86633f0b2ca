# SKIP LOCKED skipped rows that nobody had locked against it

**How it showed:** Beside a transaction that had deleted 2.2 million rows and updated others, FOR KEY SHARE SKIP LOCKED gave 0 of 1,000 updated rows.

**Cause:** The list of a transaction's marked locks is bounded, and so is that of its shared rows. A list that had overflowed said yes to every row. That is safe only for one who then waits.

**Fix:** Both lists answer yes, no or perhaps, and keep what they had listed. On perhaps, SKIP LOCKED and NOWAIT get `40001`, and all others wait. A rollback to a savepoint takes the overflow back.

**Tests:** `ManyLocks.AMarkThatIsNotKnownIsGuessedOnlyForThoseWhoWait` and `SkipLocked.ItDoesNotGuessBesideMoreSharesThanCanBeListed`.

## The part of a hash (known-20)

Shared rows beyond the first 32,768 were listed by a part of their hash, first 42 bits and then 50. Beside 4 million of them, one other row in 280 million was taken for locked. A review of the known issues named that a wrong answer.
Answering "perhaps" for every listed row would have given `40001` to each SKIP LOCKED that meets a row which really is locked. So the list now has the whole hash of 64 bits, as the first 32,768 rows always had.
That leaves one row in 4.6 million million beside 4 million shares, by calculation. Only whole keys would leave none.

**Test:** `SkipLocked.ItTellsAFreeRowFromASharedOneWithNearlyTheSameHash`, with two keys that a search found.

**Cost:** A listed row counts as 21 bytes in place of 16, and the list may take 126 MiB in place of 96. Where memory is short it ends at three quarters of the rows.
