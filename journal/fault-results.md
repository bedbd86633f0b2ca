# Results of the fault checks

[promises.md](../docs/reference/promises.md) has the promises, [the chaos suite](../test/chaos/README.md) the method, and [the journal](bugs-found-by-faults.md) the bugs.
All machines were virtual.

**No run of this suite has shown a wrong answer or a lost commit.** On the latest code that was checked, 7362888, none found a fault of the system.
But each round of checking has found something, mostly where it tried something new: the last one found a `verify` that blamed a sound
page. So read the list of [what is not checked](checking-from-outside.md#promised-but-not-checked-from-the-clients-record-under-faults) too.

## The latest code

These runs came after online schema changes, spilled locks, backups with two copies and `verify` by the stores. A reader who had written none
of that listed the promises afresh, and added the workloads `migrations`, `stocktaking` and `daybook` and the faults of `--compound`.
The machine was busy (a load of 20 to 138 on 32 cores) and the runs had the lowest priority, most of those at 7362888 on eight shared cores. So they judge
answers and the return of service, and no waits. **The table of limits was not run, and the load was light:** pgbench was
asked for 200 to 30,000 transactions a second, but no run averaged more than 1,600 payments a second, its outages included.

| Code | Runs | Minutes | Faults | Recorded transactions | Of unknown fate | Those of the further workloads | Payments beside them | Failed |
|---|---|---|---|---|---|---|---|---|
| 5e42bfb and ed4fd0a, seeds 9101 to 9108 and 9110 | 9 | 26 | 169 | 589,620 | 995 | 288,736 | 410,523 | 1 |
| **7362888** | 12 | 39 | 218 | 1,382,674 | 1,259 | 588,714 | 962,624 | 1, by the reader's doing |

`cluster_simulation` passed 2,000 fresh seeds at 5e42bfb (from 7100000), 1,500 at ed4fd0a (from 7200000) and 2,000 at 7362888 (from 7300000).

| Seed at 7362888 | Cluster, if not just three keepers | Faults | Further workloads |
|---|---|---|---|
| 9201 | Three page stores, an archive | Each of the 57 kinds once (`--further --crossed --compound`) | `accounts`, `savings`, `daybook`, `migrations` |
| 9104 | Two page stores | 13 compound ones | `accounts`, `daybook`, `stocktaking`, `migrations` |
| 9112 | Two page stores | 6 during backups, replacements and `verify` | `cargo`, `migrations` |
| 9202 | Two page stores, an archive | 6, with a power cut to everything | `stocktaking`, `migrations` |
| 9203 | Five keepers, two page stores, two standbys, TLS | 6 | `users`, `cargo`, `stocktaking`, `migrations` |
| 9111, 9204, 9206 | Three, four and two page stores | Two stores killed at once, 9 times. The log filled each time; 4 times all keepers restarted too | `accounts` and `migrations`; `daybook` and `savings`; `accounts` |
| 9109 | | 30: sessions terminated, most keepers killed, slow links | All but `users` |
| 9205 | | 29, of the default kinds | `daybook`, `stocktaking`, `migrations` |
| 9207 | | 34, of the default and the compound kinds | All but `savings` and `users` |
| 9208 | | 28 kills and freezes | None |

Not every fault meets what it aims at. Leaving out 9104, 5 of the 8 strikes at a build or a spilled lock came in the middle of one. All 5
failovers of `fail_over_amid_everything` came during a schema change, a replacement and a backup at once.

| Code | Run that failed | What happened | Then |
|---|---|---|---|
| 5e42bfb | 9104 | The primary was frozen and deposed during `verify`. When it woke, it answered that a page "has been folded past" its version, which reads as damage. No data was harmed | Bug 19. The same command passes at 7362888, and meets the same case |
| 7362888 | 9201 | Its archive grew to 16 GB, more than the run's share of the disk, and the reader deleted most of it in mid-run. So its three restores from the archive failed, and its final `verify` was skipped | Its records and books were right. It was not repeated. Only 9202 checks the archive on this code |
| ed4fd0a | 9109, not counted above | A fault was named twice on the command line, so the suite never came to an end. It was killed, and its record was not judged | The suite was mended |

The new workloads were each shown a planted bug, with seed 1. The older patches all apply at 7362888, but were not run again.

| Bug | What the checker found |
|---|---|
| A writer ignores a spilled lock | 144 acknowledged but lost, 10 reads of what never was |
| A build misses the rows that are inserted meanwhile | 34 acknowledged but lost, an index that disagrees with its table, and wrong books |
| An old snapshot remembers a leaf as it is now | Nothing at first, and the rows of `daybook` were made smaller so that a leaf takes more inserts. Then 20 views that disagree. Seeds up to 9106 had the larger rows |

## The round before

These runs came after the page store, the backups, the refill, the repair and the replacement of keepers had been rebuilt. They were made by a
reader who had written none of that, two at a time, on 32 cores that were busy with other work (a load of 23 to 97). So they judge
answers and the return of service, and no waits. **The table of limits was not run again**, and this is far less than `make chaos`.

| Code | Runs | Minutes | Faults | Recorded transactions | Of unknown fate | Those of the further workloads | Payments beside them | Failed |
|---|---|---|---|---|---|---|---|---|
| 2edfa46 to b957361, seeds 7101 to 7110 | 11 | 43 | 259 | 1,067,157 | 1,312 | 563,713 | 1,682,274 | 2 |
| **7e41666**, seeds 7201 to 7204 | 4 | 18 | 144 | 460,159 | 721 | 310,125 | 620,763 | 0 |

| Seed at 7e41666 | Cluster | Faults | Further workloads |
|---|---|---|---|
| 7201 | Three keepers, three page stores, an archive | Each of the 50 kinds once (`--further --crossed`) | `savings`, `cargo`, `accounts` |
| 7202 | Five keepers, two standbys, TLS | 22, of 15 kinds | `savings`, `cargo`, `users` |
| 7203 | Three keepers | 35, of the default kinds | `savings`, `accounts` |
| 7204 | Three keepers, two page stores | 37, of 16 kinds | `savings`, `cargo` |

From seed 7103 on, each node had only the keys of its role. The earlier runs had up to nine page stores.

Not every fault meets what it aims at. At 7e41666, 10 of the 11 strikes at a fold or at the freeing of pages came in the middle of it,
and 5 of the 10 at a returning store while it still lacked extents. No abort came too late, and no incremental backup needed its
command a second time, so those two branches were not tried.

| Code | Run that failed | What happened | Then |
|---|---|---|---|
| 2edfa46 | 7101 | A restore to a chosen time held later commits. The machine's wall clock had been stepped, and the suite had asked for a time that was later by as much | [A mistake of the suite](bugs-found-by-faults.md#mistakes-of-the-suites-own). It was mended. Four later runs with an archive passed |
| 4122d5d | 7104 | A backup never ended after two keepers had been replaced | Bug 18. The same seed passes with its fix |

Outside these runs, one run of `bench/repairs` failed its final audit, and its output was not kept. The cause is
[not proven](repair.md). Seed 7110, which wiped and lost stores among twelve under 700,000 payments, did not repeat it.

Seed 1 found each of the ten planted bugs:

| Bug | Planted in | What the checker found |
|---|---|---|
| A fold overwrites a row that a payment has moved | 08db5cd | 7 reads that disagree; the table could no longer be read |
| `status` overlooks a node that is not well | 08db5cd | 3 times wrongly healthy |
| Acknowledge before the majority | b957361 | 91 acknowledged but lost, 152 reads of what never was, and wrong books |
| Skip the version check | b957361 | 24 stale reads, 8 reads that disagree |
| Skip fencing | b957361 | 88 stale reads, and a cycle |
| Call an unknown outcome a refusal | b957361 | 7 refused but visible |
| Keep old index entries | b957361 | 14 reads of what never was, 4 own writes not seen |
| Overwrite a row that is newer than the snapshot | 7e41666 | 98 impossible snapshots, 18 views that disagree, and a cycle |
| Skip the validation of serializable reads | 7e41666 | a cycle |
| Spare the sessions of a dropped user | 7e41666 | 88 served after revocation |

An eleventh, a `status` that overlooks an outstanding order, was tried once and not found: it said Degraded all the same, probably
because the newcomer was still catching up. So that part of R14 is checked here only weakly.

**The sections below are of the code before that rebuilding.** There, *the final code* is 8e3026a, which differs from 00f4f3a by one line
that sets the size of a TLS record.

Two more runs followed on `cb3a479` (66 faults, 602,000 recorded transactions). Neither found a wrong answer, but **seed
824051 failed**: `status` said Degraded for two minutes, while the commits' p99 was 6 ms at their end. A single commit that
the log had paced was enough for six seconds of that, and bulk writes into a log of 32 MiB are paced often. `status` now
says that commits are slowed only if a tenth of them were, or if their p99 passed 10 ms meanwhile. The seed then passed,
in its one run. No smaller test covers this.

## Limits

`test/chaos/run limits`, on a Xeon with 32 cores: the standard rig, but with a routed hop between nodes and the recording clients
beside pgbench. It offers 80% of the peak that the yardstick finds there just before: 188,000 at 00f4f3a, and 249,000 at
c97620c. The final code differs from the former by one setting of TLS, which these runs do not use. Each fault had a fresh load and one run. **Every limit held, both times.** A figure is the longest wait unless it says
otherwise, counted from when a transaction was due.

| Fault | Limit | 00f4f3a, 150,500 a second | c97620c, 199,200 a second |
|---|---|---|---|
| Memory node killed; frozen for 20 s; cut off; slowed | 1 s | 0.04; 0.03; 0.12; 0.04 s | 0.04; 0.08; 0.07; 0.08 s |
| ... p99 10 s after each of those | 10 ms | 3.9; 3.4; 6.3; 5.8 ms | 4.3; 4.2; 4.1; 8.3 ms |
| Memory node killed at saturation | 60 s | 0.05 s | 0.23 s |
| All memory nodes restarted empty; they refill | 60 s | 10.8 s | 11.7 s |
| Two memory nodes slowed | 1 s | 0.25 s | 0.76 s |
| ... evictions a second; the checkpoint's advance | 50,000; any | 279,000; 231 MiB | 374,000; 488 MiB |
| Storage node killed for 10 s | 1 s | 0.70 s; voting at 17 s | 0.20 s; voting at 19 s |
| Storage node frozen for 20 s | 1 s | 0.18 s; voting at 32 s | 0.02 s; voting at 35 s |
| Storage node wiped | 1 s | 0.03 s; voting at 54 s | 0.37 s; voting at 57 s |
| etcd killed | 1 s | 0.02 s | 0.02 s |
| Primary killed; frozen; cut off: the standby's first commit | 5 s | 0.45; 1.01; 1.08 s | 0.45; 1.02; 1.09 s |
| ... throughput 5 s later | 90% | 100; 100; 100% | 100; 100; 95% |
| ... misses served by memory nodes | 90% | over 99.9% | over 99.9% |
| All flushers stalled: from slower commits to class 53 | 5 s | 2.6 s | 2.1 s |
| ... the log, of its limit; reads answered meanwhile | 100%; any | 25%; 11,141 | 30%; 12,824 |
| Storage majority killed for 12 s: longest wait for an error | 5 s | 3.9 s; back at 12.8 s | 3.9 s; back at 12.5 s |

No client had an error in the rows that allow none. Over 101 and 126 million payments the books balanced, and the record showed no
wrong answer. The checkpoint lag at each fault was 0.5 to 0.9 GiB, the worst of the seconds before.

Two things have little to spare. One is the two slowed memory nodes at the higher rate. The other is a storage node that catches up:
the 0.70 s came then, in three seconds in which the cluster fell behind the offered rate. All three nodes share one disk here, and
such figures depend on its state ([journal](catching-up-beside-commits.md)). The plot is of 00f4f3a.

![Throughput and latency around each fault](fault-results.png)

Latencies are rounded to a fifth of a decade. pgbench's clients leave at their first error, so its line ends
where commits are refused; the recording clients go on.

### Earlier runs

The [journal](bugs-found-by-faults.md) has the numbered bugs.

| Code and machine | Held | Missed |
|---|---|---|
| 856506f, idle EPYC, 102,600 a second | Seven rows; among them two nodes slowed 0.8 s, all memory nodes 15 s, wiped 0.96 s, primary killed 1.8 s | Memory node killed 4.8 s, and primary frozen 84% of the throughput (bug 9); storage node frozen 1.3 s (7); flushers stalled, never refused (4) |
| 887cb3b, scale 8192 on six overloaded cores | etcd killed; primary cut off | Memory node cut off, p99 30 ms against 19; slowed 2.5 s; storage majority killed (5) |
| f54b167, a busy Xeon, 90,000 | Memory node killed 0.51 s, having begun with a backlog; storage node frozen 0.05 s | |
| 45cd7a5, the same, 100,000 | etcd killed 0.05 s; two nodes slowed 0.05 s; primary killed 0.45 s, frozen 1.04 s | |
| e00bfa8, the same, 100,000 | | Storage node wiped 1.02 s (9) |
| 02a7db8, scale 8192 on five overloaded cores, only to try `make chaos` | | etcd killed 4.0 s, with a backlog of seconds before the fault |
| 151af39, EPYC, 50,100 (80% of a peak found on a noisy host) | The whole table | |
| 4f8cc3b, EPYC, 93,500 | Nine rows | Storage node wiped 1.14 s, while the test was deleting its files from the shared disk. The test now moves them aside |
| 31ed713, EPYC, 120,000 | Seven rows | Storage node wiped 1.41 s (10) |
| Between 446800b and 290935f, Xeon, 190,000 to 200,000, while that bug was being fixed | Storage node wiped 0.04 s | The same row 6.4, 4.2, 3.7 and 1.2 s (10) |

## Random faults

`test/chaos/run random --seconds 180`, with one run of 900 s. The last three rows ran on EPYC machines of 4 or 8 cores side by side, each
with a whole cluster, and were made by a reader who had not written the engine. The last two each include all 28 seeds of `make chaos`, with its flags.
The others were fresh seeds, most of them with `--workloads accounts cargo users`, and many with a short list of `--faults`, which puts rare faults close together.

| Code | Runs | Minutes | Faults | Recorded transactions | Of unknown fate | Payments beside them | Reads from memory nodes |
|---|---|---|---|---|---|---|---|
| Up to efcff0d | 341 | 1,081 | 10,129 | 40,318,932 | 49,470 | 89,643,864 | 340 million |
| From c41753e on, as it changed | 69 | 217 | 2,455 | 10,360,469 | 11,540 | 21,710,669 | 107 million |
| 00f4f3a | 72 | 238 | 2,492 | 9,861,586 | 12,166 | 19,916,830 | 88 million |
| **8e3026a, the final code** | 43 | 151 | 1,516 | 6,305,883 | 7,669 | 13,200,002 | 54 million |

**No transaction was lost, half applied, visible though refused, or out of order; no read was stale; the books balanced.**
On the final code, 19 runs had TLS, 11 spread pages, 7 two standbys, 4 five keepers and 2 an archive. Their faults included 68 power cuts to
everything, 52 wiped disks, 49 old ones, 50 damaged ones, 56 replacements, 72 rounds of full disks and 17 losses of most disks.
The further workloads' transactions are not counted.

### Every run that failed

| Code | Run | What happened | Then |
|---|---|---|---|
| Before e438d12 | Seeds 100, 101; 102 | A wrong error class; a node could not be replaced | Bugs 1 and 2 |
| | 106, 107, 205 | [Mistakes of the suite](bugs-found-by-faults.md#mistakes-of-the-suites-own) | It was mended |
| a593a93 | 18 of the first 21 seeds; 1425 | Likewise: new nodes could not reach its router; a power cut brought back the file that filled a disk | The 18 passed, and only those runs are counted |
| c97620c | 6302, 6306, 6407 | A wiped storage node started on a full disk, and ended by itself | Bug 11. They pass at 252e582 |
| 252e582 | 8603 | `verify` failed on a node that had been replaced, since etcd was wiped 2 ms after that | Bug 12. It passes at d26fe4c |
| | `make chaos`, shortened, on 8 cores | With the storage majority killed, a client waited 7.8 s for its error, against a limit of 5 | Bug 13. That row holds above |
| c41753e | Separate machines, with TLS | Each database node hung after it had been frozen. Nothing committed for 7 s, and later for 32 s, until they lost power | Bug 14. The same faults pass at 00f4f3a and 8e3026a |
| 00f4f3a | 51001, with TLS | One read got no answer in 60 s | Bug 15. It passes at 8e3026a |

The run that found bug 14 passed the checker, since later faults restarted the nodes. It showed in the record's gaps, which on
separate machines must be read by hand.

## Planted bugs

`test/chaos/planted_bugs/run` at 8e3026a. Seed 1 found each. The 14 bugs of `test/simulation/planted_bugs/run` were all found at 00f4f3a.

| Bug | What the checker found |
|---|---|
| Acknowledge before the majority | 154 acknowledged but lost, 230 reads of what never was, and wrong books |
| Skip the version check | 2 stale reads |
| Skip fencing: a deposed primary answers | 18 stale reads, and a cycle |
| Skip the validation of serializable reads | a cycle |
| Call an unknown outcome a refusal | 7 refused but visible |
| Overwrite a row that is newer than the snapshot | 94 impossible snapshots, 19 views that disagree, and a cycle |
| Keep old index entries | 35 reads of what never was, 6 own writes not seen |
| Spare the sessions of a dropped user | 95 served after revocation |

The newest checks were each tried once, by hand. They caught a restore that goes 0.3 s too far, one that stops 8 s early, a primary
that takes over although most disks are lost, and the engine with bug 14.

## Separate machines

`test/chaos/run watch --scale 16384 --workloads accounts cargo users`, with 16 MiB of cache. Each node had a machine
of its own: two database nodes, two memory nodes, five storage nodes, and the clients with etcd. A power loss drops what was not synced.

| On the final code | Seconds | Faults | Recorded transactions | Payments |
|---|---|---|---|---|
| TLS, five keepers, an archive. The keepers' clocks ran 9.4% faster than the database nodes' | 290 | All storage lost power 3 times, the database nodes twice, all memory once. Two keepers wiped at once; two put back from old copies; two killed during a switchover. The primary frozen twice, cut off with a minority, and killed while etcd was wiped. Wall clocks jumped by one and two hours | 158,381 | 240,041 |
| TLS, three keepers, two page stores; `--flat-out 128` | 340 | All storage lost power twice, once with a keeper kept away and `--trust-disk`. A keeper wiped; one put back; both stores wiped at once; a store away for 85 s. A memory node drained, and one frozen. The primary frozen, cut off, stopped and without power. Lost and reordered packets | 121,140 | 2,200,043 |

| Before that | Runs | Seconds | Power lost by all storage | Recorded transactions | Payments |
|---|---|---|---|---|---|
| 00f4f3a: such faults too, and slow disks, delay, and restarts node by node | 5 | 1,460 | 13 | 616,518 | 5,651,535 |
| c41753e, one of them with bug 14 | 2 | 590 | 6 | 318,186 | 477,987 |
| 246b3b8 to d26fe4c | 12 | 3,390 | 48 | 1,724,137 | 11,433,101 |

**No breach.** On the last two commits:

- `spillway verify` passed after each run. Three runs kept an archive through the power losses; restored from it and a backup taken before the load, the recorded tables were the same as the cluster's.
- Commits were back within 1.3 s of the nodes' start after a power loss. They stopped for 1.4 to 2.1 s when the primary was frozen or cut off; the
  quickest clients wait 2 s before they leave a silent one. No jump of a clock caused a pause.
- With one keeper kept away after a power loss, the other two refused to serve, as they must, until they were started with `--trust-disk`.

**Pauses without a fault.** Earlier runs had two, of 1.0 and 1.2 s, that nobody could explain. In eight runs that also kept the primary's metrics, the lists
stood still 19 times without a fault to blame, for 0.6 to 1.9 s. Each time the primary went on committing payments, at least 700 a second, and one
client's transaction lasted throughout that wrote a small list and also used the wide one. In the case that we traced, it held the lock of a hot row
while it rewrote 6,000 others, and the busy clients queued for that row. So these pauses are the workload's own. The first two probably were too, but their records are gone.

## What losing 40 GB of dirty pages costs at full size

This is worked out, not measured. No data is lost, and no log is replayed: storage builds any page from its image and its
own records, dirty or not, at the same cost. So what counts is all that the node held: 1/16 of the 1.5 TB hot set, or 5.7
million pages, of which the dirty 40 GB are 2.4 million.

| Measured above | |
|---|---|
| Misses | 1.85 for a transaction, so 222,000 a second at 120,000 transactions |
| Pages that slow storage delivered to transactions, when it was the only source | 29,000 a second, of its 30,000 |
| The refill and the misses together ([measured since](direct-refill.md#measured)) | 81% to 97% of those 30,000 |

- **The wait.** A sixteenth of the misses, 13,900 a second, go to storage and take 3 ms longer. That is under half
  of what it delivers, so no queue forms. The rig has the same rates and the same sixteenth; its longest wait was 0.06 s at
  102,600 a second.
- **How long.** The rig was whole in 3 s, having 256 times fewer pages. At full size the refill and the misses
  need 5.7 million / 29,000, a little over 3 minutes. The dirty 40 GB account for 83 s of that.
- **The margin.** Two nodes at once send 27,800 misses a second to storage, about all that it delivers. On the rig that share
  halves in two seconds. At full size it lasts for minutes, and any higher rate would queue meanwhile.
- **All sixteen** leave 16,000 transactions a second at first, and refilling takes about an hour at best. The 60 s limit for that holds on the
  rig only. More storage nodes are the remedy ([sizing.md](../docs/guide/sizing.md)).
