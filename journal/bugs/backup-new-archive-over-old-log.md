# A new archive claimed to know the backups of 0.3.0

## How it showed

An independent test of backups found it. After an upgrade and `configure --archive`, expiry removed the log of a backup that 0.3.0 had taken to another directory.

## Cause

A new archive begins with the keeper's oldest log, and its starting mark lay there, whichever version had written that log.

## Fix

A keeper that finds an older control file notes where its segments end, in its file `unrecorded-backups`. It writes no mark before that position, which may cost one `--forget unrecorded`.
A keeper that joins with an empty disk after the upgrade has no such note. If it copies log of 0.3.0, its mark may still lie too early. That was not tested.

## Test

`test/old_data/test_old_backups_and_a_new_archive.py`.
