# A serializable commit failed with `72000` although its history was kept

## How it showed

Found by the simulation, in one seed of about 24,000: a commit was told "the log at 24005033 is no longer in memory".

## Cause

The last of a commit's validation runs under the latch, and so reads only the log's tail in memory. While the commit waited for its
turn, others logged more than that tail holds, which was 1 or 2 MiB there.

## Fix

The commit then validates that stretch against the whole history, and writes again. It tries as often as it has rounds of validation.

## Tests

Seed 8010389 of `cluster_simulation` fails on `bd576cee`, and passes with only this change. There is no named test yet.

## Cost

None known.
