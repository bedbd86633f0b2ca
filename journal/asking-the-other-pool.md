# Asking the other pool before storage

**In short.** While its own pool is late or lacks pages, the primary sends a miss to the warm standby's memory nodes, and only then to storage. A memory node is also judged by the share of the time in which it stalls.

## The problem

Storage gives a tenth of the pages that the payments miss, so it saturated when three memory nodes of sixteen were lost. The standby's pool had all of those pages, but served only the refill.
And a node that paused for 15 ms in every 30 was never late: no answer took 20 ms, and the mean was under 6. It raised p99 from 5 to 18 ms.

## The other pool

The primary is a guest there, as a standby is in the primary's pool. R2 makes any copy of the right version safe. One that lacks what the standby has yet to replay is rolled forward from the log's tail.

| Option | Verdict |
|---|---|
| In the tasks that read from storage | They are 192, and would all be stuck behind the few pages that only storage has. Not built |
| Fetch slices there | A slice cannot be parked, so the page would be missed there again until the refill came by. Not built |
| Ask for every miss that its home lacks | With more hot data than remote memory, each read from storage would first cross the zones in vain. Not built |
| **Whole pages, without a task, and only while the own pool is at fault** | Chosen. It sits in the one function through which every fetch goes to storage |

A whole page is 50 times a slice, so the link between the zones is the next limit: 45,000 such misses a second are 6 Gbit/s. That was not measured. Scans still go to storage.

## Stalls

A percentile of the round trips would count the primary's own stalls against the nodes whose links share that worker. So an answer counts as stalled only if it is still missing at a second look, as for lateness, but after 4 ms instead of 20.
A node stutters when such answers fill 15% of the time beyond three times the median of all nodes. One stall counts for 20 ms at most, so a single freeze leaves no mark. A node that stutters is treated like a slow one: raced at once, and left out after 5 s.

The bar was first 8%. Then a run between machines, from before this change, showed the opposite fault. On hosts that paused their guests, nodes were left out as flapping 15 times in 20 minutes, even with no load, and each refill halved the rate.
So the bar rose, a stutter earns no penalty for flapping, and a hiccup earns a quarter of what it did. That run was not repeated.

## Numbers

On [the rig of the handovers](lead-follows-service.md#numbers), one run each, with the bar at 8%.

| Fault | 0.4.0 | Now |
|---|---|---|
| One node of four pauses for 15 ms in every 30 | p99 18 ms, and `status` says Healthy | p99 4.5 ms, 15 in the first second, and `status` names it |
| One node of four dies | | p99 4.9 ms, and no read from storage |
| All four die, in the 2 s before the handover | 17% of the load | All of it, with p99 36 and 4 ms. This is what the other pool gains alone |

In the table of limits, with two pools of sixteen on 12 cores, three killed nodes left 0.15% of the misses to storage, and nobody waited 0.2 s. The row of the stuttering node missed its limit: p99 was 20 ms against 17, and had been normal until the node was left out.
Pings may have shown too little of its stalls, so that it came back. They are now five times as frequent, and with the bar at 15% the row held in one run: p99 was 15 ms, against 23 before the fault. That machine was noisy, so it proves little.

## What still goes to storage

The simulated test of a frozen node demanded that the other pool serve twice as many pages as storage. It failed with 373 against 189 when unrelated commits shifted the schedule, and passed with 259 against 110 a few commits later.
So each read was traced in the failing run:

| Reads from storage | Why |
|---|---|
| 158 | The audits' scans, which never ask the other pool |
| 31 | Misses that had asked it. In 37 of 410 answers its copy was not taken: 32 needed storage's word, mostly pages 0 to 2, as they would from the own pool; four were no longer wanted; one could not be rolled forward |

No miss went there without asking, so the test had measured how many audits fell into its 400 ms. `storage_scan_reads_total` now counts the scans, and `remote_copies_unproven_total` includes the other pool's copies.
The test leaves out the scans. It applies the factor of two to a dead node too, and a factor of ten to the misses that did not need storage's word.
