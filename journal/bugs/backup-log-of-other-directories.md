# Expiry removed log that backups in other directories needed

## How it showed

A known issue, from a review of unsafe defaults. After `expire-backups --in daily --archive`, a monthly backup in another directory could no longer be restored to any later time.

## Cause

Nothing recorded where a cluster's backups are.

## Fix

`backup` tells the keepers its directory, and each writes a small file with that place into the archive. Expiry lists every recorded directory, and keeps the log of the cluster's
backups there. If a directory is missing or unreadable, or all copies of a record are damaged, it removes no log and exits with 1. `--ignore-other-backups` does what expiry did before.

Two other designs were rejected. If `backup` wrote the record itself, it would need to reach an archive on the keepers' own disks, and would hang with it. A record for each
backup would go stale when one is renamed or removed by hand.

## Tests

`test/backup/test_other_directories.py`.

## Cost

A forgotten backup keeps the archive from shrinking, and expiry names it each time. A keeper that is silent delays a backup by 4 s. The keepers have one more request.

## What remains

Backups that were moved needed [a record for each backup](backup-log-of-a-moved-backup.md) after all.
See also [unmounted disks](backup-log-of-an-unmounted-disk.md) and [lost records](backup-lost-records-of-directories.md).
