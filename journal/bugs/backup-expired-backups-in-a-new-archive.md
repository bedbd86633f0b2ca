# A new archive missed backups that had expired

## How it showed

An independent test of backups found it. After `configure --archive`, expiry exited with 1 and kept log for backups that it had removed itself.

## Cause

The keepers tell a new archive of their latest backups, but tombstones went soon after their records.

## Fix

The latest 100 tombstones stay, unless their backups come back. After more than 100 expiries without `--archive`, the earlier backups still take a `--forget`. No log is lost by that.
Without the limit, each expiry would sync a file for every backup that ever was. The expected failure is "over 100 expiries without the archive".

## Test

`test_a_new_archive_does_not_miss_backups_that_have_expired`.
