# `--accept-loss` deleted the sound long rows of a leaf

## How it showed

An independent test of the latest fixes found it. Of 100 documents in a quarantined leaf, none was kept if 0.3.0 had written them, or if one of two long columns had been updated. No release had this bug.

## Cause

A row had one checksum for all its chunks, in half of its revision. A writer that kept some chunks could not compute it, and the repair took a missing checksum for a wrong one.

## Fix

The row ends with a CRC-32C for each piece in chunks (LV4 in `txn/common/long_value.h`). A piece that is kept keeps its checksum, and only one that is there and differs counts against a row. Earlier versions ignore those bytes.
A mere flag for "no checksum" would have been shorter, but would let every row that was once updated in part mix two versions again.

## What is left

If the change that the leaf missed is the first to a piece that 0.3.0 wrote, the kept row could mix two versions, until [chunks got a tag](repair-mixed-row-of-an-earlier-release.md).

## Tests

`LongValue.OnlyAChecksumThatDiffersCountsAgainstARow`, and `test/operations/test_long_rows_in_doubt.py`.

## Cost

Four bytes in the row for each piece in chunks. A row without chunks is stored as before.
