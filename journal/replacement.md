# What leaves the local cache

## Problem

The cache is 1/24 of the data. Under `uniform` nearly every leaf is used once, half a million times a second,
and the inner pages and the merchants must survive that stream. Under `regulars` a quarter of the cache is hot,
and moves. Reports scan everything meanwhile. A hit must not take a lock or write a shared line, and a miss
has about a microsecond for its bookkeeping.

## Options

Only the last was built; the others were rejected on paper.

| Option | Trouble |
|---|---|
| LRU, or any list that a hit reorders | A lock and three cache lines for each hit. A scan empties it |
| One clock | A page must be used once in every lap to stay, and a scan or a load makes the laps as short as it likes |
| 2Q or S3-FIFO with real queues | The right policy, but each miss takes a queue's lock twice, or the queues are sharded and uneven |
| LeanStore's cooling stage | Needs pointer swizzling, and has no memory of pages that have left |
| **2Q on one clock** | Chosen |

## Choice

Each frame is *on probation* or *protected*. The hand evicts probationers as it meets them, and passes over
protected pages for as long as they hold no more than their share, usually three quarters of the frames. Cold misses therefore only
displace each other, and a hot page cools only when another page has earned protection. Since a freed frame is
refilled where the hand is, probation is first in, first out without a queue. Workers take the hand 32 frames
at a time.

A page is protected if it is an inner page, if it was used five times on probation, or if it is missed again
soon. Five, because one transaction alone uses its leaf three times. "Soon" is a table of the ids that left
lately, an eighth as long as the cache, in which newer ids overwrite older ones.

The same second miss decides between a slice and the whole page. So the chance that a page is fetched whole
grows with how often it is used, and needs no counters. The table was half as long as the cache at first, the
order of size that 2Q's authors suggest. But here a false promotion costs 16 KiB on the wire. In `pool_bench`,
with 200,000 pages:

| Misses and bytes fetched, a transfer | A half | **An eighth** |
|---|---|---|
| uniform, 128 MiB | 1.94, 1,885 | 1.94, 1,425 |
| a hot set of 33 MiB in 48 | 0.40, 272 | 0.39, 237 |
| a hot set of 33 MiB in 20 | 1.25, 5,516 | 1.24, 3,833 |

## Eviction is not done ahead

The plan was a background evictor and free lists. But an eviction never waits: it is a version stored in the
directory, and at worst a copy into an outbox. Doing it where the frame is needed saves a hand-over between
threads. In a profile of `pool_bench`, `Frames::take` and `try_evict` together were 3% of the primary.

## A collapse, and its cure

The first version gave up protected pages only after a whole lap had found nothing. With 1,500 clients on
8,192 frames, more changed pages were waiting for their redo than probation had frames. Every miss then swept
the whole pool, and the sweeping starved the task that forwards redo, which is what makes pages evictable.

| `pool_bench --pages 200000 --cache-mib 128 --workers 10 --work-us 20` | Transfers a second | Primary CPU each |
|---|---|---|
| 1,500 clients, before | 29,000 | 294 us |
| 1,500 clients, after | 312,000 | 31 us |
| 5,000 clients, after | 199,000 | 46 us |

(Single runs, on a machine with a load average of 35 to 42 from other work.) Now eight refusals in one search
make protected pages give way, 64 end the search, and those who wait for a frame share a fixed effort. It was
found by accident, while trying more clients for another measurement. No test had that many.

## Probation grows with the work in flight

On separate machines, 2,048 clients did less than 1,024, and a transaction waited 8 to 25 ms for row locks. The count of misses gave it
away: 2.08 a transaction instead of 1.87. A lap of probation (2,048 frames) was shorter than a transaction, so leaves left before their commit, and came
back under the merchant's lock, a round trip each. Settings took turns every 3 s under one load, 6 s of each, in two runs:

| | A second | p99, ms | Misses each |
|---|---|---|---|
| As it was | 60,000; 45,000 | 570; 607 | 2.06; 2.08 |
| Fetch lost leaves again before each lock | 51,000 | 523 | 2.11 |
| No budget for the leaves that lock waiters keep | 59,000 | 143 | 2.19 |
| **Probation gets three quarters of the cache** | 75,000 | 55 | 1.90 |

The first two cures treat the queue and leave the cause. Always giving probation that much would cost a hot set its room. So it gets eight frames
for each task that is waiting for a page, on average, and between a quarter and three quarters of the cache (`22cf17f`). That gave 77,000 with a p99 of 45 ms.
The standard rig's 512 clients can never raise it.

It did not cure the queue of 5,000 clients on one machine (188,000 and 191,000, with a p99 of 0.6 to 0.7 s either way). Nor did running
tasks first whose page has arrived (169,000). No share of a cache is enough for any number of clients, so the number must be bounded:
each worker now lets only so many new transactions begin (`src/pgwire/queries/turnstile.h`), and the rest wait where they hold nothing.
The standard rig on 27 cores with 5,000 clients, settings in turn, 6 s of each:

| Places for each of 10 workers | A second | p50, ms | p99 | Misses each | Waiting for locks, ms each |
|---|---|---|---|---|---|
| No bound | 175,000 | 9 | 425 | 2.25 | 19 |
| 48 | 153,000 | 32 | 54 | 1.92 | 0 |
| 96 | 195,000 | 25 | 39 | 1.92 | 0.01 |
| 160 | 205,000 | 24 | 46 | 1.98 | 0.4 |

It is 128. Without a bound the median was lower only because most clients were asleep behind one merchant.

## Not done

A slice takes a whole frame. So hot rows that are scattered one to a page cache no better than their pages
would. Small frames need a page format of variable size, or a second form of the slice to expand on every use.
The main job does not have that shape, and it was not built.

## The hit path

With the policy out of the way, a hit still wrote one shared line: the latch, and for a root that is the same
line for everyone. Inner pages now favour readers, who announce themselves in a line of their own thread
(`src/pool/local/page_latch.h`). Optimistic reads with a version check would write nothing at all, but every reader
of a page would then have to survive half-written bytes, and ThreadSanitizer could no longer check any of them.

`engine_bench read --data 128mb --memory-nodes 0`, 12 workers, three alternating runs on a busy machine:
5.3, 4.8 and 4.6 million point reads a second before; 7.5, 7.8 and 6.6 million after.
