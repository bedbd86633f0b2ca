# Overlapping reports filled the disk with history that nobody needed, and then got 72000

## How it showed

Found by the tester of the core. The database node had a disk of 600 MiB. Each report lasted for 220 MiB of log, and began before the last had
ended. The third got `72000`, although its own history fitted. That could happen on any disk with less than 10.7 GiB free.

## Cause

The file of the history was freed only when no snapshot needed any of it. Until then all of it counted against its share of the disk, and at
that share it was thrown away whole.

## Fix

H3 in `spilled_history.h`. At its share, the file first gives back the blocks that lie before the oldest snapshot. While there is room,
nothing has changed.

## Tests

`SpilledHistory.SnapshotsThatOverlapNeedRoomOnlyForTheirOwnHistory`.

## Cost

None known.
