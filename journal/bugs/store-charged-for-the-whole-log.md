# With a zone lost, one frozen store stopped all commits within a second

## How it showed
With 32 stores in three zones and one zone down, a store was frozen at about 200 MB/s of log. Commits stopped, and some were refused.

## Cause
A store promises to apply the log up to its position plus its free buffer. That charged it for the whole log, although only 3 of 32 bytes were its own.
With a zone lost, each shard needs the promise of both holders that are left.

## Fix
A keeper counts the log by shard as its own store reads it, and adds to each store's promise the bytes of other shards since that store's position (FT6).
A store whose buffer is full moves its promise on by the same bytes.

Multiplying the promise by the store's share of the shards would have been simpler. But a load sends all its redo to three stores at a time, which would then be promised ten times their buffer.

Two holders of a shard that stay away still stop commits in the end, when their own redo reaches the promise or the log reaches its limit (R9).

## Tests
`Spreading.StoresThatCannotFlushHoldUpCommitsOnlyOnceTheirOwnRedoFillsThem`, with frozen stores and with stalled flushers.

## Cost
Once the pages are spread, a keeper's store walks over the records of the log twice, and the counts take 2 MiB.
