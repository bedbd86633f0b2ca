# How is a whole ledger audited while it trades?

## The problem

One task scanned 1.1 GiB a second, so a pass over 1.5 TB would take at least 20 minutes, while a snapshot lasted for 8 GiB of log, which is under six.
`verify-rows` took 41 s for 1.1 million rows.

## Parallel scans

| Option | Verdict |
|---|---|
| A Gather that the planner places | Small queries would pay for each wrong estimate, and rows would be copied between tasks |
| A transaction for each helper, on a shared snapshot | It would not see the statement's own writes, and its locks could queue behind DDL that waits for the owner |
| Equal ranges, fixed beforehand | The busiest worker would set the pace |
| **A scan begins alone, and after 8 MB hands out parts of 16 leaves** | Built. A short scan pays one subtraction for a row. Helpers live only while the owner waits, so they share its write set without a lock |

Helpers empty their small tables of groups into shared partitions, so temporary files do not multiply by their number.

The runs below had 12 cores for the whole cluster and its clients, its files in a tmpfs, and compilers on the machine's other 20 cores. The data is the standard rig's:
2.8 GiB of wallets and 3.5 GiB of payments. Times are in seconds, and are medians of three.

| Step | Workers | Sum of wallets | Sum of payments | Payments by merchant | The yardstick's audit |
|---|---|---|---|---|---|
| Helpers | 8 | 0.61 | 0.85 | 1.18 | 2.77 |
| A direct-mapped cache from a number to its group | 10 | 0.60 | 0.81 | 1.10 | 3.14 |
| Convoys, which were not kept | 8 | 0.64 | 0.90 | 1.24 | 3.44 |
| PostgreSQL 15, all in RAM | | 0.66 | 1.07 | 2.18 | 2.75 |
| The same, right after the convoys | | 0.73 | 1.20 | 2.40 | 6.13 |

The last column thus follows the machine's other load more than the code. With convoys, a scan waited for a slower one of the same table, to share its fetches.
An audit still fetched 630,000 pages for its 415,000, which is no better than the 1.36 times that scans reached by themselves at a quarter of the size.

Hashing was not what made GROUP BY slow. Its time went to two cache misses for each row, since the pages push the groups out. Adding 32 rows at a time,
with prefetches, cut the primary's CPU for a row from 156 to 84 ns (11,700 groups, a cached table, on busy cores).

Two guesses gained nothing that could be measured, at a quarter of that size. With a group's key beside its state, and with reading ahead in bursts,
GROUP BY took 0.26 s as before. The bursts raised the pages in a message from about 7.5 to 9. A link lets only 16 of a scan's pages be under way, for the payments' sake.

Workers beyond six do not make a plain sum faster. What remains is mostly moving memory: the node's checksums, the socket, the frame, and the reader's copy of the leaf.

Beside 40,000 transactions a second, audits raised the p99 from 10 to 16 ms at a quarter of the size, and in one run on the standard rig from 74 to 196 ms.

## Why the standard rig's audit still took 5 s

It was neither GROUP BY nor the primary. There were two causes.

**A load lost its remote copies.** The first audit read 160,000 pages from storage and took 10 s, and the second took 2. A load let the log's tail overtake the forwarder, so
the memory nodes never got those pages, and the directory did not know. We reproduced that with all memory nodes on one core: 222 MB went unsent, and the audit read 15,000 pages from storage.
Long work now waits for the forwarder before it takes a new page. The same run then left nothing unsent, and the audit read nothing from storage. The standard rig was not measured again.

**The memory nodes' four cores.** A page costs a node 12 us there, about half of it in the kernel, and the audit scans each table twice at once. So we tried convoys again, and this time a leader waits until its follower is within 1,000 leaves.
Each cell is two runs on one load.

| | The audit, s | Pages fetched, thousands |
|---|---|---|
| Bursts of fetches that skip the links' beat | 2.66, 2.68 | 632 |
| The same, and convoys | 1.98, 1.89 | 433 |
| The same, and 32 pages under way on a link in place of 16. Beside payments it raised their p99 from 6 to 10 ms | 1.93, 1.89 | 428 |
| Convoys, and no bursts | 2.01, 1.96 | 454 |
| **Convoys, and bursts on the beat** | 1.82, 1.83 | 436 |

We had guessed that the beat and the small window held scans back, and they do not. Checking an unchanged page by its own checksum, in place of its blocks', halved that step in the profile, but gained nothing that the clock could tell.

## Old snapshots

The limit rose to 256 GiB. That called for three more changes. The file gives back at once what nobody needs. A full disk fails only the oldest snapshot, where it
failed all. And a short commit no longer waits for a saver that has been behind for a second, which replaces an estimate of the disk's speed.

The first audit in a snapshot of 20 s took 104 s. A tmpfs refuses `RWF_NOWAIT`, so each record went through another thread. Without that, one in a snapshot of 30 s took 6.4 s.
History that has left the kernel's cache takes the slow way too, and a real disk was not measured. Half of the time that remains goes to the few leaves of the hottest merchants,
since each leaf's chain of edits must be walked in order.

### Hot leaves

On the standard rig the merchants then took 14 s, in a snapshot with 20 s of payments. That grows with the snapshot's age, and the table is too small for helpers.

| Option | Verdict |
|---|---|
| Helpers for a small table with much history | The hottest leaf's chain is still walked by one task, and still grows |
| A commit copies a leaf before its first change after a snapshot | Commits would pay, and most have only a slice of the leaf, or none |
| Page images in the log at intervals, as for SQL Server's queries of the past | Everybody pays for the log, and a chain leads only backwards, so it needs an index too |
| Sort the saved history by page, and merge its edits as in an LSM tree | It would serve cold leaves too, but needs an index on disk for 100 million pages |
| **A background task copies hot leaves once, when a snapshot has grown old** | Built. The others were rejected on paper |

A snapshot is old after a sixteenth of the tail, which is a third of a second at 120,000 transactions a second. A leaf is hot after 64 records. So a reader undoes about that much,
however late it comes. Beside a snapshot that was held for 30 s, the task took 0.4% of the primary's CPU time.

The leaves of wallets and payments are not hot, and their cost is the read of each record. A record has about 50 bytes, and we copied and checked the 4 KiB around it.
These are seconds of the primary's CPU time at scale 2048, in a tmpfs on a busy machine, as medians of three. The snapshot had 240,000 payments behind it, or ten for each leaf of wallets.

| | Wallets | Payments | Merchants |
|---|---|---|---|
| A new snapshot | 0.27 | 0.41 | 0.001 |
| Before | 1.15 | 1.63 | 0.53 |
| Images, and no latch or count of references that all workers share | 1.19 | 1.60 | 0.06 |
| Also a checksum for each 512 bytes, and inserts and patches undone in place | 0.79 | 1.04 | 0.05 |

The shared latches thus cost nothing that three workers could show. What remains is 2.3 us for a record, most of it the system call and the kernel's search for the file's page.
Mapping the file would spare that, but a worker would then wait for the disk at any fault.

A small rig overstates this part. 16 GiB of payments leave under two records on a leaf of the full ledger, and 20 s leave ten on one of the standard rig.

We first thought that a reader's snapshot vouches for an image's tree. But a reader also looks into overlays that are younger than its snapshot, and their roots may have had another use.
So it compares generations. We also first copied a leaf only if the edited key had no image, which missed the keys that a hot leaf gains by a merge.

Few simulated snapshots live long enough. So we ran 200 seeds once with every leaf hot and every snapshot old. They read 43,000 images, and none failed.

Asking whether a row has *changed* since a snapshot, as a REPEATABLE READ writer does, still walks each leaf's whole history once.

### The payments' p99 of 1.1 s

That was one figure for a run that began with 512 logins, right after 16 GiB of bulk updates, and ended after the history's file had been freed. `bench/main_job/audit` now gives each phase its own.
On 12 cores in a tmpfs, with 3 GiB of history and 30,000 transactions a second, the worst second's p99 was 7.0 ms before the audit, 5.1 ms during it and 3.2 ms after it.

On the standard rig, with 16.6 GiB and 120,000 a second, those were 9.0, 9.5 and 28 ms. The two large tables were read at 1.81 GiB a second, and the merchants in 0.18 s, from 8 MiB of images.
That is one run, with other changes in it too, so we do not know which of them ended the long stall.

## `verify-rows`

It looked up each row and each entry on the other side. It now compares sums of hashes, from one parallel pass over each tree. For 36 million rows and one index
that took 1.6 s, where building the index took 17.5. Sorting the expected entries would have cost what the build does.
