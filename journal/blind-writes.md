# Must a commit have the leaves that it changes?

**No. It logs the change from what it has read, and a later reader rolls the fetched copy forward.**

## The problem

The [scoreboard](workbench.md) had batches and loads at a seventh to a half of PostgreSQL's rate. The counters said why.

- A batch of 100 payments has 200 rows and made 573 fetches. Its leaves had left the cache by its commit, and came again to be planned, and again to be pinned.
- An index's leaf was fetched only to be written.
- A commit of over 1,024 leaves was staged and folded, and so logged twice. So was nearly every commit of a load.

All figures are from 12 cores of an EPYC VM whose other 20 were compiling, with data in memory-backed files, 4 memory nodes and no standby. The primary had
three workers for clients, and PostgreSQL all 12 cores. Each is one run of `bench/workloads`, of 2 to 4 s. Rates differed by 15% between runs of like code, so the counts are the firm part.

## Options

| Option | Trouble |
|---|---|
| Pin each slice until the commit | Not built. A leaf has one slice, so a second batch that wants it fetches all 16 KiB. At scale 1024, 64 batches hold an eighth of all leaves. It does nothing for indexes, or for commits larger than the cache |
| Buffer changes in a side tree, as InnoDB does | Not built. It logs twice, and every reader must merge |
| **Log the change without the leaf** | Chosen. Redo names keys and old values, which the transaction knows, and the page's last version, which the directory knows |

Three things had to be added.

- **Room.** One byte a page says how far an evicted leaf may surely grow or shrink. Both directions use it up, so leaves are still split and merged.
- **Readers.** A fetch could have waited until the record was durable and forwarded, but a stream of writes would starve it. So it takes the last forwarded copy, and applies the rest from the tail.
- **Wrong presumptions.** A damaged index may lack the entry that a commit erases unseen. A strict edit would quarantine the page, so those edits apply either way.

## What each step gained

Scale 4096, with a cache of 16 MiB.

| | Before | Blind writes | And the changes for loads, below | PostgreSQL |
|---|---|---|---|---|
| Batches of 100, a second | 988 | 1,830 | 1,590 | 5,340 |
| Their fetches | 573 | 209 | 219 | |
| `wages`, a second | 5,120 | 16,200 | 14,300 | 30,300 |
| `bulk-update`, a second | 25 | 52 | 54 | 86 |
| `bulk-insert`, a second | 16 | 14 | 36 | 98 |
| Its fetches | 8,980 | 5,720 | 1,500 | |
| `bank-orders`, a second | 22,600 | 22,500 | 19,600 | 17,000 |
| Its fetches | 8.7 | 5.6 | 5.6 | |
| Loading orders, s | 17.2 | 10.8 | 9.3 | 5.1 |
| Loading bank, s | 8.0 | 8.0 | 6.5 | 5.8 |
| Loading payroll, s | 3.1 | 3.0 | 2.2 | 3.6 |
| Its log for each person, bytes | 1,500 | 1,410 | 768 | |

Blind writes alone left `bulk-insert` and the loads staged. The following changes were measured only together.

| Cause | Change |
|---|---|
| A load's own small commits, for a sequence or a small table, counted as payments, which limits a group to 1 MiB | Four short commits for each large one are excused |
| Sixteen write sets of many megabytes exceeded their 96 MiB, and spilled | They take turns (`txn/engine/large_write_sets.h`) |
| Searching and walking the write set's `std::map` were among the top entries of each load's profile | A B-tree with the first eight bytes of each key in its slots |
| The slices of long work counted as recent for ever, so each second miss of a leaf fetched it whole | They age like others |
| A statement looked 64 keys ahead | 128 |

Then 21 ways to write a batch of 200 rows were compared by their waits for pages. Sixteen waited 3 to 11 times, and five once for each row.
Two of those found their rows through a unique index, and now fetch both hops together: 200 waits became 13. Two others, a `NOT EXISTS` and an upsert with two arbiters, now wait 6 times.

| Later change, at scale 2048 | What it gained by itself |
|---|---|
| Asking the processor ahead for the next rows' locks and leaves | Nothing that could be measured: a batch took 1,600 us of the primary before, and 1,690 after |
| Releasing each leaf of a group as it changes, and finding it by a hash | 58 ms of the primary for a `bulk-insert` became 54, which is within the noise |

## Where it stands

| Scale 2048 | Spillway | PostgreSQL |
|---|---|---|
| Batches of 100, payments a second | 178,000 | 296,000 |
| `wages`, a second | 16,100 | 22,100 |
| `bank-orders`, a second | 20,200 | 12,100 |
| `bulk-insert`, a second | 37 | 86 |
| `bulk-update`, a second | 51 | 71 |
| Loading payments, s | 5.1 | 7.3 |
| Loading payroll, s | 4.2 | 7.6 |
| Loading bank, s | 13.2 | 13.6 |
| Loading orders, s | 17.6 | 11.5 |

**The aims of four times PostgreSQL, and of a million payments a second, were missed.** A payment in a batch takes 17 us of the primary, 8.6 of storage and 6.1 of the memory nodes.
So a million would need all of 32 such cores, with nothing for the client. No function of ours has over 5% of the primary's profile. Each row still passes singly through
the executor, the lock table and the pool, and is read twice: by the scan, and under its lock.

## What it costs payments

One long group holds its latches for milliseconds, where a fold held them briefly, and the batches now take more of everything. So the p99 of payments beside them has risen.

| Beside batches that run flat out | p99 before, ms | p99 after, ms | Batches a second, before | After |
|---|---|---|---|---|
| 30,000 payments a second, alone | 5.4 | 6.5 | | |
| The same, and 8 clients with batches of 100 | 9.9 | 11.3 | 772 | 1,030 |
| 20,000 purchases, and 4 clients with payrolls | 6.3 | 8.3 | 83 | 136 |
| 8,000 transfers, and one client of `bulk-insert` | 5.0 | 11.3 | 5.4 | 15.6 |

With payments flat out too, at scale 4096, it fell from 99 ms to 10.

## Not built

- **Sorting a statement's keys.** Its fetches overlap in any order, the commit is sorted anyway, and many changes to one row make one patch. Two batches that lock in different orders can deadlock, as in PostgreSQL.
- A correlated subquery in the select list still waits for each row.
- `pgbench --initialize` runs on one worker and writes each row twice, since adding a primary key rewrites the table. It took 7.8 s, against 3.8 in PostgreSQL.
