# Where do payments wait beside other work?

**In short.** Mostly for a core, in the kernel's queue, and for the rig's one disk. Few waits were in queues of ours. Beside twelve jobs at
120,000 a second, [four now miss the target](working-day.md#at-120000-payments-a-second), where nine of eleven did.

## How it was measured

A small copy of the standard rig ran on 12 cores of a 32-core EPYC VM whose other cores were compiling. It had three or four workers and the log's writer on
cores of their own, and two cores for six or eight memory nodes. pgbench offered 36,000 to 60,000 a second. The disks were in RAM unless a row says otherwise.
Single p99s there vary threefold, so temporary switches were flipped every 150 ms within one run, and three things were counted:

- A timer took a backtrace whenever one task had held its worker for over a millisecond.
- `/proc/PID/task/*/schedstat` gave each thread's time ready but not running. `bench/working_day/run` now prints that.
- The kernel's `sched_switch` events named who had the core during each such wait of over 0.5 ms.

## What was changed

| Cause | How it showed | Change | By itself |
|---|---|---|---|
| A worker that spins or runs long work never leaves its core, and the kernel wakes clients there | pgbench waited 175 ms of each second behind workers, and they 87 behind it | With no short work, a worker offers its core by `sched_yield`. If that costs it over 0.7 ms, it sleeps instead of spinning for 50 times as long | p99 beside logins 23 to 13 ms, beside UPDATE 9.5 to 4.8. Beside scans it was worse, 4.5 to 8.1 and 9.8 to 13.3. Flat out, 116,000 a second both ways |
| The delay between zones was made by threads on the primary's cores | They waited 0.45 s of each second for a core, and the log's writer 0.27 | Tasks on the connection's worker | See below |
| Each memory node was tied to one core | Waits of 16 ms behind a neighbour that was starting or ending | They move among their cores | p99 lower in 9 of 12 jobs: scans 8.1 to 4.2 and 13.3 to 4.4, logins 13 to 7.1. Not run on 32 cores, where it [had gained 6 to 10%](what-bounded-the-rig.md) |
| Every long task that woke got a slice among the payments | By reading the code | One in each turn does | Beside 30 joins that spilled, and of which some ran out of memory, p99 63 and 61 ms to 24 and 27 |
| Bulk log was bounded in bytes, whatever they cost | On the disk, a batch of the log took 1.1 to 1.6 ms beside bulk work, and 0.85 alone | Long work slows to 16 MiB a second while over 64 commits wait longer than usual (`CongestionWatch`) | On the disk, COPY's p99 8.6 to 6.2 ms and its time 2.9 to 3.8 s; DELETE's 41 to 9.3 ms in the same time. An overloaded run had two pairs better and two worse, and the jobs took half as long again |
| Sorts grew and unmapped megabytes in one step, and a build sorted its changes so | Workers held for 6 to 13 ms | They yield, and a thread unmaps | No such backtrace remained beside scans |
| An answer to `/metrics` was written in one step | Workers held for over 1 ms | It yields | Not measured |
| The kernel writes a temporary file back all at once | [Earlier stalls](stalls-of-the-log.md) of 26 to 129 ms | `FileUpkeep` does so after 10 s, 512 KiB at a time, and cuts old files down in steps | Not measured, since others' writes to the disk drowned it |
| A build locked its table after the first round of under 30 ms | Payments waited 4 to 12 ms for the table | It goes on while the rounds halve | Not measured |

## Zones 2 ms apart

Two runs each, in turn, at 50,000 a second. The new program also offers its cores.

| | Threads | Tasks |
|---|---|---|
| A batch of the log, mean ms | 2.54 and 2.65 | 2.20 and 2.19 |
| Payments' median, ms | 3.3 and 3.3 | 2.9 and 2.9 |
| Their p99, ms | 531 and 45 | 8.7 and 5.9 |

The 531 is a backlog from pgbench's start that drained slowly. So the cause was the rig's stand-in for distance, which real zones do not have.

## Tried, and not kept

| | Found |
|---|---|
| Kernel time slices of 100 us for keepers and 300 us for all else, with and without a lower priority for stores and standbys | The keepers' long waits fell by 0 to 37%, and the p99 did not follow |
| Such slices for the delay threads | Their long waits fell by a third, and the p99 was worse |
| Never spinning | As good as offering the core, and better beside logins. It [costs 5%](cores.md#spinning) flat out |
| At least 250 us between a link's messages | Nothing steady |

Our wrong guess was that long work's quarter of each worker was the trouble. Beside reports the median rose by only 0.2 to 0.4 ms.

## Builds beside bulk changes

With only schema changes, bulk changes and `verify`, at 65,000 a second on three saturated workers, the p99 was 14 s, and one job ran out of memory.
The runs below were at a load of 60 to 110 on 32 cores, so their latencies say nothing, and only counts were used.

**The pauses.** A trace of `WriterThrottle`, with all jobs at 30,000 a second, showed an index build spend 11 s on one step after the large commits. Bulk work stayed in sight for three
stretches of the present, although the feed was 15 s behind and had yet to read the folds. So payments were blamed, and paused 16 ms each for the index. They also paused up to 64 ms for a CHECK
on another table, which had no bulk work.

Bulk work now stays in sight until its laps are over, for 30 s at most (WT8). In one traced run, which also had the loan of priority below, nine setbacks in a row paused nobody.
We stopped that run after 52 s, before its index was built. The price is that such a build ends later, and holds bulk writers for longer.

**The memory.** After a large DELETE is folded, one leaf stands for megabytes of old rows, and each of a step's 16 parts rewound those for itself.
A step with a large commit now asks for four parts, and no part learns rows beyond its own keys. Here a CHECK was stalled until the DELETE of a million rows had been folded.
Each line is one run, and the two changes were not measured apart.

| Program | Peak of the memory budget, MiB | CPU time to catch up, s |
|---|---|---|
| Before the changes of this page | 225 | Failed with `53200` |
| Before these two | 187 | 22.2 |
| After | 68 | 13.6 |

**Not kept: lending the priority of short work to the tasks that follow the log.** With that alone, payments were still paused for 16 ms. A stalled CHECK beside 30 reports ended after
6.6 s twice with it, and after 6.9 and 6.5 s without. Times so alike suggest that this test measured something else. It deserves a trial on quiet cores.

**Joins.** Thirty joins of 300,000 numbers with a primary key each hash the numbers, which cannot spill. Twenty got `53200`, with the same plan
before and after [hash joins were rewritten](planner-cliffs.md#choices).

## What is left

- All jobs at once have not been timed again since [a starved build was given priority](bugs/txn-starved-build-pauses-payments.md) after all.
- A refill is worst in the first 0.3 s after the kill, and again as the node starts.
- The threads that write temporary files share the workers' cores. With all jobs at once they kept one for up to 12 ms.
- In that run, freeing some large map held a worker for 28 ms. We did not find which.
- Once the kernel left a thread of pgbench on a worker's core beside reports, and the p99 was 87 ms.
