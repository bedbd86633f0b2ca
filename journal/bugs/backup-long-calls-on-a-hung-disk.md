# A backup server's hung disk held up a restore for ten minutes, and a check for an hour

## How it showed

Left over from [the fix for appends](backup-02-server-with-hung-disk.md).

## Cause

A call had only one limit, which had to allow for the most work that it could be.

## Fix

The server also refuses any call that has lasted 30 s, once a single request to its disk has lasted that long. A restore then takes the other copies, after its usual minute.

## Tests

`test/backup/test_reads_that_hang.py`.

## Cost

Two more atomic operations for each request to a disk. A disk that needs over 30 s for one read counts as hung meanwhile.
