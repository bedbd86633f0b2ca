# Expiry removed the log of backups that it could not see

## How it showed

A known issue, from an independent test of the archive. `expire-backups --archive` removed the log of a backup that had been moved, of one on a disk that takes turns with another at one mount point,
and of one that 0.3.0 had taken to another directory.

## Cause

The archive recorded directories, so expiry took a backup's absence for its removal.

## Fix

The archive has a record for each backup, whose name holds the position that it needs. `retention.h` lets its log go only on proof (RT4, RT5).

| Question | Proof |
|---|---|
| Is this backup gone? | The tombstone that expiry leaves in the newest kept backup of that directory, or `--forget ID` |
| Does every backup have a record? | The starting mark that a keeper writes before its first log, or `--forget unrecorded` |

Expiry also records the backups that it finds without a record, in any directory that it knows. A backup ends only once a majority of the keepers have its record.

| Option | Verdict |
|---|---|
| An id in each directory | It tells disks apart, but misses a backup that was moved |
| Remove the record with the backup, without a tombstone | An expiry without `--archive` would leave the log held for ever |
| Tombstones beside the backups | They would show in listings of the directory, also where there is no archive |
| One record for all copies of a backup | The expiry of a copy would free the log of an original on an absent disk |
| A new version in the names of the log's files, in place of the mark | It would miss log that was copied to a new archive without the records |

## Tests

`test_another_disk_at_the_same_mount_point_keeps_the_log` and the three after it, in `test/backup/test_other_directories.py`.
`test_the_log_is_kept_for_as_long_as_a_backup_elsewhere` expected a backup that had vanished to free its log, which is this bug. It expires that backup instead.

## Cost

Whoever removes or moves a backup by hand gets exit status 1 once it holds back log, until `--forget`. So does an archive of an earlier version, once.

## What remains

A copy in a directory that no command has seen is the same, to every file that expiry can read, as no copy. It keeps its log only as long as its original.
Copying changes none of those files, so only an expiry that never removes log could spare it. The expected failure is "a copy that no command has seen".
