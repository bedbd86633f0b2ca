# Expiry could not make room on a full disk

## How it showed

Found by an independent test of the operator's tools under faults. It exited with "sorting redo in a temporary file: No space left on device".

## Cause

It checks the backups that it keeps, and spilled their redo into the backup's own directory if it could make an empty file there.

## Fix

A check that finds that disk full begins the shard again in `$TMPDIR` or `/var/tmp`. If that is the same disk, `TMPDIR` must name another.

## Tests

`test/backup/test_expiry_on_a_full_disk.py`.

## Cost

On a full disk, some redo is read twice.
