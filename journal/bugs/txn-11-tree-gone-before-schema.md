# A reader got XX000 "tree N does not exist" as a rewrite of its table committed

This is txn 11 and sql 8.

## How it showed

Now and then, a plain SELECT beside ALTER TYPE failed, in a session that had not used the table's old tree.

## Cause

The commit took the old tree out of the engine's catalog before it published the new schema. A newcomer in between found
no lock to wait for, and no newer schema either.

## Fix

Dropped trees stay findable until the commit has published (`Committer::forget_dropped_trees`).

## Tests

`Isolations.ANewcomerWaitsForADroppedTreeUntilTheCommitHasPublishedWhatReplacesIt` asks for the lock from within that very
moment, so it does not depend on timing.

## Cost

None known.
