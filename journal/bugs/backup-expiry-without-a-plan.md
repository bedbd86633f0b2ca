# Expiry removed the log of a sound backup that lacked its plan

## How it showed

Found by an independent test of the operator's tools under faults. `expire-backups --archive` did not list the backup, and removed the archive up to the next one.

## Cause

The catalog passed over a directory without a plan, and over one that it could not list. The second also removed the base of an unreadable backup.

## Fix

The catalog lists whatever may be a backup, and takes the plan from the label. `retention.h` removes nothing beside an entry whose needs
cannot be told. Five more places made the same mistake, and are mended:

- A finished backup without its only label expired as "overtaken", whatever `--keep` said.
- A mark left by a killed expiry removed a backup that could still be restored and was wanted.
- A file of the archive with a damaged end was removed as if it ended there.
- The log of a symbolic link went, however recent its backup was.
- A stranger's file beside a missing plan hid the backup.

## Tests

`FileFaults`, and `test/backup/test_missing_files.py`.

## Cost

Any unreadable directory among the backups, other than `lost+found`, stops expiry until it is readable or gone.
