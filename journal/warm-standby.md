# A standby that follows the log

## The problem

Storage can stand in for two memory nodes of 16, and a zone holds five. On the slow-motion rig, with one pool over three zones and half as much memory again as the scale
gives, killing the primary's zone left 23% of the load. After 35 s, which stand for 25 minutes, it was 69%, and payments were 23 s late. The successor had read 38,454 pages from storage.

All figures here are from single runs on 12 cores that every node and the client shared, with the disks in RAM. [performance.md](../docs/performance.md#losing-a-zone) has the present ones.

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
It has not been run on separate machines.

## On separate machines

**The question.** Does the takeover stay warm with at least 25 GiB, when the primary's zone loses power behind a real partition? One machine cannot say: it has no room
for two such pools and three copies, a frozen process still acknowledges packets, and all zones share its cores. The smallest cluster that holds the data has 18 machines.
