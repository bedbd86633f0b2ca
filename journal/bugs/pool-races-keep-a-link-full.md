# Races against storage kept a full link full, and failed reads

## How it showed

Found by its fixer, by trying it.
[A note](../repair-at-full-speed.md) had guessed it. It was tried with 400 clients that read single rows, four memory nodes, and all answers to the
primary held to 10 or 20 Mbit/s together. One memory node was killed after 16 s. No read that succeeded took over 8 s, so the 60 s of P3 were far off.
But reads failed with "no storage node answered in time", also while every node was well, and did not stop failing.

## Cause

Beyond a round trip of 100 ms all memory nodes are late, and every fetch was also asked of storage. That sends whole pages through the same link. When such
a read timed out, it failed the fetch.

## Fix

None. This one was tried, and undone: while the typical memory node took over 40 ms, a gate let fetches be raced only if storage had lately been quicker
than that. One run each, on a busy machine:

| | 20 Mbit/s, before | after | 10 Mbit/s, before | after |
|---|---|---|---|---|
| Reads a second, in the 16 s before the loss | 557 | 628 | 205 | 336 |
| Errors in that time | 950 | 0 | 883 | 224 |
| Errors in the 32 s after the loss | 670 | 1,608 | 2,456 | 1,625 |
| The refill had ended after | 12 s | 28 s | 8 s | not in 32 s |

So errors came after the loss instead of before it, and the refill was slower, for a cause that we did not find. The tester of that fix then found that
[a frozen node stalled payments](pool-frozen-among-slow-ones.md). That is worse than the old bug.

Misses that only storage can serve fail in the same way. Up to 192 are under way at once, each is repeated at other stores, and each has 4 s
even while others are answered. Their number should follow what the link carries. On a narrower link the keepers' answers queue behind the pages, so the
lease lapses, and the error is "no majority of the storage nodes". `test/log/test_many_misses_on_a_narrow_link.py` shows that, as an expected failure.

## Tests

That file has a case for the races too.

## Cost

None.
