# A store with damaged pages and full buffers never learnt of a new timeline, and so was never repaired

## How it showed

In a simulation, one keeper's file of pages was damaged while it could not reach its peers. It could not flush, and its buffers
filled. Then both peers restarted, which begins a timeline, and the network healed. The store stayed damaged until it was restarted.
Once another keeper was down, every commit was refused: "the storage nodes' flushers are not keeping up".

## Cause

A store learns the keepers' lineage only when it reads redo, and one without room reads none. So it took every peer for one of
another history (PV2). Without their pages it could not flush, and without a flush it had no room.

## Fix

While a store has no room and has damaged pages, it reads the log once a second and drops what it gets.

## Tests

`Histories.AStoreWithNoRoomForRedoStillLearnsOfANewTimelineAndIsRepaired`, which fails without the fix.

## Cost

One read of the log a second, only in that state.
