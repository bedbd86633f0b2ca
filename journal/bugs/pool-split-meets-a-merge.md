# With no fault, an INSERT beside deletes failed with XX001

## How it showed

Found by the tester of the clients, at `22bcb8f5`. Four clients used a table as an outbox. One INSERT of 500 KB in some hundreds or thousands got
"page N is in a tree, and its map says that it is free". Nothing was damaged or lost. `8dac77e` did not do it.

## Cause

A split finds its node and the parent, and then claims a page. If a merge frees one of the two in between, the claim gives that very page, since it is the lowest
free one. A check that had been added against [forged maps](security-redirected-writes.md) took this lost race for damage.

## Fix

The split gives the page back, and its caller looks again, as after any other lost race. A forged map repeats itself while nothing changes, and so still ends in an error.

## Tests

`Forest.ASplitWhoseLeafIsMergedAwayMeanwhileTriesAgain`, and `ForgedMaps.DoNotMakeASplitOverwriteItsOwnParent` as before.

## Cost

None.
