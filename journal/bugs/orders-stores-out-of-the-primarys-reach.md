# Shards moved to stores that the primary could not reach

## How it showed

An independent test of the operator's orders added three stores that reached the keepers, but not the primary. The moves ended, and the keepers dropped their copies.
With one keeper frozen, reads then got `53000`.

## Cause

The planner knew only what the keepers hear. Whether the primary reaches a store was published for `status` alone.

## Fix

The planner has one rule for who may join a shard (N5): a store that can write, and that the primary reaches. It holds when a move begins, at each of its steps,
and when a lost store takes shards back. A move whose taker has been unfit for a minute is given up. `add-storage` waits for such a store, and says why.

A store that is out of reach may still replace a lost holder if no other can. Refusing that would leave two durable copies where there could be three.
To count an unreached store as lost was rejected: a primary with a bad link would then empty sound stores.

## Tests

`test_shards_do_not_move_to_stores_that_the_primary_cannot_reach`, and two stories in `src/storage/fleet/planner_test.cc`.

## Cost

A drain waits while its only takers are out of the primary's reach.
