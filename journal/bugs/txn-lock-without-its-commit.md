# Whoever had waited for a table's lock read from before the holder's commit

[The snapshot floor](../snapshot-floor.md) has since replaced most of this fix.

## How it showed

Found by an independent test that recorded clients under faults. One transaction closed a day and locked a table. Of 80 reads that waited for the lock, 75 saw the old day.
A trigger booked entries on the closed day, and a review found the same for COPY and for defaults.

## Cause

A commit releases its locks before it is durable, and a snapshot is the durable position unless its transaction has locked a row or taken a strong lock. A reader's or a writer's lock on a table did not count.

## Fix

A commit leaves its position in each lock that it holds in a strong mode (TL10 in `tree_locks.h`). `Context::acquire` makes whoever takes a conflicting mode depend on that, with or without a wait.
It serves trees, views and sequences alike, and replaces three calls that noted strong locks by hand. A holder that wrote nothing leaves the position that it could see.

Two ways were rejected. Counting every lock would make all reads wait for the log. Publishing on the tree, as a schema change does, would miss locks that have no tree, and hold up readers whom the lock never kept out.

## Tests

`EarlyRelease.WhoeverGetsALockSeesTheCommitExceptAReaderWhomItDidNotKeepOut` tries all pairs of modes. Also the test after it, and `test/clients/test_locks_carry_commits.py`.

## Cost

One load for each table that a transaction locks, and a pass over its locks at the commit. Those who follow such a holder wait until its commit is durable.
