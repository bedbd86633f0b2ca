# An acknowledged erase() was lost in a crash

## How it showed

Found by the tester of clients and connectors, at `978031bf`. While the keepers were silent, one client of the library erased a row and waited
for its commit. A second erased the same row, and its `erase` and `commit` returned ok at once. After a crash the row was back.

## Cause

A blind write needs no dependency on the row that it replaces, since it follows that in the log. But an erasure that finds no row writes nothing, so
its transaction counted as read-only, and nothing tied it to the first commit. SQL reads a row before it deletes it, and was not affected.

All other calls of the library were then read for the same mistake. `View::was_erased_since` told of an erasure that was not durable. It,
`View::was_written_since`, and `tree_bytes` of a tree that is gone answered without passing the Gate, and so told of a drop that was not durable.

## Fix

Such an erasure depends on the leaf that it has read, as `get_for_update` and `insert` do (U7 in `txn/writes/writer.h`). `was_erased_since` depends on the
log when it says yes, and all three pass the Gate. The size that `tree_bytes` gives for a living tree is still a count of pages, which waits for no commit.

## Tests

`EarlyRelease.AnErasureThatFindsNoRowIsNotAcknowledgedWhileTheRowCouldComeBack`, `AViewTellsOfAnErasureOnlyOnceThatIsDurable` and
`NoCallTellsOfADropThatCouldStillVanish`. `WritesThatChangeNothingAreNoSaferThanTheCommitThatMadeThemNeedless` passed before too: it pins the
other ways in which a commit can change nothing.

## Cost

`erase` of an absent key waits until the last change to its leaf is durable.
