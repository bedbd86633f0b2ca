# `--accept-loss` could keep half of an UPDATE of a row that 0.3.0 had written

## How it showed

It was left over from [the checksums of pieces](repair-deleted-sound-long-rows.md). If the row's leaf missed the first change of a long column after the upgrade, and the size stayed, the old row was kept with the new chunks.

## Cause

The old row has no checksum, and the new chunks looked like old ones.

## Fix

The chunks of a piece with a checksum have a tag of their own (LV5 in `txn/common/long_value.h`). A row without a checksum that meets that tag has missed a change, and is named and left out.
Readers of every version ask only whether a chunk's tag is an erasure. Adding checksums to all old rows would have rewritten every table at the upgrade.

## What is left

If 0.3.0 also wrote the change that was missed, the stored bytes are just those of a sound row that was inserted with the mixed values. It lies in a range that the refusal names. 0.5.0 [closed that](../trusting-no-earlier-version.md).

## Tests

`LongValue.OnlyAChecksumThatDiffersCountsAgainstARow`.

## Cost

None in size. A piece that keeps its chunks while its row loses the room for checksums counts as unreadable in a quarantined leaf.
