# A node that remembers no keepers believes a liar

## How it showed

The guide listed it. With an empty directory and no etcd, a database node let one keeper with an old log call itself the only one, although `--storage-nodes` named three. A dropped user logged in.

## Cause

The addresses that a node had been given counted only beside a membership that it remembered.

## What was tried

A node that had heard of three keepers took a list without a signature only if it had no stranger and more than one voter. That stopped this lie, and was undone:
`--create` signs nothing and may spell a keeper otherwise than the keeper does, so such a new cluster never got a primary. Six existing tests showed that.
Allowing strangers would let the liar list itself under three addresses.

## Fix

If `--storage-nodes` names three or more, a list without a signature must be just those, or two of those must show it (KK5). The addresses that were dialled count, so the spelling in the list does not matter.
Addresses from etcd do not count, since a liar can register any number.

The cost: a new cluster of one keeper waits if the flag also names two page stores. The message says to name just the keeper.

## What is left

A node that was given fewer than three addresses. If it has heard only of the liar, no fix exists: the liar can show its old pages as a cluster of one keeper that has just been restored.
The node then has the same disk and gets the same messages as in that honest cluster, which must start.

## Tests

`test_it_cannot_bring_back_a_dropped_user` in `test/security/test_lone_keeper.py`, whose case "liar" is expected to fail. `Election.OneKeeperCannotMislead*` and `Election.TwoNamedKeepers*`.
