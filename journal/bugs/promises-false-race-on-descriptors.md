# The thread sanitizer reported a race between two lives of one descriptor

## How it showed

A backup server under the sanitizer reported `close` against `fstat`. That could fail any test with files and two workers by chance.

## Cause

Files are closed through io_uring, which the sanitizer does not see. So it took the next file with that number for the same one.

## Fix

The sanitizer is told of each such close. Nothing is suppressed.

## Tests

`Disks.TwoWorkersMayTakeTurnsWithADescriptorsNumber` in `src/io/disk_test.cc`. Without the fix it gave that report in three runs of three.

## Cost

None.
