# A sync that found the disk full stopped its node

## How it showed
Found by reading. It takes a disk that reports a lack of room only at the sync, as a thin volume may. It has been shown only on the simulated disk.

## Cause
After a failed sync a second one proves nothing, so any failure halted the node.

## Fix
A store remembers the place and checksum of each write since its last sync. It reads them back, writes them again and syncs, until there is room. Other writes fail meanwhile, as on any full disk.
A new segment of the log whose first sync fails so is made anew.

## Test
`BlockFile.ASyncThatFindsTheDiskFullLosesNothingAndStopsNobody`.

## Cost, and what remains
One more checksum of what a store writes.
The node still halts if a write does not read back, or if the sync is that of a directory, of a growing control file, or of a file at the start. Nothing is at hand then that could be written again.
