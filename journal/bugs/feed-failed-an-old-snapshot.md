# A long transaction could not commit beside a busy feed

## How it showed

An independent test of the change feed found it. A REPEATABLE READ transaction without any rival got `40001` at COMMIT, once the feed had gone round its 56 trees.

## Cause

Its changes were written under its snapshot, into a tree that had been emptied since.

## Fix

An append is no conflict with that, since nobody else writes its key.

## Tests

`NumberedRows.AnOldSnapshotMayAppendToATreeThatHasBeenEmptied`.

## Cost

None.
