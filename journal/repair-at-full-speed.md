# Repairs and refills at the speed of the machines

**In short.** A wiped store was slow because it rested after each write, for the sake of commits that never used its disk. A
refill was slow because the memory node's one worker took a fault for each 4 KiB that arrived. Neither showed in a profile of
our own code. This overturns parts of [catching-up-beside-commits.md](catching-up-beside-commits.md) and [first-touch.md](first-touch.md).

## Problem

Among 6 or 12 stores on one machine, a wiped one copied 58 to 115 MiB a second, and [on separate machines](a-sixteenth-of-full-size.md) 77.
That is two or three hours for 750 GB, where the aim is one. Nothing had shown that a lost store's copies are made faster by more
stores. A memory node that restarted empty took in 15,000 pages a second, which is 7.5 minutes at full size, where the aim is five.

We looked on twelve separate machines with six stores and 4 GiB of data, under 15,000 transactions a second.

## The copy

The wiped store copied 29 MiB a second. Its worker was 15% busy, and `dd` wrote 500 MB a second to its disk in the same pieces.
It was resting. A rest grew with the square of a write's time over the median, and on a virtual machine that loses a third of its
time to other guests, every other write looks like a disk that struggles. All lanes share their rests, so more lanes had gained nothing.

| Option | Verdict |
|---|---|
| Never rest | On the rig, where all nodes share a disk, that is what [made payments wait for seconds](catching-up-beside-commits.md) |
| Cap each rest | Then a copy no longer backs off in a bad spell of the disk. By arithmetic it would take 43% of one that stumbles, not under 10% |
| Rest unless behind a schedule of 45 minutes, on every store | Every repair would take 45 minutes, however many stores shared it |
| **No rests without a log. With one, rests come out of what the copy has gained on a least pace** | Chosen. The least pace is 64 MiB a second, or what ends the copy in 45 minutes |

The same store then copied 175 MiB a second, with no idle time left on its two cores, and one on a quieter machine 243. The payments'
p99 was 12 and 10 ms meanwhile. The price is on one machine: there a store without a log does share the log's disk.

**A bottleneck that no small run can show.** Extents were copied shard by shard, and a shard has two other holders. In our runs a shard has
one to twelve extents, so the lanes were mostly on different shards. At full size it has 200, and all lanes would have asked the same two
stores, which sent 64 MiB a second each. We found that by reading. Now eight shards are copied side by side, and each extent
comes from the least busy holder. Taking turns had also sent the dead store's turn to its neighbour in the list.

## The refill

In the memory node, 57% of the worker's time was the kernel's clearing of fresh pages, which in a virtual machine includes the
host's fault. Now the ring has the kernel populate the next 8 MiB, which needs no second worker. With six stores the
rate went from 17,800 to 23,500 pages a second, and the worker from 64% busy to 41%. The stores were then the limit, at some 5,000
pages a second each. The limit for one node rose from 32,000 to 40,000 a second, since any turn that is missed is lost.

**After a failover** the memory nodes listed 512 pages for each round trip, with a pause, so a node of 8 million took a minute. They now list four
times as many. The new primary learns the versions without waiting for each region before the next, and has the kernel touch the
directory's huge pages. In `directory_bench`, on a busy machine, all 107 million pages were counted after 21 s and not 28, and another task on
the worker waited 1.5 ms at p99.9 and not 6. A sweep that began without the lists now ends when they are there.

We dropped a version that learned on all workers, without measuring it: neighbouring ranges share a huge page, so all would stop for the same fault.

## On 6, 12 and 24 stores

[journal/separate-machines.md](separate-machines.md#6-12-and-24-stores) has the results. A lost store's copies were made at 374, 443 and 871 MiB a second,
which projects to 31, 13 and 3 minutes. Backups and `verify` were about twice as fast with twice the stores.

**More stores did not refill one node faster.** It began at 25,000 to 29,000 pages a second and fell to 14,500 halfway. A loop that only
populated fresh memory got 215 to 333 MiB a second on those machines, which is 14,000 to 21,000 pages. So the one thread of the kernel was probably the
limit, once the memory that the old process had left was used up. A joining node took only 13,800 a second from three others, each of which waited for a receipt after every 32 pages.
With three threads, and three batches under way on each path, the rates were 22,400 and 18,400. We changed both at once, and ran each once.

**A wrong guess: slowing the refill by the home's round trip.** Fetches queue behind the pages on a home's link, so we slowed its pace, by up to three times, while its
answers took 2 ms longer than the typical node's. A joining node then took 9,300 pages a second instead of 13,800 in one cluster, and 11,300 instead of 11,600 in another.
The p99 showed no gain, though those runs had twice the payments. A home's answers are also slow when the primary parks many pages there, which is when the refill is needed most. We took it out.

**Half mended: a primary that is overwhelmed stays so.** In the cluster whose primary lost a third of its time to other guests, one of four memory nodes
restarted, with 20,000 and again with 10,000 transactions a second. Payments fell to between 4,000 and 7,000, and the refill to a few hundred pages a second. It happened with the slowing and without.
Over four minutes, of which that was the last 90 s, a round trip to a memory node averaged 170 ms, the nodes' health changed 490 times, and 830,000 reads were raced against storage.
Our reading, which we did not test, is a circle: whole pages from storage fill the primary's link, so nodes are judged late, so more misses go to storage.
The refill would end that, since its pages do not pass the primary, but it waited for a home that was late, and after five such
seconds the node was no home at all. A simulation in which every answer takes 120 to 180 ms showed that: after 20 s only 1,147 of 2,000 pages were back. Now a node that
answers, and is no slower than the others, keeps its pages and is refilled, and all 2,000 come back. We have not repeated the run on separate machines. The other half of the circle
is still there: beyond a round trip of 100 ms every fetch is raced against storage, whether or not storage is any quicker.

## On the standard rig

`bench/refill --scale 256` with `7362888`, one run each, on a busy machine. The share is of the 30,000 pages a second that slow storage may send.

| Step | Payments a second | Time, s | Pages moved a second | Share of storage | p99, ms |
|---|---|---|---|---|---|
| Lose one memory node of 16 | 50,000 | 1.7 | 16,667 | 64% | 19 |
| Lose one of 4 | 10,000 | 4.2 | 25,508 | 93% | 14 |
| Lose all | 50,000 | 14.8 | 3,845 | 98% | 4,882 |
| Add one | 50,000 | 1.0 | 31,499 | | 7.7 |
| Drain one | 50,000 | 0.8 | 33,088 | | 7.1 |

The first step is so short that noticing the loss is probably a large part of it.

## What we left alone

**Losing all memory nodes** still puts payments behind. A miss then brings a whole page over the primary's link, which the primary sends on to
its home. Stores could send slices, but such a miss would not bring its page home. At 120,000 transactions a second the misses
are more than 30 stores can build, so they would crowd out the refill, and the outage would last longer. What would help is a miss that
makes the store send the slice to the primary and the page to its home. That is not built, and with `--slow-storage` it would gain nothing.

## The steps and their pace, as built

A store copies eight extents at a time. They belong to different shards, and each comes from whichever of its holders is the
least busy, so many peers are at work. A store without a log copies as fast as it can, up to 320 MiB a second.
Each peer sends at most 128 MiB a second in all, or 64 if it keeps the log.

A node that keeps the log rests between its writes while commits go on, and the longer the more its disk struggles. But its rests
leave it 64 MiB a second, or as much more as ends the copy within 45 minutes. `spillway_store_copy_rests_total` counts them.

A store that needs log which is gone goes on from a later position, and marks all its extents as missing. It keeps their
runs. For each extent, it then does this:

1. It begins to buffer the extent's redo, and asks a peer that has come at least as far for the version of every page.
2. It copies the pages that are newer there, and writes them as one more run. If none is, it writes nothing. If more than half
   are, it drops the old runs and copies the extent whole, which spares a fold.
3. It checks that the run has every page that the peer listed as newer. Only then is the extent present again.

A missing extent answers no read, and its shard does not count toward freeing the log (R9). The manifest marks the extents as
missing in the same edit that names the later position. So after a crash the store goes on with those that are still missing.
A freed page has a version and a small image, and a quarantined page carries its mark in its image, so both travel like any other.

When a store has been silent for 60 s, the placement marks it as **awaited**, and the moves that replace it begin. A store
that finds this mark on itself keeps the shards that are moved away, and goes on applying their redo. They count for nothing.
Once it reports again, the moves that are still under way are given up. Once it has read the log, it is given back the shards
that it has kept, by ordinary moves in which there is nothing to copy. The wait ends when the store is drained or replaced, or
after a day.

A commit needs two keepers, so nothing in the protocol stops the third from falling behind.

- **[Bulk work waits for it](../docs/reference/transactions.md#large-transactions)**, without its locks, unless it is down or has synced nothing for a second.
- **A keeper that is behind fetches up to eight pieces at once**, from all its peers. It asks for the least that lets it gain
  on the log, because commits queue behind those reads.
- **A keeper reads the log once for all the stores on other nodes.** It sorts what it has read by shard, and keeps 48 MiB of
  that. A store that is further behind costs reads of its own, but only of the stretches that have some of its redo.
