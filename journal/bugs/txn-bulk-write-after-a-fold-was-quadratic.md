# A bulk write whose snapshot had seen a fold took quadratic time

## How it showed

Found by the tester of the core and the tester of the fix for column numbers, as statements of over 60 s in the check of the promises. Among
them were two bulk DELETEs that began just after a failover. Their isolation level was not recorded, so it is an inference that they had this cause.

Above READ COMMITTED, a transaction takes its snapshot while a large commit is still being folded, and then deletes that commit's rows:

| Rows | CPU time, if the fold had ended before the snapshot | If it had not | With the fix |
|---|---|---|---|
| 7,000 long ones | 0.02 s | 2.3 s | 0.2 s |
| 25,000 | 0.07 s | 3.2 s | 0.3 s |
| 50,000 | 0.15 s | 11 s | 0.8 s |
| 100,000 | 0.22 s | Given up after 25 s | 1.1 s |

The answer to a large commit waits for its fold. So a client meets its own fold only after a failover, or if storage has refused the fold.
Other clients can meet it at any time.

## Cause

[An earlier fix](txn-fold-counted-as-a-change.md) let such a transaction go on, where it had got `40001` at its first row. For each row,
`was_only_folded` looked for the key's last edit by a walk of its own, past `ChangedKeys` and without `EditGaps`. Each leaf that a fold fills
is split off the one before, so that walk passed all of the fold up to the row. A second walk for each row passed all that had since happened to
the leaf of the catalog.

## Fix

`ChangedKeys` remembers the last edit of each key, and not only that there was one. `was_only_folded` asks it both for the row and for the overlay's
entry in the catalog. Its walks for single keys now use its `EditGaps` too, or the first row of each leaf would still walk the whole fold.

## Tests

`Folding.IsToldFromAChangeWithAFewReadsForEachRow` counts reads of the history, for rows in order and out of order: 489 for each row before, and 6 now.

## Cost

Eight bytes more for each key in `ChangedKeys`, so its 16 MiB hold about a tenth fewer. A write out of order to more rows than that holds
still walks leaves again.
