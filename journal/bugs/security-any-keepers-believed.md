# `--adopt-users` and `release-page` believed any list of keepers

## How it showed

A reading of the code found it. Writing the test showed a second bug: the flag took effect only once the node took over, and its poll of the keepers refused an unknown list before that.
So the documented way to restore three keepers onto one, under the same id, never led to a primary.

## Fix

From the operator's word on, the node sets aside the keepers that it remembers, but keeps `--keeper-count` and `--storage-nodes`. It thus goes by the rule for a new node (KK5).
Without etcd's record, `release-page` goes by that rule too, and expects as many keepers as have registered, up to three.

## Tests

`test/security/test_forgotten_keepers.py`. The rule that `release-page` takes over has unit tests, but its use there has no test of its own.

## What is left, and why

A node that remembers nothing, and is not given `--storage-nodes`, counts the storage nodes in etcd. One that can write there can wipe it, and register several times. The case `unnamed` shows that, and is expected to fail.
To that node, the attack is the same as the first start of a new cluster, byte for byte. Counting each host once would cost the attacker only a second address, and keys for each node would not help against one who hides the others and starts a cluster of its own.
Demanding `--storage-nodes` closes it, but stops every installation that follows the guide, so it was not done.

## Cost

A restore of several keepers onto one needs `--keeper-count 1`, as any cluster of one keeper does.
