# `--accept-loss` kept half of an UPDATE, and rows that broke a constraint

## How it showed

An independent test of the operator's tools found it. A leaf missed an UPDATE of a short and a long column. After the repair, the row had the old short column and the new long one, and broke a valid CHECK.

## Cause

The repair asked whether a row's chunks were in doubt, but not whether the row itself was. Nothing tied a row to one version of its chunks.
It also checked no constraint, though a short row that is merely old can break one that was added later.

## Fix

Half of the revision of a parted value is a checksum of its chunks (LV4 in `txn/common/long_value.h`). Readers never look at the revision, so the format stays. A doubtful row whose chunks do not match is named as unreadable,
and left out. Leaving out every doubtful long row would have been simpler, but would delete hundreds of sound documents for one missed change.

Each doubtful row that is kept is checked against NOT NULL, the valid CHECKs and the domains. If one fails, the command refuses, as it does for a unique key.

That checksum cost sound rows, and [was replaced](repair-deleted-sound-long-rows.md).

## What is left

The checksum has 16 bits, so one such mix in 65,536 goes unnoticed. A row in a range that was named may still lack one whole change and have a later one, which the guide says. The bounds of a partition are not checked.

## Tests

`test_a_long_row_that_may_mix_two_versions_is_named_and_left_out_and_its_neighbour_is_kept` in `test/operations/test_faults_in_memory.py`, and `Repairs.NoStaleRowIsKeptThatBreaksALaterConstraint`.

## Cost

A write of chunks computes their CRC-32C. A sound long row in a doubtful leaf is named and left out if an earlier version wrote it, or if its last such write left some of its chunks unchanged.
