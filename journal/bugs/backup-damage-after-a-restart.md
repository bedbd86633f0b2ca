# A restore took a damaged first file of a timeline for the end

## How it showed

An independent test of backups found it. With `--accept-archive-end`, a restore exited with 0 and had 10 of 510 rows.

## Cause

The reading of the file before it stopped at the end of its timeline, before the trailer. So that file looked like an intact end.

## Fix

It is read to its own end.

## Test

`test/backup/test_damage_after_a_restart.py`.
