# A table could not be dropped or truncated while a damaged page stopped the fold of a large commit

## How it showed

Found by a longer search of `RogueMemoryNode.HarmsNoOtherTable*` (seed 96 on `4ea79719`). The drop failed with "page 49 is quarantined",
although it needs no row of the table. Dropping is one of the repairs for such a page.

## Cause

A drop or truncation waits for the tree's folds, since they write to the base, and failed with whatever stopped one of them. A full log
passes. A leaf that is quarantined, or that no longer fits its parent, does not.

## Fix

It no longer waits for a fold that has failed as `corrupt`. Its commit withdraws that fold between two attempts, and takes the overlay
out of the catalog in the same group as the base (OF6). If the commit fails, the fold starts again, as it does after a failover.

## Tests

`Folding.ThatDamageHasStopped*` and `Folding.GoesOnIfTheDropThatHasWithdrawnItFails`.

## Cost

None known. A transaction that truncates such a table and then writes a key of the damaged leaf may still fail with `XX001`.
The same write succeeds once the truncation is committed.
