# Where a payment's time goes, and what stands in the way

**In short.** This entry sums up the work on speed: what a payment waits for, what was removed, what was tried in vain,
and what is left.

Two rates matter. *Flat out*, each of 512 clients sends its next transaction as soon as the last is answered, so the
rate is 512 divided by the latency. The yardstick then offers 90% of that rate, then 80% and so on, and its *peak* is
the first at which the p99 stays within 10 ms. That is far more sensitive to stalls: with only a tenth to spare, a stall
of 10 ms leaves a backlog that takes 90 ms to work off. So there are two questions: where a payment's 2 ms go, and what
makes the rate uneven.

## The time

Standard rig, 27 cores of a Xeon VM, at 280,000 `uniform` transactions a second, from the primary's histograms.

| A payment waits for | Mean | Of which |
|---|---|---|
| Its commit | 0.93 ms | A keeper's synced write takes 0.31. The rest is waiting for the write before it, two messages, and four changes of thread |
| Misses, 1.3 waits | 0.47 ms each | The round trip takes about 0.3. The rest is waiting for the link's next batch, and for its own worker |
| The client, the sockets and its own work | about 0.4 ms | |

| CPU for one transaction | us | Largest parts, by `perf record -a -g` at `f54b167` |
|---|---|---|
| Primary | 34 | sending 24%, half of it to wake the receiver; looking ahead 11%; finding and locking rows 11%; installing slices 9%; commit 8%; the rest of the protocol and SQL about 15% |
| 16 memory nodes | 10 | the kernel 21%; checksums 24%, most of which is waiting for cold memory |
| 3 storage nodes | 7 | filing redo 39%; the kernel 27%; flushing 17% |
| pgbench | 20 | |

No function of ours is over 4% of the primary, on the Xeon or on an EPYC. Those at the top all make the first touch of
something cold: a frame, a page's slots, a connection that last ran 2 ms ago. On the EPYC every figure is about half as
large again. [short-path.md](short-path.md) tells how those first touches were later made to overlap.

## What was removed, in the order in which it was found

| What | How it showed | Worth |
|---|---|---|
| [Whole pages on the wire](what-crosses-the-wire.md) | copying and checksums led the profile | 2 to 3 times |
| [A message for each fetch](links-and-batching.md), and [misses one after another](pipeline-prefetch.md) | the kernel's share; waits for each transaction | about a fifth each |
| [A convoy behind the busiest merchant](hot-rows.md), and [slow logins](postgres-protocol.md) | lock waits; a backlog at the start of each run | |
| [Workers that waited for a core](cores.md) while ten were idle | the kernel's count of time spent ready | 5% on an idle machine, 25% on a busy one |
| [Every leaf splitting at once](loading.md) after a load | a rate of 30,000 to 100,000 for 12 to 25 s | those seconds |
| [Four wakes for each sync](log-on-disk.md), and [sleeping between short turns](cores.md) | a sync took half as long again as a blocking write | 10% and about 7% |
| [Flushes that fell due together](page-store.md) | slower syncs for some seconds in every 30 | a p99 of 56 ms at 90% |
| [Huge pages in the memory nodes](first-touch.md) | all clients stalled every 1.8 s | stalls of 15 to 45 ms at 90% |
| Reserving the whole file of pages whenever it grew (below) | a trace of the disk | stalls of 20 ms every few seconds; a p99 of 22 ms at 90% became 8 |

### The stall that held the peak down

For a long time the rig kept up with 90% of its flat-out rate and still peaked at 60%. pgbench's logs showed that all
its threads stopped in the same millisecond, for some 20 ms, about ten times in half a minute. The histograms put the
wait in the keepers' syncs. A trace of the disk's requests showed the disk idle meanwhile, and a thread of ours holding
the one core that takes its interrupts. Samples of that core gave the rest.

The page store grew its file with `fallocate` from offset 0. The kernel walks every extent of that range, and does not
yield. A synced direct write is finished by a kernel thread that is tied to the interrupt's core, so all three logs
stood still. The cost rose with the file, and at full size would have been seconds. Now only the new range is reserved
(`446800b`). A profile of the whole machine hides such a thing: 20 ms on one of 32 cores every few seconds.

## Tried without a gain

| | Found |
|---|---|
| 10, 14 or 16 workers instead of 12, each on its own core | The same rate within 5%. CPU for each transaction rises with the count (EPYC: 47, 53, 58, 63 us), as each does less between sleeps |
| 14 workers again, on later code, by the p99 at 90% of flat out | Flat out 284,000 and 301,000 against 282,000 and 312,000; p99 39 and 75 ms against 10 and 188. No gain |
| A worker for the log's writer alone | Commits 0.05 to 0.15 ms quicker, and the same rate |
| 1, 3 or any number of batches in flight to the keepers; turns of 50, 100 or 400 us | Within the noise |
| Fetches sent every 100 us, or at once | A shorter wait, twice the messages, and the same rate or less |
| Link-time optimisation; huge pages for the heap | Within the noise |
| Loading slots, entries and stacks ahead of their use | Kept, though its gain of 1 to 2 us is no larger than the noise |

## What stands in the way

- **Stalls of about 10 ms, in which the core with the disk's interrupts takes no samples at all.** They come in trains,
  1.06 s apart. We take them for the host's, since nothing of the guest's runs there, but a plain loop of writes on an
  idle machine did not show them. At 90% of the flat-out rate each delays a tenth of a second's payments, so a few of
  them decide between a peak of 90% and one of 80%.
- **The disk's slow state after a load** ([catching-up-beside-commits.md](catching-up-beside-commits.md)). It costs
  about a fifth of the rate, in just the half minute in which the yardstick measures the flat-out rate that caps the
  peak.
- **Rare stalls of the keepers' syncs, which decide the p99.9.** Ten minutes at 80% of the peak had a p99.9 of 87 ms. A
  second run, of 270 s and with the metrics read every second, had 30. In it no miss took over 17 ms, while 8 of one
  keeper's million syncs did, and all clients stopped together for 20 to 29 ms five times. We had suspected the
  flushers' merges, but four of the five came before the first merge, and commits were no slower during merges. Why the
  disk stops then was [found later](stalls-of-the-log.md). [Two later runs](results-over-time.md) had 123 ms at that rate, and 13 at 6% less.
- **One disk.** Three logs share it, with one queue. Without the flush (an experiment, and unsafe) the rate rose by a
  sixth.
- **Changes of thread.** A payment crosses threads or processes about a dozen times, and in these virtual machines
  waking a halted core takes tens of microseconds. More clients hide that, at the price of latency.
- **The hosts.** The same binary gave 222,000 and 136,000 a minute apart, on cores that nothing else of ours used. A dip
  of a tenth during the yardstick's half minute lowers the peak by one of its steps, or by several.

## Wrong guesses

- That a higher flat-out rate would raise the peak. It stayed at 104,000 to 126,000 on the EPYC until the stall above
  was found. Runs of 12 s had shown 129,000 to 150,000, because a short run can miss a rare stall.
- That this stall was pgbench sharing a core, or the kernel writing back its logs, or the file system's journal. The
  disk has no journal.
- That the writer and the links were slow because they queued behind clients. Their round trips shortened when they had
  workers of their own, and the rate fell. It was the kernel's queues that we had not looked at.
- That the uneven p99 came from the flushers. A part did. Another was the memory nodes' first touch of their memory,
  which no metric showed.
