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
host's fault. Now the ring has a thread of the kernel populate the next 8 MiB, which needs no second worker. With six stores the
rate went from 17,800 to 23,500 pages a second, and the worker from 64% busy to 41%. The stores were then the limit, at some 5,000
pages a second each. The limit for one node rose from 32,000 to 40,000 a second, since any turn that is missed is lost.

**After a failover** the memory nodes listed 512 pages for each round trip, with a pause, so a node of 8 million took a minute. They now list four
times as many. The new primary learns the versions without waiting for each region before the next, and has the kernel touch the
directory's huge pages. In `directory_bench`, on a busy machine, all 107 million pages were counted after 21 s and not 28, and another task on
the worker waited 1.5 ms at p99.9 and not 6. A sweep that began without the lists now ends when they are there.

We dropped a version that learned on all workers, without measuring it: neighbouring ranges share a huge page, so all would stop for the same fault.

## What we left alone

**Losing all memory nodes** still puts payments behind. A miss then brings a whole page over the primary's link, which the primary sends on to
its home. Stores could send slices, but such a miss would not bring its page home. At 120,000 transactions a second the misses
are more than 30 stores can build, so they would crowd out the refill, and the outage would last longer. What would help is a miss that
makes the store send the slice to the primary and the page to its home. That is not built, and with `--slow-storage` it would gain nothing.
