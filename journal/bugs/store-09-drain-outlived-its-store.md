# A drain outlived its store, and another was called done before its store had joined

## How it showed

A new store that was started within a minute at the address of a drained one never got a shard. The same held for a
drained keeper that was replaced and brought back. And in a seed of `cluster_simulation`, a drain was done after 3 ms, and
the store that it had removed held shards for good.

## Cause

The placement knows a store by its address, and kept the mark of a drain until the address had been silent for a minute.

In the seed, a new primary had just let the store in, and the list of stores that orders go by is published one step
later. The drain took the store's absence from that list for its end. The abort of `add-storage` had the same gap.

## Fix

B4 in `balancer.h`. A store that an order removes leaves the placement as soon as it holds nothing, and only then does the
order end. Absence counts only in a list that was published after the store was barred from joining.

## Tests

Three in `balancer_test.cc`, from `AStoreThatIsDrainedInTheMomentOfItsJoiningIsNotCalledEmptyTooSoon` on, and
`test/storage/test_readded_after_drain.py`.

## Cost

A drain or a replacement takes up to half a second longer.
