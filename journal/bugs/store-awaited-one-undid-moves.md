# A new store never got its shards beside a lost one that was back, but cut off

## How it showed
Found by an independent test of the planner. 64 moves never ended.

## Cause
A store that returns is awaited until the primary reaches it. Meanwhile each plan gave up the moves away from it, and began them anew.

## Fix
They are given up only once it is fit.

## Test
`Planning.MovesEndBesideALostStoreThatIsBackButOutOfThePrimarysReach`.
