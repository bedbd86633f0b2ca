# What keeps ledgers of single payments from four times PostgreSQL?

**In short.** For a ledger with many indexes and round trips, the client and the kernel's TCP alone take over half of the time that this rate would allow. We removed the
largest costs of our own that we found, and each was worth a few percent. Pinning the workers on a small machine was worth more than all of them.

## How it was measured

The cluster and pgbench shared 12 cores of an EPYC VM whose other 20 were compiling. Data lay in memory-backed files, so PostgreSQL's syncs cost nothing. Spillway had five workers, 16 memory nodes
and 512 clients, and PostgreSQL 64 clients. Like runs differed by up to a third. So where we could, a temporary switch was flipped every 160 ms in one running cluster, in random order.
Those figures are the medians of 14 to 36 pairs, with twice their standard error.

## The roofline

One `bank-orders` script of `bench/workloads` makes 3.4 round trips, 1.6 commits, 4.7 fetches in 4.1 waits, 4.5 blind writes, 0.035 splits and 1,140 bytes of log. At first it took:

| | us of CPU | Largest parts |
|---|---|---|
| The primary | 204 | The kernel 40%, commits 13%, the heap 4% |
| pgbench | 96 | |
| Storage nodes | 89 | The kernel 66%, mostly in waking threads for each batch of log |
| Memory nodes | 51 | The kernel 37% |

PostgreSQL did 16,900 a second. Four times that leaves 177 us of these 12 cores for a script. pgbench takes 96 of them, and sending the replies takes the primary about 40 more.
Both get somewhat cheaper as the rate rises. Even so, all the rest would have to take a quarter of its time or less, so **we see no way to the aim on such a machine**. The fetches cannot be much fewer either: each checks a unique key, or reads a row or an entry that the statement needs.

## What was changed

| Cause | Change | Gain by itself |
|---|---|---|
| No commit with an unread index entry took the short way. Each descended its trees one by one, and held the hot end of an index while it worked on cold leaves | The short way finds those leaves in step, writes blindly, and latches cached leaves last | 96% of commits take it. The primary's CPU time fell by 3.0% ± 3.6. The shorter hold should matter with more workers, which we have not measured |
| A random key was looked up if its table had no other index, for the sake of the short way | It never is | One fetch and one wait for each such row. Not timed |
| The allocator goes through a whole page before it reuses a block, so each allocation missed the processor's cache | Each worker reuses what it freed last (`base/recent_blocks.h`) | 1.5% ± 3.3 of CPU time. The allocator's function had been 2.1% of the profile |
| Statements on long rows wrote the shared totals of memory, which was 5% of the profile of `amendments` | Accounts and counts of pages have some slack | Nothing that we could measure with four workers on crowded cores: -0.4% ± 7.9 without it |
| On under 16 cores, the workers waited half as long for a core as they ran, while a third of the machine was idle | From 12 cores on they are pinned and spin, and the other nodes keep off their cores | `pay` +18% ± 7, `interactive` +17% ± 7, `bank-orders` +18% ± 7. In that trial, one of the five was left unpinned by mistake |

Descents now also halve their candidates in step, since two bytes of a hexadecimal key tell few keys apart. Hashes and long values allocate less. We did not measure those by themselves.

## Loading

Sixteen loaders each commit 30,000 random keys to some 10,000 leaves. A trace showed commits of 200 to 500 ms that had some 30 ms of work. Among so many leaves some are always one entry short of full.
Another loader filled one of them, the plan was lost, and then all took turns while each fetched and split. Such a plan now splits the leaves that have room for only a few more entries. A statement that keeps missing
also looks up 512 keys in one wait, not 128.

With both, the time in commits fell from 0.07 to 0.04 ms for each row of `party`, and splits rose by 5%. But waits for pages rose from 0.09 to 0.13 a row, and the load took 9.4 and 11.2 s where it had taken 10.7.
Rows that had come past the cache were being given up when their leaf changed meanwhile, which a longer list makes likelier. Since that was mended, there are 0.08 waits.

## Where it stands

These are single runs of 3 s, one after another, at scale 4096, and at 2048 for the orders. All books balanced. *After* also has the other work of these days, on scheduling, batches and the memory nodes.
*Before* is `fdec5275`. Its two figures for the orders are from a quarter of an hour earlier, when PostgreSQL did 14,700 and loaded in 11.1 s.

| | Before | After | PostgreSQL | Times PostgreSQL |
|---|---|---|---|---|
| `bank-orders`, a second | 20,300 | 36,500 | 17,900 | 2.0 |
| `rush-hour` | 138,000 | 152,000 | 70,700 | 2.2 |
| `settlements` | 92,700 | 140,000 | 57,900 | 2.4 |
| `amendments` | 157,000 | 211,000 | 61,700 | 3.4 |
| `pay` | 90,700 | 145,000 | | |
| `interactive` | 28,100 | 59,000 | | |
| Loading the orders, s | 14.1 | 9.6 | 9.7 | 1.0 |
| Loading the cards, s | 1.9 | 2.0 | 3.5 | 1.8 |
| Loading the invoices, s | 0.2 | 0.3 | 0.5 | 1.7 |

A slightly earlier build did 26,000 and 29,100 `bank-orders` a second. None of this has been measured on 32 cores, where the workers were pinned already.

## Tried, and not kept

| Change in the rate, % | `pay` | `interactive` | `bank-orders` |
|---|---|---|---|
| Links send twice as often | +6 ± 8 | | +5 ± 6 |
| Links send half as often | +3 ± 9 | | -8 ± 6 |
| Workers spin without being pinned | -5 ± 6 | +1 ± 8 | -1 ± 6 |
| The links' tasks go first | +5 ± 7 | | -5 ± 5 |
| That, with turns of 150 us and a yield after eight acknowledgements | +6 ± 8 | | +8 ± 5 |
| The same with pinned workers | -8 ± 7 | | +4 ± 9 |
| A core for the log's writer too, of 12 | -8 ± 6 | | -3 ± 10 |
| Batches of log 600 us apart | +13 ± 9 | +15 ± 11 | +12 ± 5 |

The last row would slow a few clients that wait for each commit, and a real disk spaces the batches by itself. On 32 cores it [gained nothing](commits-in-batches.md#the-rest-of-the-path).

### Statement by statement

With 512 clients, 8 of a payment's 18 ms were spent waiting for rows. The busiest merchant gets about 5% of the payments at these scales, and is held from its UPDATE's reply until the COMMIT arrives.
So 130,000 payments a second would leave 160 us for that round trip, through a client that is nearly saturated.

The commit "Expedite the round trip of a transaction that others queue behind" sent such a reply at once, kept its worker's turns short, and ran the COMMIT first. The rate changed by -6% ± 6, and by about +3% with pinned
workers, so we reverted it. The client sets that time. Only answering the UPDATE without its lock would help, and applications use such an UPDATE as a mutex.

## Wrong guesses

- That rounding down a leaf's leeway caused most fetches of whole pages. But each slice brings the exact figure, and by our estimate chance second misses explain most of them.
- That keeping a slice of each blindly written row would save the fetch for its later update. By our estimate another row of its leaf takes that slice's place first, more often than not. It was not built.
