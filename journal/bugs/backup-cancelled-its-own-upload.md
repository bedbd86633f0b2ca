# A backup to a bucket could fail at its very end, with "Callback aborted"

## How it showed

A backup that had been held up for some seconds copied its last page, and then exited with 1. The same command then finished it. In the simulation, 2 of 34 backups failed so, at delays to the bucket from 20 to 680 ms.

## Cause

To end a part, its writer cancels the task that records redo. If that was saving a segment, or found it time to, the request to the bucket failed as cancelled. That counted as the part's failure, and as one that needs a person.
Writes to a disk are not cancelled, so directories had never shown it.

## Fix

The writer lets a segment that is being saved arrive, and a recorder that is cancelled begins none. Any other request that the end interrupts is a failure that passes, so the command takes the part up again.

## Tests

`Buckets.ABackupEndsAlthoughRedoIsOnItsWayToTheBucket`.
