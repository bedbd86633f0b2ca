# A keeper whose local archive hung could not be stopped, nor its archive moved

## How it showed

Left over from [the fix for idle keepers](backup-stop-beside-a-hung-archive.md), whose child had gone with the notes that it wrote. With the archive's file system frozen, a keeper
survived SIGKILL, and `configure --archive` had no effect. The test for an idle keeper had become an expected failure that was not strict.

## Cause

The kernel keeps a process while one of its threads waits for a disk. The old archiver also had to end before a new one began.

## Fix

All calls to a local archive are made by a child, `spillway-archive`, which the archiver starts when it needs one. The keeper waits only for a socket, and gives that up after the
ten seconds that it has to archive the rest.

What had stood in the way was that a late write of the old child might spoil a file of the same name. So a child writes only to files of the log that it has itself created, exclusively.
A new archiver also syncs its predecessor's last file after reading it, and not before.

A thread with a table of descriptors of its own would free the ports and the lock, but nobody could reap the process. It was not built.

## Tests

`test/backup/test_hung_local_disk.py`. Its two expected failures pass unchanged, and three tests are new.

## Cost

One more process for each keeper with a local archive, and the archived log passes through a socket. That was not measured. systemd waits for the child too, until `TimeoutStopSec`.
