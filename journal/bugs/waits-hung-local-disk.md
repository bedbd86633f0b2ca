# `backup` waited for a hung local disk for ever, and a keeper did not start beside one

## How it showed

It was a known issue at `3e16284`.
`backup --to` a frozen file system never returned, and could not be killed. A keeper whose archive lay on one never came up.
A node whose start waited for a disk ignored SIGTERM.

## Cause

Only backup servers had time limits. The keeper made its archive's directory before it served the log. Signals were read only after the start.

## Fix

- `cli/admin/disk_watch.h` ends `backup`, `restore`, `check-backup` and `expire-backups` when calls to the disk are waiting and none has
  ended for two minutes. `backup` allows 15 s for making its directory. The kernel lets no process exit while one of its threads waits for
  such a disk, so the work is done by a child, and the command exits without it.
- A keeper waits 3 s for the directory of its archive, and then goes on. From there the archiver's own rules apply.
- A signal that comes during the start begins the 15 s that a node has to stop.

## Tests

`test/backup/test_hung_local_disk.py`. The two minutes themselves are too long for a test; the 15 s use the same code.

## Cost

Those commands are two processes. If one is killed, its child lives a moment longer, so a restore now waits 2 s for the lock on its directory.
