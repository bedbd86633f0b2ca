# What the sizing guide rests on

[The guide](../docs/guide/sizing.md) projects a ledger of 1.5 TB from these measurements, which were all taken before 0.3.0. "102 GiB" is
[the run on 61 machines](separate-machines.md#102-gib-on-61-machines).

## Measured costs

| What | Cost | Where |
|---|---|---|
| Primary's CPU | 36 to 68 us a transaction | The rig, and separate machines |
| The same with encryption and a network that runs on the machine's own cores | 104 us, flat out | 102 GiB |
| Memory nodes' CPU, together | 16 to 18 us a transaction | The rig, and separate machines |
| Storage nodes' CPU, with their network | 1.3 cores on a keeper and 0.25 on another store, at 22,000 a second | 102 GiB, with faults and backups |
| Sent by the primary | 1.2 KB a transaction | Separate machines |
| Log | 215 bytes a transaction | 102 GiB |
| Primary's directory | 16 bytes a page | 102 GiB |
| A page on a memory node | 16 KiB | 102 GiB |
| A page on a store or in a backup, after a load | 13 KiB, since images leave out the free space | 102 GiB |
| A store's disk, in the long run | Under 1.5 times its pages; 1.35 was measured | [`store_share_bench`](large-page-store.md#measured), with 480 full extents |
| Written by a store, beside the log | 4 times its redo, with 56,000 busy extents | The same |
| A store's buffers | The default 576 MiB serves 56,000 busy extents | The same |
| A store's indexes | 19 bytes a page with up to 16 runs; by construction about 25 later | 102 GiB |
| The archive | Three times the log | 102 GiB |

## How long things take

The middle column was measured with 102 GiB, under 22,000 transactions a second unless it says otherwise. The right one is for
the guide's machines. They are as many as in that run, and each holds 16 times as much, so it is 16 times whatever part of the
time grows with the data.

| What | With 102 GiB | At 1.5 TB | Bound by |
|---|---|---|---|
| Loading | 16 min | 4.3 hours | The one primary, and the stores on which rows in key order fall |
| A new primary knows all remote copies | 7 s, without payments | 2 min at most | It serves meanwhile |
| Refilling one memory node that has restarted | 22,400 pages a second, in [a run with 17 GiB](separate-machines.md#6-12-and-24-stores) | 5 min, or 6 for a full node of 8 million pages | That node's intake: its three cores, and how fast a virtual machine gets fresh memory |
| The same, if it stays away | 49,000 pages a second or more, with 17 GiB | Under 3 min | The stores |
| Adding a memory node | 18,400 pages a second, with 17 GiB | 6 min | That node's intake, from only three others |
| Refilling all of them | 74 s | 20 min | The stores, at 90,000 pages a second. Payments are slow for most of that time |
| A store is back after 150 s | 10 s | 1 min at 120,000 a second | The log that it missed, not what it holds |
| A keeper is back after 50 s | 5 s | 30 s at 120,000 a second | The same |
| A destroyed store's copies are made again | 60 s of grace, and 22 s | 7 min | The nine others of its zone, at 410 MiB a second together |
| A store on a new disk copies its pages | 220 to 240 MiB a second, with 17 GiB | 11 min, and up to 45 if it keeps the log | That one store's two cores. Having the others replace it is faster |
| Full backup | 38 s and 27 s | 10 min | 30 stores at 160 MiB a second, and the servers' links |
| Incremental backup | 10 s, for a fifth of the pages | 10 min | After an hour nearly every page has changed |
| `check-backup` | 23 s | 6 min | The backup servers |
| Restore, without payments | 117 s, with a minute of archive | 31 min, and the archive | The nine servers, which sent 2.2 GiB a second together. Three would take three times as long |
| Reading every row, as an audit does | 305 s, without payments | 80 min | The primary's link and CPU |
| `verify` | 17 s for 17 GiB on 24 stores | 27 min | Each store reads 160 MiB a second |

Fewer stores take longer. [By a run with 17 GiB](separate-machines.md#projected-to-full-size-for-fewer-stores), six would need 31 minutes to make a lost store's copies again, 39 for a backup,
and about 100 for a restore or `verify`. There any store could take a lost one's shards. With zones only those of its zone do, at up to 320 MiB a second each.

With `--slow-storage`, which allows 30,000 pages a second in all, refilling all memory nodes takes
[an hour](direct-refill.md#measured).

## What breaks first

**The primary's link, when all remote memory is lost.** A miss that goes to storage brings a whole page, and not a slice. In the run,
22,000 transactions a second fell to 6,700, and were back after a minute, when four fifths of the pages had come home. At full size that is a
quarter of an hour. So put the memory nodes on separate power, restart them one at a time, and
keep [a second pool in another zone](../docs/guide/operating.md#zones-and-regions). A primary whose link or CPU is nearly full can
[be overwhelmed by the loss of one node in four](repair-at-full-speed.md#on-6-12-and-24-stores), so have many.

**The page stores' disks, under a load that touches every extent.** With the default buffer, a store of 56,000 busy extents applies
40 MB of redo a second, and for that it reads and writes 160 MB a second each, in some 2,500 flushes
([the measurements](large-page-store.md#measured)). More busy extents or a smaller buffer make the flushes smaller and more,
and each byte is written more often. So does a log limit under which the store's own share of the redo is less than 4 GiB. The 30
stores of the guide are far from that, with 5,300 extents and 2.6 MB a second each.

**The single primary.** The runs of [scale-out.md](scale-out.md) reached 279,000 a second. Ten times the ledger would need 17 GB of
directory and 128 memory nodes, and with the most stores that there can be, 64, a repair or a backup would take five times as long as above.

## Room for other work

The target beside a report, a bulk change, a backup or a refill is a p99 of at most 10 ms and no wait above 250 ms, at 50,000 payments a second and at half
of the peak. At 50,000 the other job should take at most three times as long as alone. `bench/working_day/run` measures that on the standard rig.
[Its last runs](working-day.md) are older than 0.3.0:

| Payments a second | The target was missed beside |
|---|---|
| 50,000 | A refill (p99 of 15 ms), and one index build of two (206 ms) |
| 110,000 | A refill (287 ms); reports, scans, a backup, ALTER TABLE and a flood of logins (11 to 16 ms) |

With all jobs at once, on a busy machine, the p99 was from 4 to 103 s. So run heavy jobs one after another.

## What the guide changes for 0.3.0

No run on separate machines has been repeated, so these are calculations.

- Backups to several servers now have two copies. The guide doubles their room, and the times of a backup and of `check-backup`.
- A transaction takes about 46 us on the standard rig's primary, which makes 5.5 busy cores at 120,000 a second. The 104 us above make 13.
- The standard rig, which is 1/256 of the ledger, loads in 49 s. That makes 3.5 hours, against the 4.3 above.
