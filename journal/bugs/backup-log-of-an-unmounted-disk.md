# Expiry removed the log of backups on a disk that was not mounted

## How it showed

Found by an independent test of the fixes to the archive and to full disks. With the disk of the monthly backups unmounted, `expire-backups --archive` removed their log. So it did after a link to their directory had moved on.

## Cause

Only a missing directory stopped expiry, and a mount point exists. A directory was recorded with its links.

## Fix

A recorded directory without any backup of the cluster stops the removal of log. Links in a local path are resolved before it is recorded.

## Tests

`test_an_empty_mount_point_keeps_the_log_until_its_records_are_removed` and `test_a_directory_is_recorded_without_the_link_that_led_to_it`.
`test_the_log_is_kept_for_as_long_as_a_backup_elsewhere` expected an empty directory to free the log, which is this bug. It leaves a newer backup there instead.
The set-up of `FileFaults` empties a directory, so it removes that one's records too.

## Cost

Whoever removes a directory's last backup has to remove its records too, as the error says.

## What remains

Disks that take turns at one mount point needed [a record for each backup](backup-log-of-a-moved-backup.md).
