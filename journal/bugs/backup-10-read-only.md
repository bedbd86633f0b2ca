# Nothing could be restored or checked from a read-only file system

## How it showed
From a snapshot or a read-only mount: "opening .../label: Read-only file system".

## Cause
Every file was opened for writing too, and the check put its temporary file into the backup's directory.

## Fix
Files that are only read are opened so. The check falls back on `$TMPDIR` or `/var/tmp`.

## Tests
`test/backup/test_read_only.py`.

## Cost
None known.
