# What bounds the pipelined rate on one machine?

**At first it was waiting, and not CPU time. Of 32 cores, 9 were idle and 4 more only spun.** The run reached 55% of what its CPU time allows.
[The same question for separate machines](separate-machines.md) has other answers.

## Method

A 32-core EPYC VM (family 25) did nothing else. It ran the standard rig, built by `make`, and `load_generator` flat out with four threads, 256 connections and 16 transactions in flight on each.
The books balanced. `bench/time_shares` watched for 4 s. It takes the threads' times from the kernel's scheduler, and the waits from the nodes' histograms, whose buckets are up to half as wide as their bounds.
Spinning is the share of the primary's `perf` samples in `sched_yield`, the clock and their callers, in a run of its own at scale 512.

**The limit** is 32 cores divided by the CPU time that a transaction takes in all processes, without the spinning. It assumes that nothing ever waits, and that a core is as fast on a full machine.
It is not, since these cores are hardware threads.

## Before

This is `dd09c4df`. It did 456,000 transactions a second. The typical payment took 8.8 ms, and the slowest 1% took over 16.1 ms.

| Threads | Count | Cores | us for a transaction | User, % | Kernel, % | Ready, % | Asleep, % | Waiting for |
|---|---|---|---|---|---|---|---|---|
| The primary's workers | 14 | 13.9 | 30.6, of which about 9 are spinning | 65 | 34 | 0 | 1 | Pages, and then the log |
| Its log's thread | 1 | 0.8 | 1.8, of which about half is spinning | 34 | 49 | 5 | 12 | The keepers |
| Its other threads | 4 | 0.2 | 0.3 | 2 | 2 | 5 | 91 | Work |
| Memory nodes | 16 | 2.8 | 6.2 | 14 | 3 | 18 | 65 | The next beat, or one of their four cores |
| Storage nodes | 12 | 2.3 | 5.0 | 14 | 6 | 29 | 52 | The disk, or one of their four cores |
| The standby | 14 | 0.4 | 0.9 | 2 | 1 | 6 | 91 | The log |
| The load generator | 4 | 1.8 | 4.0 | 20 | 25 | 2 | 53 | Answers |

That is 39 us without the spinning, so **the limit was 820,000 a second**. The disk took 496 MB a second, and loopback 1,241 MB in 205,000 packets.

| A connection's 16 transactions wait for | Times | Mean, ms | Half are within | 99% are within |
|---|---|---|---|---|
| Pages | 2.6, one after another | 2.8 | 3.1 | 6.1 |
| Of that, one link's round trip | | 1.0 | 1.0 | 4.1 |
| The log | Once | 2.0 | 2.0 | 6.1 |
| Of that, a keeper's synced write | | 0.6 | 0.5 | 3.1 |
| A row | 0.005 | 2.1 | 3.1 | 6.1 |

**Why the last were last.** A batch waits for the slowest of 16 links, which is the one whose worker has the longest queue. The slowest commits met a slow write of the one disk that all three logs share.

More in flight made it worse. At scale 512, 512 connections did 352,000 a second, and 64 in flight on each of 256 did 400,000. They slept for a row 5,000 and 20,000 times a second, against 200.
At an offered 300,000 the typical payment took 3.2 ms, and the slowest 1% over 7.4 ms.

## After

This is `fbaf4efd`, with records and with [links that go first](links-go-first.md), but with the compiler's profile of before both. It ran at scale 512, six times on fresh data, and the books balanced.
The runs did 324,000 to 477,000 a second. **So no gain is shown on this machine.** Its host took up to 2.4 cores away, and its disk was at its limit.
Each run changed between the two plans of cores below every second. These are the slowest and the fastest run with 14 workers, in the 4 s that were watched.

| | Slowest | Fastest |
|---|---|---|
| Transactions a second | 302,000 | 475,000 |
| The typical payment, and the slowest 1%, ms | 12 and 24 | 8 and 17 |
| Idle cores; cores taken by the host | 13.5; 2.1 | 8.8; 0.5 |
| The workers, us for a transaction with the spinning | 37.8 | 28.5 |
| Memory nodes; storage nodes; the load generator, us | 7.5; 4.9; 2.9 | 6.6; 4.9; 3.4 |
| Written to the disk, MB a second | 284 | 496 |
| A wait for the log: the mean, and 99% within, ms | 6.0; 25 | 2.2; 6.1 |
| A wait for pages: the mean, and 99% within, ms | 3.7; 12 | 2.9; 8.2 |
| Waits for pages, for 16 transactions | 1.7 | 2.2 |

The best that we saw was 606,000 a second, as the median of five turns of 0.2 s. That had 17 workers, shared cores, 306 connections with 32 in flight, and a commit took 3.1 ms.
The same load did 417,000 with 14 workers and 425,000 with 20, in runs where a commit took 10 and 13 ms.

## Tried, and not kept

A range is twice the standard error of turns that were taken in random order in one cluster.

| Change, each by itself | Found |
|---|---|
| Memory and storage nodes share all cores that the primary leaves, with the clients | Pipelined: +12% ± 13, +15% ± 9 and +11% ± 14 with 14, 17 and 20 workers, and -7 to +12% in the six runs above. But 64 clients lost 5% ± 5 and 3% ± 7. At an offered 220,000 the p99 rose from 7 to 10 ms to between 10 and 13, in the four calm runs. The history has it as "Try letting all other nodes share the cores that the primary leaves" |
| Only the storage nodes share them, so that the three keepers no longer have one core | 0% ± 4, +2% ± 11 and +4% ± 14 |
| 16 workers | 397,000 and 409,000, within the range of 14. Before records, 18 did 503,000 and 21 did 464,000, once each |
| A worker spins on `pause`, and offers its core only every 10 us | -1% ± 2, -9% ± 13 and -4% ± 10. We had hoped to speed up the other thread of its core |
| No spinning | 7 us less of the primary's CPU time, and no higher rate |
| No zeros in new segments of the log | A transaction wrote 1,010 to 1,140 bytes, against 940 to 1,060 |
| Huge pages for the primary's heap, collapsed and split in turn, on 12 cores | 0% ± 3 pipelined, and -1% ± 4 with pgbench. The cache has them already |

## What stands in the way

1. **The one disk.** After a burst it takes about 500 MB a second. Three logs and three copies of the pages write about 1,050 bytes for a transaction, so **it allows about 480,000 a second**.
   A million needs over 1 GB a second, or a disk for each storage node.
2. **Waits in a row.** With 4,096 in flight, a million a second leaves 4 ms for a round. It waits about twice for pages, 3 ms each time, and then 2 ms for the log.
   Perhaps a third of a link's round trip is spent waiting for the memory nodes' four cores: with shared cores it fell from 1.2 ms to 0.9.
3. **CPU time.** The sum is still about 38 us without the spinning, if the workers take 21. A million needs 32, with no core idle. No function of ours has over 6% of the primary.
   A fifth of a memory node's time is in two preloads of cold pages.

## Wrong guesses

- That the rig was bound by the primary's CPU time. Its workers look 99% busy because they spin.
- That half of the disk's writes were zeros for new segments. On a small cluster the keeper did write twice its log. After a load of the standard rig, leaving them out changed nothing.
- One series seemed to show 60 to 90% for shared cores. Its script had put all threads of the storage nodes on one core for the baseline, so it was discarded.

## Later: the memory nodes' cores

**With the disk out of the way, the limit was the memory nodes' four cores.** At 6 to 7 us for a transaction they allow about 600,000 a second, and their queues grow long before that.
The earlier trials had drowned in the disk's noise. These ran at scale 512 with files in RAM, on a host that took no core away. The variants took turns of 1 s, three to five times in random order.
Cells are thousands a second, with a standard error of about 10, unless they say otherwise. All have the changes against [second round trips](second-round-trips.md).

| Each by itself | 14 workers, 256 x 16 | 17 workers, 306 x 16 | p99 at 450,000 offered, 17 workers, ms | pgbench, 14 workers |
|---|---|---|---|---|
| Before | 470 | 512 | 10.4 | 379 |
| The memory nodes get two of the clients' cores | 567 | 614 | 10.0 | 373 |
| They get half of those, and the storage nodes the others | 580 | 630 | 12.7 | 363 |
| **They may use all of the clients' cores** | 585 | 638 | 7.4 | 369 |
| **That, and turns of 300 us, not 1 ms** | 615 | 685 | 6.2 | 376 |
| That, and instead a fixed beat of 700 us | 627 | 692 | 6.8 | 375 |
| That, and instead a link sends when its reply has come, 400 us apart at least | 641 | 670 | 6.0 | 384 |

The faster beats cost the memory nodes 0.5 to 1.1 us for a transaction, and [hurt where cores are short](links-go-first.md), so they were not kept. Shorter turns cost them nothing.
With five nearly saturated workers on 12 cores, turns of 200 us changed those workers' CPU time by 0% ± 5. In other clusters, 16 workers did 612 pipelined and 358 with pgbench, and 20 did 598 pipelined. So there are still 14.

A first series was lost: the host took up to 14 cores away, and the rate fell to a third.

### The standard rig, with its disk

`518c53a3` and the same with all these changes ran in turn, three times, on fresh data. Both were built by `make`, with a profile from before the changes. The loads ran in this order, for 2 to 6 s each.

| Thousands a second | Before | After | p99 before, ms | p99 after, ms |
|---|---|---|---|---|
| pgbench, 64 clients | 59; 55; 51 | 63; 47; 59 | 5.2; 3.2; 6.3 | 4.6; 6.5; 2.7 |
| pgbench, one client | 1.53; 1.61; 1.41 | 1.71; 1.30; 1.67 | 1.3; 1.2; 1.4 | 1.2; 3.5; 1.2 |
| pgbench, 1,280 clients | 276; 310; 277 | 326; 265; 352 | 9.7; 6.9; 13.4 | 8.9; 14.1; 6.9 |
| 425,000 offered on 256 connections with room for 16 | 425 | 425 | 16.3; 11.5; 22.5 | 16.9; 9.98; 7.3 |
| 256 connections, 16 in flight | 485; 493; 484 | 545; 559; 594 | 15.7; 15.7; 16.0 | 12.8; 12.2; 11.5 |
| 306 connections, 32 in flight | 550; 577; 511 | 641; 532; 727 | 37; 36; 41 | 34; 39; 24 |

Only the row with 16 in flight lies clear of the noise. Those rates are bursts: [the disk](bytes-on-the-rigs-disk.md) would not keep them up.

| After, at scale 1024 with files in RAM | Plain | With `--tls` | Share of the medians |
|---|---|---|---|
| 256 connections, 16 in flight | 623; 556; 620 | 508; 512; 513 | 82% |
| pgbench, 1,280 clients | 395; 336; 348 | 217; 225; 219 | 63% |

With TLS a pipelined transaction costs the primary 5 us more, the memory nodes 1.4 and the storage nodes 0.8. We did not profile that.

### What stands in the way now

At 690,000 a second, with 17 workers, four cores were idle, and 20 workers did less. So this machine's CPU time ends near 750,000, and its disk near 480,000.
In a profile of five workers without LTO, the kernel had 35%, the statements with their commit 34%, finding and asking for pages 13%, and taking them in 12%. No function of ours had over 2%.
