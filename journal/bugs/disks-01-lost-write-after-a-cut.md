# One lost write brought back a transaction that had never committed

## How it showed

A keeper cut an uncommitted tail at a failover, and its disk lost the write that put the true log there. After a restart
its store applied the old tail. Queries showed that transaction in place of an acknowledged one, or the store stood still.

## Cause

A cut erases nothing, and below `base` a sector of any stamp counted.

## Fix

The control file records the keeper's own cuts (`cuts.h`), and a sector that is older than a cut holds nothing beyond it.
Nor is such content kept when the sector is written again, which would give it a fresh stamp.

Comparing a stamp with the history of epochs would not do. What was cut off may bear a *later* epoch than the true log
does, that of a writer whose marker never committed. Such a stamp is also found on sound sectors, so only the keeper knows.
The history does stand in for the cuts of a file of version 1.

The log's simulation now loses writes and fails reads. That showed `disks-03`. And one block that could not be read
counted as damage to up to 2 MiB around it, so three keepers with different bad blocks could not mend each other.

## Tests

`test/log/test_lost_write_after_a_cut.py`, two traps from `AWriteThatIsLostAfterACutBringsNoOldLogBack` on,
`Rejoin.EachKeeperMayHaveAnotherBlockThatCannotBeRead`, and the planted bug `lost-write-trusted`.

## Cost

The control file has version 2. Version 1 is read and rewritten, so there is no way back to an older program. A keeper
remembers 256 cuts within the log that it keeps.
