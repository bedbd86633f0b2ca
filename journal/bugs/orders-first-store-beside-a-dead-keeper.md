# The first page store could not join while a keeper was down

## How it showed

An independent test of the log and its stores killed a keeper, switched over, and ran `add-storage`. The order did not end.

## Cause

The first placement lists the keepers' nodes as they describe themselves, and the new primary had never heard the dead one.

## Fix

A silent keeper gets its place by its address in the membership, and its zone when it next reports. It could turn out to call itself by another address, and would then drop its pages.
So this is done only while a majority of the keepers answer and have every shard whole.

## Test

`test_the_first_store_joins_although_a_keeper_died_before_this_primary_came`.

## Cost

Until that keeper reports, it counts as alone in its zone, so some shards may move twice.
