# `replace-storage` of the only keeper never ended if there was one more store

## How it showed

Found by the tester of the operator's tools, at `22bcb8f5`. The order said "holds 256 of 256 shards" for ever. With no further store, or two, it took seconds.

## Cause

With the newcomer there are three copies of each shard, and the planner never gives up a third. The order waits until the old keeper holds none.

## Fix

It is refused, as such a drain is, and says that a store must be added first. A planner that gave up the third copy could do so too when one of three nodes is merely lost.

The tester of this fix found that an order is still accepted while the first store is just joining, and that it waits for a second one that has died. It ends when a third store
answers, and its progress now says so.

## Tests

`test/operations/test_only_keeper.py`. The wait for a dead store is its expected failure "the only keeper beside a dead store".

## Cost

None: the order could only be aborted.
