# A few groupings used up their user's share of descriptors

## How it showed

Found by the tester of the fix for descriptors. Under a limit of 1,024, 6 of 8 groupings of one read-only user failed with 53400.
Before temporary files had shares, none did.

## Cause

A grouping kept each run in a file of its own, so that a merge gave space back. It merges only when it has 32 runs of like size.

## Fix

A grouping has one file, and a merge punches a hole where its runs were (CR2).

## Tests

`test_groupings_that_spill_need_one_descriptor_each` in `test/security/test_descriptors.py`.

## Cost

A grouping now has the share of the disk of one sort, as the documents say. With many files it could get nearly all of its user's. On a
file system that cannot punch holes, merged runs keep their space, and count, until the statement ends.
