# REPEATABLE READ got `40001` for a row that only a fold had written

## How it showed

Found by the tester of the core. A transaction began after a bulk UPDATE had committed, while that was still being folded, and later updated
one of its rows. Nobody else had changed the row.

## Cause

Any edit of the key in the base since the snapshot counted as a change, unless it was the transaction's own move. The fold makes such an edit,
and so does another session that merely locks the row.

## Fix

`was_only_folded` excuses the edit if all of this holds: an overlay of the snapshot had the key; the base had something else then; it has the
overlay's version now; and there has been exactly one edit. A writer moves a row before it changes it, so a real change is always a second edit,
also if it restores the value. An exact rule [has since replaced that](txn-row-copied-twice-in-a-fold.md).

## Tests

`Folding.IsNoConflictForASnapshotThatHasTheLargeCommit`. `Folding.HidesNoChangeThatCameAfterTheSnapshot` guards the other side.

## Cost

Three lookups and a walk over the history of one leaf, where there was a conflict before. A serializable reader may still conflict with a fold.
