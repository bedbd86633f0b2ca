# `verify` called a sound cluster unsound while pages moved

## How it showed
Found by the tester of the operator's tools. Beside `add-storage`, `drain-storage` or `replace-storage`, about 14 of 110 runs printed
"extent 3 is on other nodes", or named a node that had been removed and stopped, and exited with 1.

## Cause
It read the placement and the keepers once, and took every refusal for a problem.

## Fix
After a refusal or a silence it reads the placement and the membership again (DU1). If the store no longer has that shard, the extent goes to
another round, which reads all its present copies, and only then is it counted. A node that has neither shards nor a vote any more is not missed.
Damage is always named, and so is a store whose shards were moved because it was lost (DU2). Extents that still move after 16 rounds are a problem.

## Tests
`PagesThatMoveAreCheckedWhereTheyHaveGoneAndANodeThatHasLeftIsNotMissed`, which also counts the copies, and
`AStoreWhoseShardsWereMovedBecauseItWasLostIsStillNamed`.

## Cost
A few more questions to the keepers after each failure, and a second reading of the extents that moved.
