# Races against storage kept a full link full, and failed reads

## How it showed

Found by its fixer, by trying it.
[A note](../repair-at-full-speed.md) had guessed it. It was tried with 400 clients that read single rows, four memory nodes, and all answers to the
primary held to 10 or 20 Mbit/s together. One memory node was killed after 16 s. No read that succeeded took over 8 s, so the 60 s of P3 were far off.
But reads failed with "no storage node answered in time", also while every node was well, and did not stop failing.

## Cause

Beyond a round trip of 100 ms all memory nodes are late, and every fetch was also asked of storage. That sends whole pages through the same link. When such
a read timed out, it failed the fetch.

Misses that only storage can serve failed in the same way. Up to 192 were under way at once, each was repeated at other stores, and each had 4 s
even while others were answered. On a narrower link the keepers' answers queued behind the pages, so the lease lapsed, and the error was
"no majority of the storage nodes".

## A fix that failed

This one was tried, and undone: while the typical memory node took over 40 ms, a gate let fetches be raced only if storage had lately been quicker
than that. One run each, on a busy machine:

| | 20 Mbit/s, before | after | 10 Mbit/s, before | after |
|---|---|---|---|---|
| Reads a second, in the 16 s before the loss | 557 | 628 | 205 | 336 |
| Errors in that time | 950 | 0 | 883 | 224 |
| Errors in the 32 s after the loss | 670 | 1,608 | 2,456 | 1,625 |
| The refill had ended after | 12 s | 28 s | 8 s | not in 32 s |

So errors came after the loss instead of before it, and the refill was slower, for a cause that we did not find. The tester of that fix then found that
[a frozen node stalled payments](pool-frozen-among-slow-ones.md). That is worse than the old bug.

## Fix

Every late fetch is still raced. But a store is asked for no more pages than it has sent in the last 0.15 s, plus a few (`reply_window.h`). Other reads
wait in line, and that time does not count towards their 4 s while a store that holds their page keeps sending (C5). Nor does the wait for one of
the places of background reads, in which scans still failed after the first version of this fix.

A slow disk must not be taken for a narrow link. So while reads wait, the store is sent an empty request, and what that overtakes does not count.
A repeat at another store never waits, and a line that stands still for 1 s is dissolved. So a frozen store, and an outage, cost what they did.

Clients read for 24 s, and all answers to the primary shared one link. One run each, on a busy machine:

| | Reads before | Errors before | Reads after | Errors after |
|---|---|---|---|---|
| 10 Mbit/s, 200 clients, one of three memory nodes is killed | 1,139 | 623 | 3,217 | 0 |
| The same without memory nodes, and a keeper freezes | 492 | 921 | 2,542 | 0 |
| The same without a fault, and five of the clients scan | 435 | 897 | 2,093 | 0 |
| 6 Mbit/s, 30 clients that scan 1,500 rows each | 28 | 92 | 44 | 0 |

The slowest of those scans took 53 s, where it used to fail. Reads still fail [beside a store that lags](pool-lagging-store-on-a-narrow-link.md).

## Tests

`test/log/test_many_misses_on_a_narrow_link.py`, and `PageClient.ACrowd*`.

## Cost

After a pause, more than 12 misses or 2 background reads for one store wait for the window, which doubles with each round trip. If the round trip to a store
rises beyond 0.15 s and stays there, it is asked for fewer pages until it is connected anew. On a narrow link, the first burst can still cost the lease for a moment.
No message has changed.
