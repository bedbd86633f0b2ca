# A new archive claimed to know the backups of 0.3.0

## How it showed

An independent test of backups found it. After an upgrade and `configure --archive`, expiry removed the log of a backup that 0.3.0 had taken to another directory.

## Cause

A new archive begins with the keeper's oldest log, and its starting mark lay there, whichever version had written that log.

## Fix

A keeper that finds an older control file notes where its segments end, in its file `unrecorded-backups`. It writes no mark before that position, which may cost one `--forget unrecorded`.

That was not enough, as an independent test of the operator's tools showed. A keeper that joins with an empty disk has no such note, copies log of 0.3.0, and marks it as recorded. Expiry believed any mark.
Now the mark of a keeper with a note is of a kind that forbids, and only the operator's `--forget unrecorded` overrules it. To take the highest of all marks would have been wrong:
keepers of a cluster that never ran 0.3.0 begin at different positions too.

If all keepers get new disks after the upgrade, and a new archive begins while they still have log of 0.3.0, no note is left. Then the old backup counts as one that no command has seen.

## Test

`test/old_data/test_old_backups_and_a_new_archive.py`.
