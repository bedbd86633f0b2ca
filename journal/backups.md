# Backups

**In short.** A backup is one more page store, run inside the `backup` command, which copies the pages from the others
and then stops. So it needs no protocol or format of its own. [docs/backup.md](../docs/backup.md) describes its use.

## Problem

A backup must hold the whole database as of one moment. It may take hours, while commits go on and nodes fail, and the
cluster should not have to hold anything back for it. The options were reasoned about; only the chosen ones were built.

## How to get a consistent copy under load

| Option | |
|---|---|
| Dump through SQL in one snapshot | The primary would have to keep old versions for hours, and a restore would be a full load |
| Copy one node's files, and pin its blocks meanwhile | That node's disk grows without bound, the backup dies with it, and no node has everything once pages are spread |
| Copy the extents at different times, with all the log in between | The backup holds hours of log, and every restore replays it |
| **Run a page store in the command, seed it, and stop it** | No new protocol and no new format. It is the path that every wiped node takes, so the simulation already tests it |

The store stops once it has every extent and has applied the log beyond the newest page. A restore is then a checked
copy of three files, and restoring to a time is the same store again, fed from an archive.

The label has checksums of the whole files although every fragment has its own. Otherwise damage to a replaced fragment
would go unnoticed, and "this backup is intact" would need a footnote.

## Who archives the log

A separate archiver would have to be up, or the log would be freed past it. Letting it pin the log would make it one
more node whose death stops writes. Instead each keeper's node archives, and holds its own checkpoint back until it has.
Log is freed only up to a majority's checkpoint (R9), so a majority have then archived whatever is freed. The price is
three copies.

## Measured

On separate machines, with 3.9 GiB of pages on 8 stores and no load: a backup of 3.4 GiB took 32 s, and `verify` 53 s
for 766,287 copies and the trees. That was before each store limited such copies to 64 MiB a second; three stores now
give at most 192.

## Bugs

The first two were found by review, before anyone ran into them.

- The end of the log was taken from the keeper with the highest adopted epoch. In the middle of a failover that can be
  one that is still fetching, so a backup could miss an acknowledged commit. It now chooses as an election does. The
  test came later ([bug 5 of the review](bugs-found-in-review.md)).
- Tree ids were made from the epoch, which starts again in a restored cluster. Its first new table would have
  overwritten an old one.
- At first nothing checked that all storage machines had restored the same backup; the operator was to compare the
  positions that they printed. That was worse than it seemed. The election takes the longest log, so one node with a
  later backup silently overruled the others, and brought back the very mistake that the restore was meant to undo. A
  log that has never had a writer now gets one only if all its keepers begin at one position (`62d8da6`). Backups of
  different databases that happen to end at the very same position would still pass.
- An archive file was read only as far as its first damaged chunk. One flipped bit in each node's copy, at three
  different places, made a restore fail though all of the log was there. In the last files it was worse: the restore
  ended early and succeeded. This was found by damaging a real cluster's archive in every way that `docs/backup.md`
  names. The reader now looks for the next intact chunk, by the cluster's id and the checksum, and takes one as proof
  that the log went on. The price: a hole that a power cut leaves in the unsynced end of the longest copy is refused as
  well, so the error names a time that can still be restored. Stepping over a chunk by its size was only reasoned
  about; a lost sector takes the sizes with it.
