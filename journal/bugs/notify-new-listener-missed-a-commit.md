# A new listener neither read a commit nor heard of it

## How it showed

An independent test of the drivers followed PostgreSQL's recipe: commit a LISTEN, read the table, and then rely on notifications. Without any fault, it missed 200 of 300 overlapping commits.

## Cause

A notification is published when its commit has a place in the log, and a later LISTEN begins behind it. But the next snapshot was the durable one, which lacked that commit.

## Fix

A LISTEN depends on the last commit that has notified, even if nobody listened. So its later snapshots have that commit.

## Tests

`Confirmation.ANewListenerReadsEachCommitOfWhichItWillNotHear`.

## Cost

A LISTEN may wait for one sync of the log.
