# A keeper stopped when the sync of a directory found the disk full

## How it showed
It was left over from [an earlier fix](store-sync-on-a-full-disk.md). An independent test showed it on a FUSE file system that answers as a full thin volume may. No real thin volume was tried.

## Cause
Every failed sync of the log's directory, of a growing control file, or of a file at the start halted the node.

## Fix
A segment whose name is not durable is not used, and is made anew once the directory can be synced. That trusts a later sync of a directory, since a journalling file system either keeps the names or shuts down.
A control file that cannot grow fails its save. At the start, a segment or manifest whose sync finds the disk full is read and written again once there is room (`io/inherited_file.h`).

## Tests
`LogFile.ASegmentWhoseNameFindsTheDiskFullIsRefusedUntilThereIsRoom`, `LogFile.WhatAKilledProcessLeftIsMadeDurableThoughTheFirstSyncFindsTheDiskFull` and `ControlFile.ASyncThatFindsTheDiskFullFailsTheSaveAndStopsNobody`.

## Cost, and what remains
None while there is room.
The sync of a store's file of pages at its start still halts the node, since that file is too large to be written again.
