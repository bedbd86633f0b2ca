# Copies of one backup at one mount point share a record

## How it showed

An independent test of backups found it. Two disks take turns, and each has a copy of one backup. When it expires on one, the other loses its log.

## Cause

A record is known by its backup and its path, which are the same for both.

## Fix

Records, tombstones and the word for `--forget` also bear the directory's birth (RC3): when it was made, and on ext4 the file system's id.
A file with a random id was rejected, since whoever mirrors the directory copies it too. Device and inode numbers can change with each mount.

## Test

`test_a_copy_that_expires_does_not_speak_for_one_on_another_disk_at_that_mount_point`.

## Cost, and what remains

After a directory has moved to a new disk, its earlier backups take a `--forget`. The names of records have changed, which no release had.
Disks still look alike under a backup server, if one is a block copy of the other, or if their file system keeps no time of birth.
