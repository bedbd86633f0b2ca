# On a narrow link, a store that lags lets reads past the line, and they fail (open)

## How it showed

Found by the tester of the [fix for misses on a narrow link](pool-races-keep-a-link-full.md). One keeper's disk hung, so its store refused the pages that had changed since.
190 clients read, and each keeper sent 2 Mbit/s. Nine reads in ten failed with "no majority of the storage nodes". At 5 Mbit/s some failed, and at 10 none.
With that keeper dead instead, none failed. `22bcb8f5` fails with or without the lagging store.

## Cause

Refusals are short, so the lagging store always has room, and reads leave the line for it. Each is refused, and then repeated at a full store at once,
since only a first attempt waits in line.

## Fix

None. Two were tried, and neither was kept:

1. A read whose attempts have all been refused goes back to its place in the line, unless the next store is silent. Without that exception, it would wait for
   a frozen store after the one that refused had caught up. In one run, 190 of 727 reads still failed.
2. In addition, a full store counts as silent only after 0.15 s. A simulated crowd then had no error. But with real processes, 75 of 740 reads failed in the first
   of three runs, and dozens to hundreds in the others, which failed with "reading page N from storage".

We did not find how the rest get past the line. Both changes touch how every read avoids a frozen store, which is too much to risk for half a cure.

## Tests

`test_a_store_that_lags_lets_no_read_past_the_line` in `test/log/test_many_misses_on_a_narrow_link.py` is an expected failure.

## Cost

None.
