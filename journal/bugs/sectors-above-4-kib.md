# A storage node stopped with "Invalid argument" on large sectors

## How it showed
Found by reading, and then shown by an independent test on XFS with sectors of 16 KiB.

## Cause
Direct I/O is in units of 4 KiB, and nobody asked the file system.

## Fix
`spillway storage` refuses such a directory as a wrong setting, and opening any direct file there fails with the same words. Buffered writes would work, but a power cut could then tear the synced log beside them.

## Test
`test/log/test_large_sectors.py`.

## Cost
One `statx` for each direct file that is opened.

The first check at a node's start made a temporary file on any disk, in the main thread, so a node on a frozen disk could no longer be stopped. `test_a_node_whose_start_waits_for_a_hung_disk_stops_when_it_is_told_to` found that.
It now does so only where the file system's blocks exceed 4 KiB. There the start still waits for a frozen disk.
