# A crowd of waiting TRUNCATEs stopped the whole primary

## How it showed

Found by the tester of rights and bounds. One session has read a table. Many others each read a second table, and then truncate the first.
An INSERT into a third table waited 7 s with 700 of them, 32 s with 700 holders as well, and over three minutes with some thousands.
The primary kept its lease, so nobody took over.

## Cause

A request that holds something may be part of a cycle, so it searches. For each request that the search met, it listed the whole queue ahead and all
holders again. Every request searched, and did so again for each loan of priority, under a latch for which all workers spin. That is cubic.
The survey of `is_waited_for` kept the same quadratic list in memory.

Reading showed three more of the kind: readers behind a granted request each went through the queue, a search through many tables went through all
lockers for each, and all who were kept out by one ban repeated the same search.

## Fix

- A search remembers what it has covered of each tree (B1 in `txn/locks/blockers.h`), and all searches share one census of the holders.
- That alone left 6,000 linear searches in a row, and the INSERT waited 30 s. So a search of more than 256 steps is given up, and made again in its
  turn, with a pause after each (W4 in `txn/locks/lock_waits.h`). Meanwhile the waiter sleeps as usual, and may get its lock or give up.
  Each wait still makes one complete search after it has joined the graph, so every cycle is found.
- Those who are kept out by one request share its search for 10 ms.
- With turns, 2,000 holders of one table who all truncated it were not done after 20 s: each kept looking at all holders while it waited for its turn.
  Such a deadlock needs no search, so the second of two fails at once (TL8 in `txn/locks/tree_locks.h`). They were then done in 0.2 s.

In the tester's case the INSERT now waited 0.2 s at most, with up to 6,000 waiters, on an overloaded machine.

## Tests

`LocksWithACrowd.*` and `LocksWithABan.ThoseWhomItKeepsOutShareOneSearch` in `src/txn/locks/lock_manager_test.cc` count the steps. With the sharing
taken out, one search of the first test takes 182,914 where 3,000 are allowed. `Locks.EveryDeadlockOverSeveralTreesAndAllModesIsBroken` and
`Locks.OfTwoHoldersWhoWantTheTreeForThemselvesTheSecondFails` check that nobody is left out.
`Locks.OfManyHoldersWhoWantTheTreeForThemselvesAllButOneFailWithoutASearch` is for TL8.

## Cost

A deadlock whose search leads through hundreds of sessions is found only in its turn, which may take seconds if thousands wait for theirs. The one that
fails may then be another than the one that closed the cycle. A loan of priority through such a crowd is as late.

## What remains

Two known issues were looked at again, and left without an attempt, since each ends in a `40P01` that can be retried and no small fix was found.
For "many victims", a search would have to fail another waiter than its own. Giving the newest search the first turn would be simpler, but could starve an old one,
and so leave a cycle unfound. For "a cycle of queue order", a request would have to pass one that is ahead of it. The searches' coverage (B1), the wake-ups and the bans all
rest on the order of the tickets.
