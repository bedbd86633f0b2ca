# A node that remembers no keepers believes a liar

## How it showed

The guide listed it. With an empty directory and no etcd, a database node let one keeper with an old log call itself the only one, although `--storage-nodes` named three. A dropped user logged in.

## Cause

The addresses that a node had been given counted only beside a membership that it remembered.

## What was tried

A node that had heard of three keepers took a list without a signature only if it had no stranger and more than one voter. That stopped this lie, and was undone:
`--create` signs nothing and may spell a keeper otherwise than the keeper does, so such a new cluster never got a primary. Six existing tests showed that.
Allowing strangers would let the liar list itself under three addresses.

## A second attempt

If `--storage-nodes` named three or more, a list without a signature had to be just those, or be shown by two of those. That passed the case "addresses".
But the flag may name page stores too, and they show no list. So a new cluster of one keeper and two named stores would never have got a primary, and we took the change back.

## What is left

All of it. The next thing to try is the second attempt, with an answer by which a store proves that it keeps no log.
A node that has heard only of the liar sees just what an honest cluster of one keeper shows after a change of the secret, and that must start.

## Tests

`test_it_cannot_bring_back_a_dropped_user` in `test/security/test_lone_keeper.py`. Its cases "addresses" and "liar" are expected to fail.
