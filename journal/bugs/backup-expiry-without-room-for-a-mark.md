# Expiry failed where no empty file fitted

## How it showed

An independent test of backups found it. On a file system without a free inode, or a full XFS, `expire-backups` failed with "No space left on device".

## Cause

It marks a backup with a new file before it removes anything.

## Fix

If that fails, it renames the backup's file `history` to the mark. Taking the mark back renames it again. Tombstones are written once more after the removal.

## Tests

`test_expiry_makes_room_where_no_empty_file_fits`. The case that showed it passes on XFS too.

## Cost

None.
