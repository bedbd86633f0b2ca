# A standby that follows the log

## The problem

Storage can stand in for two memory nodes of 16, and a zone holds five. On the slow-motion rig, with one pool over three zones and half as much memory again as the scale
gives, killing the primary's zone left 23% of the load. After 35 s, which stand for 25 minutes, it was 69%, and payments were 23 s late. The successor had read 38,454 pages from storage.

Up to [the standard rig](#on-the-standard-rig), all figures here are from single runs on 12 cores that every node and the client shared, with the disks in RAM. [performance.md](../docs/performance.md#losing-a-zone) has the present ones.

## The options

| Option | Outcome |
|---|---|
| A standby follows the log, and owns a pool in its zone | Chosen. Payments were at most 0.7 s late, and the successor read one page from storage |
| The primary's forwarder feeds a twin of each page in the other zone | Built as the commit "Try a twin copy of each page instead of a standby that follows". See below |
| Parity over the zones | Only reasoned about. Redo names keys and not bytes, so no parity page can apply it |

The two were compared at scale 1024 with storage at its full rate, two memory nodes in a pool, and 50,000 transactions a second offered.
That cluster did 61,000 to 78,000 flat out. The primary's CPU time is from a second run, at scale 4096 and 40,000 a second, and includes its idle spinning.

| | The standby follows | Twin copies |
|---|---|---|
| Longest delay when the primary's zone is killed | 0.55 s | 0.79 s |
| The successor's reads from storage, among some 850,000 misses | 200 | 2,772 |
| The primary's CPU time for a transaction | 58 us | 62 us |

So twins also survive a zone, and with far less code. They lose because the primary sends all redo twice, because the successor begins without versions or inner nodes,
which are 200,000 reads or so at full size, and because the prototype neither notices nor repairs a lost twin. That would take a second holder in each entry of the directory.
Reads on a standby also need one that follows.

## Choices within it

- **The takeover builds a new pool on the old state.** The directory, the frames, the digests and the meaning of the holders pass on. Switching the log and the epoch
  under a running pool would have put an indirection on every path of the primary.
- **The standby reads no page from a memory node.** Such a fetch could overtake the forwarder, which makes the node erase its copy, and the standby does not know which trees
  are guarded. So inner nodes and hot leaves come from storage, and are rolled forward from the tail. That cost some 800 reads, and then next to none. Reads on a standby will need more.
- **Any change of timeline discards the cache.** Comparing lineages would keep it more often. But versions that were learned from a store which was ahead can be wrong in the new timeline, and that case is rare.
- **The primary says who owns a pool.** It already has the operator's drains, and two standbys in one zone need one judge.
- **Heat comes as a sweep over the directory,** 65,536 pages in a briefing. A stream of misses would be fresher, but grows with the load.
- **A zone that returns is refilled from the other pool.** At first it came from storage, and was still not warm after 80 s, an hour at full size. By itself this change made it
  under 8 s, though at a pace that the rig does not scale. During the 3 s in which the nodes started and 80,000 pages a second moved, p99 was 50 ms on the shared cores.
- **A memory node that is stopped drains itself.** Keeping its pages in a file in RAM would spare the moves, but does not outlive a reboot. It was not built.

## What it costs

The standby was frozen for every other second, 14 times, at 40,000 transactions a second. The medians of the CPU time for a transaction were 58 us with it and 62 us
without on the primary, and 38 us and 43 us on the storage nodes. So the cost is below the noise of this method, which is nearly 10%. The standby itself took 3 us.

The standby applied redo at 300 to 460 MB/s while it caught up after a pause, on three workers. The primary beside it wrote at most 18 MB/s. A million transactions a second would be 215 MB/s,
so three times that is not yet reached.

## Wrong guesses

- We meant to mark secret records in the log. The first tree of a database has no such mark on its pages, so the standby instead begins with the primary's list of withheld pages, and extends it by each record's root.
- A forwarder without memory nodes took every changed page for lost. A standby with a single pool would then have taken over without any of its predecessor's copies of those pages.

## How it was checked

The cluster's simulation deals database and memory nodes out to zones, and loses them. It finds a takeover that does not catch up at seed 3, and a page that is not rolled forward at seed 24.

## On the standard rig

The slow-motion rig has idle cores, and hid two things. On `953b75c1` and 32 quiet cores, the cluster of three zones did 211,000 and 219,000 transactions a second flat out,
and 147,000 and 153,000 within 10 ms. Kills of the primary's zone at 110,000, 131,000, 164,000 and 197,000 a second delayed payments by 1.7, 1.2, 0.6 and 0.9 s. So the
load was not what made some slow.

### etcd's leader dies with the zone

The standby's claim then waits for an election or a timeout, and a random delay follows. But the only standby of a primary that it has just seen vanish has no rival, so it now gives its claim 0.1 s.
Shorter timeouts for etcd would have hurt every other call on a long link. These are the seconds until the successor led, at 2,000 a second on overloaded cores:

| The primary's zone | Before | The only standby does not wait |
|---|---|---|
| Is killed | 0.79, 1.33, 0.47, 0.57 | 0.40 to 0.51, six times |
| Falls silent | 1.75, 1.23, 2.19 | 0.99 to 1.15, five times, and once 2.23 |

Crossing 2 s costs much more: clients that give up then are refused by the standby, and spend another 2 s on the silent host. That fits the 4.2 s of the standard rig.
The 2.23 s fit a poll in which one keeper had given the writer up and the other had not. It waited 0.7 s for the silent third, and the standby then added its grace of 0.5 s.
Such a poll is now repeated after 0.1 s. A simulated test provokes that case, and fails without the change.

### Warming up starved the primary's pool

At 5,000 pages a second for each node, p99 was 475 ms in the median second of the refill, and 1,458 ms in the worst. The 32 memory nodes of both pools share four cores there.
We imitated that with 16 on two cores, at scale 2048 and 45,000 a second, where p99 is about 9 ms with nothing going on.

| The standby's refill | p99 in the worst second, ms | Warm after, s |
|---|---|---|
| At the fixed pace | 565, 565, 623, 705, 320 | 3 to 5 |
| One batch at a time | 37 | Over 18 |
| **A window that grows while a batch takes under 1.25 times as long as one alone** | 53, 57, 34 | 5 to 9 |
| The same with 1.1 times | 25 | 10 |
| The same with 1.25 times, and batches of 8 pages instead of 32 | 348, 406 | 4 to 5 |

With the window, the typical second has 20 to 27 ms, so **the aim of 10 ms is still missed** on shared cores. Even one batch at a time leaves 15 ms. A lower fixed pace would take hours
on machines that have room. We expected small batches to be gentler. Probably the round trip then makes up most of their time, so that a quarter more allows a long queue. The same may
hold between regions, where the fixed pace remains as a cap. Using the window for a planned restart too made no difference that we could measure.

A planned restart read 0, 0, 0, 1 and 0 pages from storage under light load, but 495 on the standard rig, and 2 to 604 on the shared cores. We take those for fetches
that were raced against storage because a node was 20 ms late, but did not count them apart.
Races are not the only cause. At scale 8192, with 5,000, 20,000 and 20,000 a second, three restarts read 1, 6 and 2 pages, and no fetch was raced or unproven.

### A planned restart

`bench/zone_loss` now counts the causes apart. There were three.

1. **A page changed in transfer.** Its redo went only to the new home. A miss was passed on to the old holder, which found its copy stale and gave it up, so the transfer failed too.
   A fetch could have waited for the transfer, but that adds 10 ms or more to a payment. Rolling the old copy forward fails for splits and inner nodes. So both nodes get the redo (W5), which needs no new message.
   With the pages held up for 0.4 s in `MoveUnderLoad.ANodeLeavesAndReturnsAndStorageIsNeverAsked`, storage sent 101 to 140 pages without that, and none with it. On real nodes, two restarts rejected 23 and 15 copies before, and none has since.
2. **The move made nodes late,** at 40,000 pages a second, so their fetches were raced against storage (R4). Moves now use the congestion window too, unless lost pages queue behind them.
3. **The kernel doubled a node's table of descriptors** when the transfer opened its connections. In a test program that stopped the thread for 28 to 32 ms. Every node now grows its table at the start.

| | Rig | Reads from storage in each restart |
|---|---|---|
| Before | 6 cores, 28,000 a second, 8 memory nodes on one core | 245, 1,065 |
| With the first | The same | 245, 484 |
| With the first two | The same | 175, 0, 0, 0 |
| With the first two | 12 cores, 62,500 a second, 16 memory nodes on two | 304, 306, 210 |
| With all three, while p99 reached 62 ms with nothing going on | The same, without touching memory ahead | 0, 0, 0, 227, 502, 0 |
| **With all three** | 12 cores, 40,000 a second, the primary's 8 memory nodes on two of their own | 0, 0, 0, 0, 0, 0 |

Every read that is left was a race with a node that had been silent for 20 ms. We keep that rule, since more patience would delay payments when a node does freeze.

### Warming up, again

A source spent half of its 33 us for a page on faulting in buffers that it had just given back to the kernel. It now reuses them. On 6 cores at 28,000 a second, p99 during a zone's return was 12 ms in the median second before and 8.4 after,
but the calm seconds of those two runs differed as much. On 12 cores at 62,500 a second, three quarters of the peak, two returns had 8.5 and 6.5 ms in the median second, and 12.4 and 9.0 in the worst.
The standard rig at 110,000 had 6.1 and 30 ms, before the table of descriptors was grown. So **on shared cores the aim is met in the typical second, and missed in the worst.**
When the returning zone had two cores of its own, at 40,000 a second, the worst second of two returns had 7.6 and 9.5 ms.

| Also tried, at 5,000 a second, where the worst second had 8.0 and 9.2 ms | Worst second, ms |
|---|---|
| A window that goes by the 90th percentile of the batches' times | 7.6, 6.1. Not kept, since a noisy machine might then never open the window |
| A fixed window of 4 batches; of 16 | 6.3; 8.8 |
| The commit "Touch memory ahead only for pages that clients wait for", since reverted | 6.3, 9.6 |

We suspect the first touch of the returning nodes' memory, which stops a virtual core [for milliseconds](first-touch.md), but have not shown that.

### Following, measured again

Freezing the standby for single seconds on the standard rig saved the primary 0.4% of its CPU time at 115,000 a second and 6% flat out, and the storage nodes 9%. But there the standby runs on
the storage nodes' cores, and its pool on those of the primary's. With cores of their own, at 50,000 a second, a transaction cost the three storage nodes 16.2 us with it and 16.9 without, and
the primary 55.7 and 58.6. The keeper that it read from took 0.4 us more than its peers, which is under 3% of the three.

After 19 s frozen, a standby caught up at 230 to 270 MB/s, fetching included. That is over ten times the 21 MB/s of payments flat out, but only about 2.4 times the 105 MB/s of a load.
Applying alone ran at 570 to 950 MB/s. So we guessed that reading ahead would gain a third. It gave 226 and 277 MB/s against 270 and 233, and the commit
"Fetch a standby's next batch of log while it applies the last" was reverted.

That guess was right, and two other things hid it. Replay yielded every 512 records, and a batch of a load has 64, so the read ahead did not leave until replay had ended.
And the standby paused after every batch of under 512 KiB, although in a load a small batch often precedes a group that is too large to go with it. We noticed when a longer pause halved the rate.
These runs caught up on 348 MB of a load that the primary had written at 78 to 85 MB/s, on 6 cores with the flushers paused:

| | MB/s | The storage nodes' CPU time for a byte, ns |
|---|---|---|
| Before | 192 | 2.8 |
| Reading ahead, a reply that is allocated once, and a pause of 25 ms instead of 5 | 110 | 1.7 |
| **And a pause only after two small batches** | Over 331 | 1.4 |

That is 4.2 times the primary's rate. The redo of payments is applied at about 200 MB/s there, before and after, and that primary wrote 10 to 12 MB/s of it flat out.

The longer pause is for the keepers, since each question costs them some wake-ups. A standby with readers keeps the short one. Freezing the standby in turns of 0.7 s, the storage nodes took 7% and 3% more CPU time
while it followed at 5 ms, and 7% and 6% less at 25 ms. The primary took 1 to 2% less. So both costs are below the noise of this method.

### A silent zone

Payments were 2.1 s late because their clients wait 2 s for a silent host. `bench/zone_loss` now also times a client that asks only the standby, from the first signal to its first commit.

| Seconds until that commit | The primary's zone is killed | It falls silent |
|---|---|---|
| The standard rig at 110,000 a second | 0.49 | 1.06 |
| 12 cores at 45,000 | 0.45 | 1.15 |
| 6 cores at 5,000, with storage in slow motion | 0.44 | 1.52 |
| The same with 2+2+1 keepers, 30 ms apart | 1.19 | 2.16 |

Between regions that crosses the clients' 2 s, so they try the silent host again, and payments were 4.2 s late. p99 there was 33 ms, and at most 49 ms while a region returned.

## On separate machines

**The question.** Does the takeover stay warm with at least 25 GiB, when the primary's zone loses power behind a real partition? One machine cannot say: it has no room
for two such pools and three copies, a frozen process still acknowledges packets, and all zones share its cores. The smallest cluster that holds the data has 18 machines.

**The answer is yes.** Two zones had a database machine of 8 cores with 1 GiB of cache, and three memory machines with 12 GiB each. All three had a keeper with a member of etcd, and two more stores.
The ledger had 27.1 GiB, and 1,000 clients offered 30,000 transactions a second for 7 minutes. The guests' network is a tunnel with a round trip of 2 ms, and p99 was 21 ms before any fault.
Each zone was cut off, and its processes were killed a second later. The storage nodes' unsynced writes were not dropped. The build had the short claim and, for the refill, the window.

| | The primary's zone is lost | It has returned, and the other is lost |
|---|---|---|
| The successor leads after | 1.6 s | 1.2 s |
| The longest delay, with clients that give up after 2 s | 2.5 s | 2.1 s |
| Its misses that went to storage | 3,315 of 1.6 million, in 28 s | 1,743 of 2.5 million, in 43 s |
| The clients had caught up after | Over 20 s | 5 s |

The books balanced, and the 10,205,559 payments that had been added were exactly those acknowledged.

The first successor had hardly any rate to spare. When we looked, after the refill, its machine was losing 48% of its time to other guests, and p99 reached 2.7 s with nothing going on.
So this run cannot say what the refill costs: p99 was 78 ms in its median second, and 2.8 s in the worst.

**At 1.5 TB.** A takeover passes the directory on and reads no page, so its time should not grow. The refill moved 1.78 million pages in about 210 s, which is 2,800 a second for each
memory node. With 16 of them, 92 million pages would take about 35 minutes. A second zone must not be lost in that time, or the successor is cold.
