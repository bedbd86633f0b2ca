# Schema changes that gave up in front of waiting readers stopped the whole primary

## How it showed

Found by the tester of the fix for [the crowd in the deadlock search](txn-a-crowd-in-the-deadlock-search.md). One transaction creates an index, and 2,000
schema changes with a `lock_timeout` queue behind it. It goes on to alter the table, so 2,000 readers wait too. While the changes timed out,
an INSERT into another table waited 9 s, on an overloaded machine. `978031b` stalls too.

## Cause

Each request that gave up asked, for each waiting reader, whether any claim kept it out. The one that did was the last of the queue.
That is cubic, under a latch for which all workers spin.

## Fix

`TreeLocks::admit_waiters` goes through the queue once, and keeps for each of the three strong modes the claim at the latest stage. The waiters are
compared with those alone, by the same rule as before. The strongest mode alone would not do: a reader who wants to write passes a
closure for `exclusive`, which waits for it (TL2), but not one for `all_rows`.

In the tester's case the INSERT now stayed within that case's limit of 2 s.

## Tests

`LocksWithACrowd.ARequestThatGivesUpDoesNotGoThroughTheQueueForEachReader` in `src/txn/locks/lock_manager_test.cc` counts the comparisons.
Without the fix there are 4,100,600, where 200,000 are allowed.

## Cost

None. Each request that gives up still goes once through the queue and once through the waiters.
