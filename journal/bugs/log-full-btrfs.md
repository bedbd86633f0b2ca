# A full btrfs stopped the keepers

## How it showed

Found by an independent test of what the code assumes about outside systems. Another file filled a btrfs, and all keepers on it ended with "syncing the log: No space left on device".

## Cause

A keeper reserves its files, and took any failed write to them for a failed sync. But btrfs copies on write, so the zeros that fill a new segment use the reservation up.
A snapshot or a reflink does the same on any file system that has them.

## Fix

- On btrfs, files that are overwritten in place are made with the attribute NOCOW: segments, the control file, the pages and the manifests.
- A durable write of the log or the control file that finds the disk full is repeated until there is room (`overwrite_or_halt`). Unlike a second sync that is safe, since it writes
  every byte again. It covers snapshots, and files of earlier versions. Meanwhile the keeper counts as one whose disk hangs.
- A manifest whose sync finds the disk full is written again in full by the next checkpoint.
- A full XFS or btrfs may refuse `fallocate` for a range that is reserved already. That counts as success if the file has no hole.

## Tests

`test_a_full_btrfs_stops_no_node`, `test_a_full_btrfs_with_a_snapshot_stops_no_node` and `Space.ThatEvenAnOverwriteLacksIsWaitedFor`.

## Cost

btrfs neither checksums nor compresses such files. They have checksums of their own.

## What remains

The reported case copies the directories onto btrfs, so their files lack NOCOW. No node ends, but all keepers wait for room, and the case, which expects class 53, fails. Making such files anew at the start was not tried.

A sync of the pages or of a directory that itself reports a full disk still halts the node, as it may on a thinly provisioned volume. Writes that had been accepted are then lost,
and nothing says which. That was not seen. A keeper that is stopped while it waits for room exits with an error.
