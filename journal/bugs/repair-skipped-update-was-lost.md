# An update that the stores had skipped was lost with the last cache (narrowed, still open)

## How it showed

It was a known issue, and an independent test showed it on real nodes. The primary's memory damages a row, and an acknowledged update overwrites only a part of the damage. No store can make the committed value from the patch,
so they keep the old row. Once the caches had lost the leaf, the update was gone, in all its columns.

## Attempts

| Idea | Outcome |
|---|---|
| The store takes the patches that fit, and skips the others | Rejected. It would keep `amount = 6` in the reported case, but store half of an update, which the promises forbid |
| The store forces all patches | Rejected. [It has invented balances before](../redo-proves-its-result.md) |
| The primary logs the row whole while a cache has it | Built. The store marks a leaf on which it has skipped an update. When the primary hears of the leaf, and every 5 s afterwards, it logs the rows in which the two copies differ |
| The stores judge each update at once | Not built. A store would read a page from its disk for each update of a cold row, which is what buffering redo avoids |
| The primary always logs whole rows | Not built. The log's rate bounds all that lies behind the primary, and a payment would log its long rows twice |

## What is left

The update is still lost if the last cache loses the leaf before any store has built that page. The repair names its rows.
Only the primary could notice in time, by a checksum for each row that it verifies before each update. That is a new page format, and work on the payment's path.

## Tests

`test_an_update_that_keeps_some_of_the_damage_outlasts_the_caches` in `test/operations/test_faults_in_memory.py`, whose case `unnoticed` is an expected failure, and `Quarantine.AnUpdateThatWasSkippedIsMarkedAndTakenOnceItIsRestated`.

The test of a long row that mixes two versions needs the update to be lost. It now loses the cache before it lets the stores notice, and asserts what it did before.

## Cost

On such a leaf the stores get the primary's rows, damage included, since that is what was committed. A switchover then no longer brings back the older value. A row that is logged again can fail a concurrent transaction with 40001.
