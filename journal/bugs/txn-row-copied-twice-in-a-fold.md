# A row that was copied twice in one fold counted as changed

## How it showed

It was left by the fix for [a lock behind a fold](txn-lock-behind-a-fold.md), and a known issue at `978031bf` (lock beside a fold). REPEATABLE READ got `40001`
for an unchanged row. Its fixer found by reading that a fold which a full log had interrupted did the same without any lock. So did a fold
that a new primary repeats, a row that the large commit had left as it was, and one in which it had changed two places that lie far apart.

## Cause

The fold and a locker each decided to copy a row before they waited for the log, and told the other only afterwards. And a fold that was
refused in the middle of a batch began that batch again. Only a single edit that changed the value passed for a copy.

## Fix

Both decide as their group takes its place in the log, so only the first copies. A locker copies the row
and erases it from the overlay in one group. The fold goes on behind its last group.

Edits are no longer counted, nor values compared. A row is unchanged if the snapshot's overlay still had it at its last edit in the base, since
whoever changes a row takes it out of there first (OF3 and OF7 in `txn/trees/overlay_folder.h`).

## Tests

`Folding.NorIs*`. `Folding.HidesNoChangeThatCameAfterTheSnapshot` guards the other side.

## Cost

None. A move takes one group where it took two.
