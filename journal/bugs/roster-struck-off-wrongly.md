# `drain-storage` struck off a store that had shards, drained one that was not named, and hid a keeper

## How it showed

Found by the tester of the fix for [nodes that are gone for good](roster-node-gone-for-good.md), which had caused it. No release had it.

1. A dead store's machine ran a memory node at the same address. The command only struck off the name, and the cluster stayed Degraded.
2. A store had been renamed, and was frozen. Its former name drained it.
3. An unused newcomer with a dead keeper's name was forgotten. When the keeper came back, it voted, and `status` did not list it.

## Cause

A name counted as a former one if any node at that address answered (1), and only then (2). Forgetting a newcomer barred its name, and only an
election took that back (3).

## Fix

A name is struck off if nobody answers to it and a storage node of the same sort is listed at its address, whether or not that one answers.
A newcomer that is down is struck off and not barred, and the primary itself lists every keeper that votes.

## Tests

The last three in `test/operations/test_names.py`.

## Cost

A store that is down under two names takes two commands to remove. The first says so, and exits with 1: the tester of this fix found that
it used to exit with 0.
