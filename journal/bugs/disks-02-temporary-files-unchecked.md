# Damage in the primary's temporary files gave wrong answers, was committed, or killed the primary

## How it showed

One flipped bit made `INSERT ... SELECT ... ORDER BY` commit a wrong amount, CREATE INDEX build a wrong entry, and an old snapshot
read a balance that never was. Other damage ended the primary.

## Cause

Sorts, builds, the history of old snapshots and the caches of old rows wrote raw bytes, and believed what they read back.

## Fix

All of them write through `io/scratch_file.h`. Each block of 4 KiB has a checksum that also covers its number and its file, so a
lost write is noticed too, even where an earlier lap of the history's ring shows through. The statement fails with `XX001`. The
only other temporary file, that of a restore, had checksums already.

## Tests

`ScratchFiles.*` and `test/operations/test_damaged_temporary_files.py`. The tests of the shares of the disk wrote single bytes far
apart, which a file that is only appended to cannot do. They now append whole megabytes, and expect the same shares.

## Cost

The files grow by a thousandth, each open one holds 4 KiB of memory, and what is spilled is copied and summed once more each way.
