# A lock on a row that a fold had passed counted as a change

## How it showed

Found by the tester of the fix for [folds](txn-fold-counted-as-a-change.md). REPEATABLE READ got `40001` for an unchanged row that another session
had locked after the fold had copied it.

## Cause

The fold leaves its rows in the overlay, so the lock copied the row a second time. A second edit counts as a change.

## Fix

A move only erases what the fold has passed, which the fold notes after each group, before it pauses. If both copied a row in the same
moment, there were still two edits, which was [mended later](txn-row-copied-twice-in-a-fold.md). To excuse it by equal values would also excuse `SET v = v`.

## Tests

`Folding.NorIsALockOnARowThatItHasPassed`, which also checks that real changes still conflict.

## Cost

None.
