# Why the log's syncs stall

**In short.** With a disk for each keeper we saw no stall. On the standard rig three keepers, three page stores, the
primary's temporary files and the benchmark's own files share one virtual disk with one queue, and a sync waits for
whatever is ahead of it there. What the page store puts there is now bounded. What other programs put there is not.

## Problem

Now and then a run had a p99 of 100 ms, and beside other writers on the same disk the peak fell to a quarter.
[An earlier entry](where-the-time-goes.md#what-stands-in-the-way) left the cause open.

## A disk for each keeper

Three keepers, each on a virtual machine of its own, took 30,000 payments a second for 45 s right after a load. Their
syncs took 0.18 to 0.25 ms on average, and the longest under 6.1 ms. A separate program that synced on each of the disks
never waited 8 ms, not even during the load. The tunnel between those machines allows no higher rate.

## What a synced write feels

One such machine, idle, wrote and synced 8 KiB again and again beside each neighbour. These are the ranges of three runs.

| Neighbour | Mean, ms | Longest, ms |
|---|---|---|
| None | 0.13 to 0.16 | 1 to 2 |
| Direct writes of 256 KiB, two at a time | 0.40 to 0.64 | 1 to 6 |
| The same with a sync after each MiB, at some 60% of the speed | 0.33 to 0.46 | 2 to 4 |
| Direct writes of 256 KiB, 16 at a time | 1.5 to 4.0 | 6 to 12 |
| Reads of 8 KiB, 8 at a time | 0.35 to 0.40 | 4 to 6 |
| Reads of 8 KiB, 32 at a time | 0.83 to 0.90 | 12 to 19 |
| Punching holes of 8 MiB, with rests | 0.11 to 0.16 | 2 to 3 |
| Deleting a file of 1 GiB, on a file system mounted with `discard` | 5 to 9 | 25 to 49 |
| The kernel writing back 1 GiB from its cache | 0.13 to 0.20 | 48 to 139 |

So the wait follows what is under way at the disk. The last two rows are stalls of the size that we were looking for. They
strike all three keepers of the rig at once, so no majority hides them. And at 120,000 a second, 512 clients take many
times the length of a stall to make up for it, which is how one stall reaches the p99 of a short run. We cannot say which
of the two struck the run that raised the question, but we caught both on the standard rig. In 460 s of the working day the
separate program had 12 waits of 26 to 129 ms, in each of which the disk took 47 to 227 MiB. In three of them we found the
kernel's write-back at work. All fell into the runs with large sorts, so those were probably their temporary files. Another
35 waits, of 15 to 40 ms, came with discards, when the rig was deleted.

Our wrong guess was that a sync waits for all that the disk has cached, so that the flusher should sync as it goes. The
third row shows how little that buys.

## What is bounded

- **Writes.** Beside a keeper, the file of pages has at most 512 KiB under way, however many flushes and copies there are.
- **Reads for a refill.** A page takes several reads, and each store built 32 pages at once. Beside a keeper it now builds
  six. The table has two runs of each setting on the standard rig, in turn, at 110,000 payments a second.

| Pages at once | The log's p99, ms, at most | The payments' p99, ms | Losing a node and getting it back, s |
|---|---|---|---|
| 32 | 6.1; 6.1 | 14.1; 13.5 | 2.1; 2.3 |
| 8 | 3.1; 3.1 | 10.5; 8.2 | 2.3; 2.6 |
| 3 | 3.1; 3.1 | 9.4; 8.4 | 2.5; 2.5 |

Sorts' temporary files go through the kernel's cache and are not bounded. Keep them, backups and other programs' files off
the keepers' disks. We tried writing them back every 512 KiB with `sync_file_range`. Beside CREATE INDEX at 50,000 payments a second,
one run had a p99 of 16 ms, where two runs without it had 206 and 6.4 ms. That decides nothing, and it was not kept.

## One slow keeper

We capped one keeper's disk at 2 MiB and 50 operations a second, so that each of its syncs took seconds. No commit waits for
it, but each time that it finished, the writer sent it the next 8 MiB at once, ahead of the commits to the other two. The
writer now spreads that backlog out (`log/writer/backlog_pace.h`). At 30,000 payments a second, one run each:

| The payments' p99.9; their longest wait, ms | Before the cap | During 28 s of it | As it ends and the keeper catches up |
|---|---|---|---|
| All at once | 11; 15 | 25; 34 | 13; 18 |
| Spread out | 14; 20 | 14; 20 | 32; 41 |

We cannot explain the last cell. The machines were noisy: other runs gave 21; 30 in the first row and 12; 20 in the second.

The first tries showed waits of up to a second, and we blamed the burst for those too. A probe then showed that one of the two
healthy machines paused by itself at just those moments. While one keeper of three is slow, nothing hides a pause of another.
Five keepers would.
