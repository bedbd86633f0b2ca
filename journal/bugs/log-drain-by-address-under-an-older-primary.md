# A drain by address said "may be deleted" although an older primary could not keep the store out

## How it showed

Found by the tester of the fix for removed stores, which brought drains by address. In the middle of a rolling upgrade the command is new and the primary old.
`drain-storage ADDRESS` of a store that was down exited with 0, and the store got its shards back when it was started. No rows were lost in those runs.

## Cause

The old primary takes the address for a name, and bars only that.

## Fix

Such an order ends without a position. The command then fails, and says what to do.

A store that an older primary has drained by name may be listed again after the upgrade. That is not mended (the known issue "drained before the upgrade").

## Tests

`Order.OfAnOlderPrimaryKeepsNoNamelessNodeOut`. The whole story takes the older program, so it was run by hand, with `978031b`.

## Cost

None.
