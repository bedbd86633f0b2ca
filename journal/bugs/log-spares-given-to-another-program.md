# The log gave its spares to another program that filled the disk

## How it showed

Found by an independent test of the fixes to the archive and to full disks. The log shrank from 128 to 64 MiB, and commits were refused after 252 updates instead of 541.

## Cause

Since [the fix for a dead keeper](log-kept-for-a-dead-keeper.md), a flusher that lacked room made the log remove all its spares, whoever then got the room.

## Fix

The housekeeper notes the most files that needed log has taken at one time, and keeps so many. It gives back only what it took for log that was merely wanted.

## Tests

`test/log/test_restart_on_full_disks.py` and the chaos fault `restart_on_full_disks` had been fitted to the bug. Both are as they were before, and the first also asserts that the log keeps its files.

## Cost

The pages do not get the spares of a burst, nor those that a keeper finds at its start, unless the limit is lowered.
