# A scan of a change feed lost its transaction's own rows when they spilled

## How it showed

Found by reading the fix for [a feed's own writes](txn-own-write-in-no-step.md). A program wrote rows, followed their tree, began a scan, and called `put`
between two batches, for another tree or for the followed one, which refuses it. The scan then lacked rows, or failed with "a long value has lost some
of its chunks". SQL makes no such call while it follows a tree.

## Cause

Each write, locked read and `lock_key` first spills a write set that has grown too large, all trees at once. A cursor notices that and starts again
at its position. `FeedScan` went on with a stack that lacked the new layer, and with a memory that was now empty.

## Fix

`FeedScan` starts again at its next row. `lock_key` is allowed even while other tasks use the feed, so it no longer spills while one lives.

## Tests

`Online.AScanKeepsTheOwnersRowsIfTheySpillUnderIt` and `Online.ALockSpillsNothingWhileOtherTasksMayBeReadingTheOwnersRows`.

## Cost

Keys that a program locks with `lock_key` while it follows a tree stay in memory until its next write, or its next lock after the feed's end.
