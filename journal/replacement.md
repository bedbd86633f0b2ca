# What leaves the local cache

**In short.** A page that is fetched is on *probation*, and soon leaves again unless it proves to be hot. Only then is
it *protected*. So a stream of cold pages never displaces the hot ones. It is the 2Q policy, run on one clock so that it
needs no lock.

## Problem

The cache is 1/24 of the data. Under `uniform` nearly every leaf is used once, half a million times a second, and the
inner pages and the merchants must survive that stream. Under `regulars` a quarter of the cache is hot, and moves.
Reports scan everything meanwhile. A hit must not take a lock or write a shared line, and a miss has about a microsecond
for its bookkeeping.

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

Each frame is *on probation* or *protected*. A clock hand goes round the frames whenever one is needed. It evicts
probationers as it meets them, and passes over protected pages for as long as they hold no more than their share,
usually three quarters of the frames. Cold misses therefore only displace each other, and a hot page cools only when
another page has earned protection. Since a freed frame is refilled where the hand is, probation is first in, first out
without a queue. Workers take the hand 32 frames at a time.

A page is protected if it is an inner page, if it was used five times on probation, or if it is missed again soon. Five,
because one transaction alone uses its leaf three times. "Soon" is a table of the ids that left lately, an eighth as
long as the cache, in which newer ids overwrite older ones.

The same second miss decides between a [slice](what-crosses-the-wire.md) and the whole page. So the chance that a page
is fetched whole grows with how often it is used, and needs no counters. The table was half as long as the cache at
first, the order of size that 2Q's authors suggest. But here a false promotion costs 16 KiB on the wire. In
`pool_bench`, with 200,000 pages:

| Misses and bytes fetched for each transfer, with a table of | A half | **An eighth** (`c88ce4e`) |
|---|---|---|
| uniform, 128 MiB | 1.94, 1,885 | 1.94, 1,425 |
| a hot set of 33 MiB in 48 | 0.40, 272 | 0.39, 237 |
| a hot set of 33 MiB in 20 | 1.25, 5,516 | 1.24, 3,833 |

Later, long statements lost the right to protect leaves, and pages that are read ahead got leave to stay until they are
read ([short-work-first.md](short-work-first.md#the-cache)).

## Eviction is not done ahead

The plan was a background evictor and free lists. But an eviction never waits: it is a version stored in the directory,
and at worst a copy into an outbox. Doing it where the frame is needed saves a hand-over between threads. In a profile
of `pool_bench`, `Frames::take` and `try_evict` together were 3% of the primary.

## A collapse, and its cure

The first version gave up protected pages only after a whole lap had found nothing. With 1,500 clients on 8,192 frames,
more changed pages were waiting for their redo than probation had frames. Every miss then swept the whole pool, and the
sweeping starved the task that forwards redo, which is what makes pages evictable.

| `pool_bench --pages 200000 --cache-mib 128 --workers 10 --work-us 20` | Transfers a second | Primary CPU each |
|---|---|---|
| 1,500 clients, before | 29,000 | 294 us |
| 1,500 clients, after | 312,000 | 31 us |
| 5,000 clients, after | 199,000 | 46 us |

(Single runs, on a machine with a load average of 35 to 42 from other work.) Now protected pages give way once a search
has met eight pages that cannot leave, the search ends after 64, and those who wait for a frame share a fixed effort
(`7324adf`). It was found by accident, while trying more clients for another measurement. No test had that many.

## Probation grows with the work in flight

On separate machines, 2,048 clients did less than 1,024, and a transaction waited 8 to 25 ms for row locks. The count of
misses gave it away: 2.08 a transaction instead of 1.87. A lap of probation (2,048 frames) was shorter than a
transaction, so leaves left before their commit, and came back under the merchant's lock, a round trip each. Settings
took turns every 3 s under one load, 6 s of each, in two runs:

| | A second | p99, ms | Misses each |
|---|---|---|---|
| As it was | 60,000; 45,000 | 570; 607 | 2.06; 2.08 |
| Fetch lost leaves again before each lock | 51,000 | 523 | 2.11 |
| No budget for the leaves that lock waiters keep | 59,000 | 143 | 2.19 |
| **Probation gets three quarters of the cache** | 75,000 | 55 | 1.90 |

The first two cures treat the queue and leave the cause. Always giving probation that much would cost a hot set its
room. So it gets eight frames for each task that is waiting for a page, on average, and between a quarter and three
quarters of the cache (`22cf17f`). That gave 77,000 with a p99 of 45 ms. The standard rig's 512 clients are too few to
raise it in this way. A second rule came later, for batches: probation also grows while commits find that their leaves
have left ([other-workloads.md](other-workloads.md#whole-pages-where-a-slice-would-do)).

That was not enough for 5,000 clients, so [their number is bounded too](bounding-new-transactions.md).

## Not done

A slice takes a whole frame. So hot rows that are scattered one to a page cache no better than their pages would. Small
frames need a page format of variable size, or a second form of the slice to expand on every use. The main job does not
have that shape, and it was not built. Later measurements showed that scattered hot rows are no cliff, but that large
batches would gain from small frames ([other-workloads.md](other-workloads.md#left-as-it-is)).
