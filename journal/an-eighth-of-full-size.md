# An eighth of full size: where the time goes between machines

## The question

On one machine all nodes share 32 cores, and the network is a memory copy. So it cannot say what a payment waits for when
the ledger is hundreds of gigabytes and each node has a machine, nor which machines finish last, and why.

**In short.** The primary's link is the limit of every phase, and the other machines are 80 to 95% idle. A request's tail comes from the slowest of 16 memory nodes.
Through gateways the link has room again, and the bound on transactions under way stopped the rate instead.

## The size, and why it is not the full one

The ledger had 204 GiB: 225 million wallets and 900 million payments. No guest had over 32 GiB of memory or 24 GiB of free disk. So 64 stores, which is
the most that a cluster takes, could not hold three copies of 1.5 TB, and its load would take three hours on this link.

| Role | Machines | Cores each | Settings |
|---|---|---|---|
| Database | 2 | 8 | 6 workers, and 8 GiB of local cache |
| Memory | 16 | 5 | 16 GiB of capacity |
| Storage | 3 keepers and 45 stores | 4 and 2 | Three zones, slowed as by `--slow-storage` |
| Client | 3 | 8 | All loaded. One or two made the payments |

They are virtual machines whose network is a tunnel with one thread on each, and a round trip of about 2 ms. Their speeds differ by up to a factor of two, and some lost 30% of their
time to other guests. Each figure is one run. Every 5 s each machine noted its threads' CPU time, its link's and disk's counters, and its node's metrics.
Runs lasted 30 s after 10 s of warm-up. The books were audited in ranges of 500,000 wallets.

## The table

This is `dd09c4df`. The most that the primary's tunnel carried was 518 MB/s in one direction, 647 MB/s in both, or 127,000 packets a second. The limits follow from those.

| Phase | It took | The limit, and how it is counted | Half; 90%; the last | The primary's machine until then | Why the last were last |
|---|---|---|---|---|---|
| Load | 1,376 s | 1,360 s: 176 GB of log, sent to three keepers and once to memory nodes. Sent only once, 340 s | Loaders: 1,374; 1,376; 1,376 s. All 48 stores were current within 4 s more, and the standby within 14 | 30% computing, 10% in the tunnel, 47% idle. The tunnel's thread was 81% busy. Commits waited 550 ms for the link. The keepers' disks were 10 to 21% busy | The standby had fallen 2.4 GB behind. The last eight stores all read from the keeper of one zone. Single COPYs took up to 78 s where most took 1 s |
| One client | 7.7 ms; 12.8 with cold inner pages | 6 ms: three round trips | p99 15 ms; 26 | 93% idle. A miss took 3.0 ms, and a commit 2.4, of which the disk had 0.6 | A further miss |
| pgbench, 1,024 clients | 44,700 a second | 63,000: two packets each | p50 20 ms, p99 46 | 35% computing, 10% in the tunnel, 38% idle, 11% stolen. Misses took 1.3 times 8.9 ms, and the commit 4.9 | The slowest memory node |
| 256 connections, 16 in flight | 114,500 | 256,000: 2,530 bytes each | p50 34 ms, p99 76 | 37% computing, 8% in the tunnel, 41% idle. A batch waited 11.4 ms for its pages, though the mean round trip was 5.3 | One memory node lost 28% of its time to other guests |
| 1,024 connections, 16 in flight | 172,000 | The same | p50 93 ms, p99 162 | 54% computing, 10% in the tunnel, 23% idle. The tunnel's thread was 77% busy | The queue of the link |
| Audit | 637 s | 430 s: 222 GB at 518 MB/s | Ranges: 345; 584; 637 s | 11% computing, 6% in the tunnel, 64% idle, waiting for pages | They were last in the queue of twelve sessions |

The rest of the primary's time was the kernel's interrupts, or stolen. Memory nodes and stores computed for under 10% of the time in every phase, and their disks were under 5% busy.
The audit found exactly the 20,803,150 payments that had been acknowledged.

## Traffic that it handles badly

| Case | Result | Why |
|---|---|---|
| 120,000 a second are offered on 1,024 connections with room for 16 each | It keeps up, with a p50 of 180 ms | Each request comes in a packet of its own until a backlog gathers them |
| A memory node's machine pauses often | 64 connections with 40 in flight did 57,600 a second | The node was left out as unsteady and taken back, again and again. Each time 840,000 pages were refilled, and 4,600 reads a second went to storage. Later that also happened without any load |

## Again, with records and gateways

This is `80592010`, on the same ledger, with the profile of the older code and with storage no longer slowed. Two client machines each ran a gateway with three links.

| Clients | A second | p50, p99 in ms | Packets a second at the primary | What bounded it |
|---|---|---|---|---|
| pgbench, 1,024, direct | 49,000 | 19, 32 | 127,000 | Packets |
| The same during a refill | 24,500 | 36, 68 | 101,000 | 8,700 whole pages a second from storage |
| 4,096 with one in flight, through gateways | 77,500 | 53, 77 | 33,000 | The workers were half idle. Each lets 128 transactions begin, and one held its place for 10 ms of misses: 6 × 128 / 10 ms is 77,000 |
| 1,024 with 16 in flight, direct | 170,400 | 95, 160 | 88,000 | The link, at 423 MB/s |
| The same through gateways | 141,200 | 114, 195 | 25,000 | The link, at 506 MB/s. Outcomes raised a commit's log from 235 bytes to 580 |

With 2,048 clients on each gateway, pgbench needed about 45 s to prepare its statements, since each Parse holds up its thread for a round trip. A gateway took 26 us for a transaction, 83% of it in the kernel.

**The primary was then cut off in silence,** at 50,000 a second through the gateways. None of the 4,096 clients got an error or lost its connection, the latest payment was 1.57 s late, and the backlog was gone after 7 s.
A second audit then found exactly the 943,152,302 payments that had been loaded or acknowledged.

## What followed

The places for transactions now [grow while a worker idles on misses](records.md), outcomes [take fewer bytes](commits-in-doubt.md), and the primary [exchanges fewer with the memory nodes](fewer-bytes.md).
A short pause no longer costs a memory node its pages. None of that has been measured on separate machines yet. The long waits of single COPYs are unexplained.
