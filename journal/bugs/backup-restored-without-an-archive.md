# A restore did not say that the new cluster has no archive

## How it showed

Found by a review of the defaults. The guide mentioned it, and the command did not.

## Cause

The archive is a setting of the keepers, and is in no backup.

## Fix

`restore` and `storage --restore` say so, and what to run, unless they are given `--archive`.

## Tests

`test/backup/test_archive_setting.py`.

## Cost

None.
