# A row that was copied twice in one fold counted as changed

## How it showed

It was left by the fix for [a lock behind a fold](txn-lock-behind-a-fold.md), and a known issue at `978031bf` (lock beside a fold). REPEATABLE READ got `40001`
for an unchanged row. Its fixer found by reading that a fold which a full log had interrupted did the same without any lock.

## Cause

The fold and a locker each decided to copy a row before they waited for the log, and told the other only afterwards. And a fold that was
refused in the middle of a batch began that batch again.

## Fix

Both decide as their group takes its place in the log, so only the first copies (OF7 in `txn/trees/overlay_folder.h`). A locker copies the row
and erases it from the overlay in one group. The fold goes on behind its last group.

## Tests

`Folding.NorIsALockOnARowThatItIsCopying` and `Folding.NorIsAFoldOrALockThatAFullLogHasInterrupted`.

## Cost

None. A move takes one group where it took two.
