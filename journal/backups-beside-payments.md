# What payments feel beside a backup

**In short.** The waits of half a second were no stall. They were a queue of clients that had fallen behind, because every commit
took 2 ms longer. So work on the log's own disk now slows down as the log gets busier.

## Problem

[One run](backups.md#measured) had a p99 of 483 ms beside a full backup, and 329 ms beside `verify`. We expected to find a sync that had hung
behind the backup's files.

## The cause

We ran the standard rig with a probe beside it, which made one synced write every 4 ms. Four times a second we also noted the disk's counters, the
primary's timers and the CPU time that other guests took. The probe never waited longer than 43 ms, not even while payments were
9 s behind. With an archive, and the backup at its full pace:

| Payments a second | Beside | A batch of log, mean ms | p99, ms | Cores taken by other guests |
|---|---|---|---|---|
| 110,000 | Nothing | 0.9 | 16 | 0.0 |
| 110,000 | `verify`, which reads 530 MiB a second | 1.1 | 16 | 0.0 |
| 50,000 | A backup, which reads and writes 470 | 1.7 | 9 | 0.2 |
| 110,000 | A backup | 2.5 | 65 | 0.4 |
| 110,000 | A backup | 2.5 | 622 | 0.8 |
| 110,000 | Nothing | 2.5 | 1,573 | 7.0 |

pgbench counts from when a transaction was due. 512 clients can make 110,000 a second only while one takes less than 4.65 ms
on average. A batch of 2.5 ms brings a payment to about that, and the backlog then grows for as long as it lasts. The last row shows that
a crowded host does the same with nothing beside the payments.

## Options

| Option | |
|---|---|
| Smaller writes, fewer at once, or space reserved beforehand | Tried with a small program, at 450 MiB a second. In its one quiet round, a synced write took 0.21 ms alone and 0.23 to 0.38 ms with every pattern |
| Run the command in the idle class, or keep it off the primary's cores | Tried once each. The two runs with the idle class had a p99 of 917 and 65 ms, in step with what other guests took. Both left the batch at 2.5 ms or more |
| Slow down whenever syncs take longer than usual | Only reasoned about. They also do so under a light load, which can afford it |
| **Slow down as the log gets busier** | Chosen. It needs no clock but the log's position, and cannot oscillate |

Up to 8 MiB of log a second nothing changes. From there to 20, a backup that is written to the cluster's own disk falls from 480 to 180 MiB a
second, and a store beside a keeper reads for backups and `verify` at 160 down to 80. A local archive is also written in steps of 512 KiB,
where three keepers each wrote 4 MB at once. The effect of that was not measured by itself.

## Measured

The standard rig without an archive, one run each. Only the backup's own pace was in place; the stores' came after these figures.

| Payments a second | Beside | Seconds | MiB a second | p99, ms | Longest wait, ms | Cores taken by other guests |
|---|---|---|---|---|---|---|
| None | A backup | 12.8 | 408 | | | 0.0 |
| 50,000 | Nothing | | | 4.0 | 10 | 1.1 |
| 50,000 | A backup | 12.9 | 420 | 5.2 | 20 | 0.4 |
| 110,000 | Nothing | | | 6.2 | 21 | 1.0 |
| 110,000 | A backup | 28.0 | 219 | 10.0 | 33 | 0.5 |
| None | `verify` | 46.3 | | | | 0.0 |
| 50,000 | `verify` | 63.6 | | 17.5 | 54 | 2.3 |
| 110,000 | `verify` | 74.5 | | 2,963 | 3,019 | 2.6 |

During the last two, other guests took up to 9 cores at the worst moments. Minutes later, with 4.8 taken, payments fell as far behind with nothing
beside them. A last run, with the stores' pace in place, lost 9 cores throughout, and fell seconds behind with and without `verify`.
So **a p99 of 10 ms beside `verify` has not been shown**.
