# A restore took a damaged first file of a timeline for the end

## How it showed

An independent test of backups found it. With `--accept-archive-end`, a restore exited with 0 and had 10 of 510 rows.

## Cause

The reading of the file before it stopped at the end of its timeline, before the trailer. So that file looked like an intact end.

## Fix

It is read to its own end.

## Test

`test/backup/test_damage_after_a_restart.py`.

## Emptied files

An independent test of the operator's tools got the same result by emptying each keeper's newest file. Only a node's newest file was searched for a trailer, and an empty one has none.
A file without any log now counts as missing, so the trailer of the one before it shows the loss. The same test has these cases.
