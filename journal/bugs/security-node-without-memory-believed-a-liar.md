# A node that remembered no keepers believed a liar

## How it showed

The guide listed it. With an empty directory and no etcd, a database node let one keeper with an old log call itself the only one, although `--storage-nodes` named three. A dropped user logged in.

## Cause

The addresses that a node had been given counted only beside a membership that it remembered.

## Fix

A node or `release-page` that has heard of three keepers takes a list without a signature only if it has no stranger and more than one voter (KK5 in `log/protocol/known_keepers.h`).

## What is left

A node that has heard of fewer still believes the liar. All that it sees is what an honest cluster of one keeper shows after a change of the secret, and that must start. `--adopt-users` is the operator's own word.

## Tests

`test_it_cannot_bring_back_a_dropped_user` in `test/security/test_lone_keeper.py`. Its case "liar" is expected to fail.

## Cost

A new or restored cluster of one keeper beside two spare ones needs `--storage-nodes` for its first primary.
