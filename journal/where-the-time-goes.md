# Where a payment's time goes, and what did not help

## Problem

With slices and forwarded redo in place, the standard rig did about 200,000 `uniform` transactions a second flat out,
with a quarter of the machine idle. With 512 clients in a closed loop, the rate is 512 divided by the latency. So the
question was where 2.4 ms went, more than where the CPU went.

## Measured

On 26 cores of a 32-core Xeon VM, from the primary's histograms and `perf record -a`, one run.

| A payment waits for | Mean | Of which |
|---|---|---|
| Its commit | 1.2 ms | a keeper's write and sync 0.36; the sync before it, the messages and two wake-ups the rest |
| Misses, 1.3 waits | 0.7 ms each | the round trip 0.25 to 0.4; waiting for the link's next batch, and for its own worker's turn, the rest |

| CPU for one transaction, at 175,000 a second | us | Largest parts |
|---|---|---|
| Primary: clients' tasks | 38 | the reply through loopback TCP 8; descents and lookups 9; commit 4; protocol and SQL about 10 |
| Primary: links to memory nodes | 11 | waking the node and the waiting worker 4; installing slices 3 |
| Primary: log writer | 2 | |
| 16 memory nodes | 14 | the kernel 5; checksums 2.5 |
| 3 storage nodes | 9 | |
| pgbench | 21 | |

No single function of ours is over 5% of its thread. What is left is the price of crossing threads and processes.

## Tried

On a 32-core EPYC VM, standard rig, thousands a second flat out, two runs of about 5 s each. Runs of one setting differ
by up to 25%, since the flusher is sometimes at work. Each variant was a switch in a working copy; none was committed.

| Database workers | Rate | |
|---|---|---|
| 12, sharing all duties (kept) | 172, 171; on a second such machine 145, 185 | |
| The same, with link-time optimisation | 173, 132 | no gain shown, and a slower build |
| 8; 10 | 127, 150; 144, 176 | against 145, 185 |
| 17; 20, the log's writer on one of its own | 149, 120; 137, 107 | against 172, 171 |
| 15; 18; 21, the log and the links on their own | 145, 129; 148, 113; 133, 121 | against 172, 171 |
| 12, spinning 50 us; 300 us before sleeping | 136, 197; 162, 195 | against 145, 185 |

**Wrong guess:** that the writer and the links were slow because they queued behind clients, and needed workers of their
own. Their round trips did shorten, from 0.38 to 0.24 ms. But more workers each do less between sleeps, every sleep costs
a wake-up from another core, and the rate fell. Spinning may be worth 5 to 10% where cores are free, which is inside the
noise here, and it takes cores from other nodes where they are not. It was left out.

What did help was finding a sync that waited in the kernel ([log-on-disk.md](log-on-disk.md)), a convoy behind the
busiest merchant ([hot-rows.md](hot-rows.md)), and logins ([postgres-protocol.md](postgres-protocol.md)).

## Still in the way: the first seconds after a load

A load leaves every leaf full, so the first payment into each of 170,000 leaves splits it, and logs the 8 KiB that move.
For 15 to 25 s the rig does 15,000 to 100,000 a second. That is longer than the yardstick's warm-up, so it lowers the
closed-loop rate from which `peak` is taken.

We first blamed the allocator's latches, which every split took for its whole length. They are now held only while the
split is logged, and the slow start stayed. In that phase three quarters of the machine are idle, nothing is throttled,
and a keeper's sync takes 6 to 14 ms while the one disk takes 500 to 600 MB/s from three logs and three flushers that are
still writing out the load. Why the disk gives less then than the 1,300 MB/s that it gives during the load is not known.

Not tried: leaving room in loaded leaves. An even amount would only move the wave into the measured time; an uneven one
would spread it, at about 8% more pages.

## Where it stands

The README has the table. `uniform` peaks at 129,000 to 150,000 against a target of 120,000; `regulars` at 131,000 against
200,000, a miss. `regulars` has less than a third of the misses and is hardly faster, so misses are no longer what limits
the rate. At 80 to 90% of the flat-out rate the p99 is 6 ms in some runs and 17 to 54 ms in others, at the same median. We
suspect the flushers, on the disk that all three logs share, but have not shown it.
