# Why did more clients and more workers not help?

**In short.** Four things bounded the rig that 12 cores did not show: too few shared stacks, clients on the workers' cores, a
forwarder that queued among clients, and pages that were moved away from a node that was late for a moment. Without them, flat out
rose from about 216,000 to between 295,000 and 340,000. The workers and pgbench are now saturated, and three cores of 32 are idle.

## Method

Each figure is from a 32-core EPYC VM (family 25) with stock pgbench, in thousands of transactions a second, at scale 512 unless it
says otherwise. One pgbench ran throughout, while temporary switches and the threads' cores were changed every 0.5 s or so in random order, three to six
times each. The rate is the primary's commits divided by 0.8, the share of payments. The compiler's profile was out of date.

The host often took cores away (*steal* in `/proc/stat`), up to 15 of them. One core of steal cost about a tenth of the rate, so **differences
under 10% are only hints**, and so are comparisons between machines. The books were audited in two runs of the yardstick itself, and balanced. The later of them, after the first four changes,
gave 295 with 2,560 clients and 9 threads.

## What was changed

| Change | Before | After | Compared |
|---|---|---|---|
| The standby keeps off the primary's cores | 166 | 204 | In one run, but with twice the steal before. [Earlier](cores.md) it gained 4 to 14% |
| A stack for each request that is let in; 12 workers, 2,048 clients | 93 to 127 | 152 to 284 | Two machines, nine settings each |
| Cores are left to the clients; 14 workers | 253 | 264 to 298 | In one run |
| The same with 16 workers | 199 | 281 | In one run, with more steal before |
| The forwarder runs on the log's thread; 2,048 clients | 209 to 305, at scale 256 | 289 to 319 | Two machines, many settings each. Afterwards with 256 places |
| A page stays with a holder that has just turned late; TLS, scale 1024 | 93 to 146 | 215 to 225 | Two loads on one machine |

**Stacks.** 1,280 were shared out among the workers, and each worker lets 128 requests in. So with over ten workers, some requests ran on their own
stacks and called `madvise` afterwards, which interrupts all other workers' cores. A transaction took over 60 us.

**Clients.** The workers together waited 1.2 to 2 s in each second for their cores, and not at all once pgbench was kept off those. On a busy
machine the kernel looks at only a few cores for an idle one, and otherwise leaves a woken thread where its waker runs. So `up` now packs the memory nodes
onto four cores and storage onto four, and leaves nine free between 14 workers. The wait is then 0.1 to 0.3 s. With the free cores in one block it was about twice that.

**The forwarder** yields after 512 records. On a saturated worker its next step came milliseconds later, and the rig makes some 700 records in each. Misses then went to
storage, up to 6,000 a second, and payments queued for rows. After the move, none did.

**Late nodes.** With TLS, one node's lateness had evictions park its pages on the others, and the refill bring them back. That took the memory
nodes from 2.5 to 3.3 of their four cores, so more turned late, and it never ended: 147,000 pages were parked in one run, against 4,000 now.

An encrypted socket's reads now grow with its backlog too. We first took that for the cause, but it changed no rate that we could measure.

## Tried, and not kept

The first rows are the primary's CPU time with eight saturated workers, over 20 turns of 0.1 s. A switch that did nothing gave -1%, with quartiles of -4 and +5.

| | Found |
|---|---|
| Sending a short reply without resuming its task | 0% |
| Preloading the task after next, more of its stack, less of the session, or all of it again after the commit | -1 to +1% |
| No check of the stack's depth; no whole page on a second miss | -2% each |
| Turns of 0.3 ms, and of 3 ms; 80 places for 128 | +2% and +1%; +7% |
| 256 places | 340 against 327 with 3,072 clients, but 292 against 301 with 4,608. They would need more stacks |
| Two workers for the links alone | With 12 workers a miss took 1.3 ms, not 2.8. With 16 the rates could not be told apart, and scans want links on many cores |
| The links' tasks go first in a turn | A miss took a tenth less, and the rate rose by 0 to 4%. It was not tried beside scans |
| A beat for each worker; log batches 700 us apart; a short time slice for keepers; a low priority for stores | Within the noise |
| Memory nodes and keepers that spin | Shorter round trips, but no steady gain |
| Memory nodes free among their four cores | 6 to 10% more in three runs, all under heavy steal. Try it on a quiet machine |
| The standby on the clients' cores too | 283 against 286 |

## Where the time goes

This is the run at 340,000, with 3,072 clients and 256 places. A miss waited 4.7 ms and a commit 1.7, much of it in the workers' queues.

| | Cores | us for a transaction |
|---|---|---|
| The primary's workers | 14.0 | 41 |
| pgbench, all of its nine threads | 9.1 | 27 |
| Memory nodes | 2.4 | 7 |
| Storage nodes | 2.2 | 6 |
| The log's thread, the standby and the rest, by subtraction | 1.3 | 4 |
| Idle, mostly the memory and storage nodes' cores | 3 | |

About 30% of a worker's time is in the kernel. The rest is flat: no file of ours has over 4.2%, and no line over 1.5%. Four workers on a newer
EPYC (family 26) took 21 us. A plain loop took 1.8 times as long on 16 or more of these cores as on one, so they are probably hardware threads.
**pgbench alone would need 27 of them for a million a second.**

## The final comparison

`97eb78c0`, with a new profile, did 242, 329 and 304 on the standard rig, and `b691af1` 189, 136 and 186. The medians' ratio is 1.64, short of the 1.8 that we wanted.
TLS reached 61% at best, not 70%. [All figures](results-over-time.md#an-earlier-comparison-with-020) are kept.

## What is left

- Loading took 50 s in that comparison, but 30 s in one run just after the cores were shared anew. At scale 512 it took 15 to 19 s on seven machines, and 23 s once the
  experiments were rebased on `fd76703c`. So some change probably slowed it. We have not looked for it.
- With TLS at scale 1024, flat out, one memory node is still late much of the time, and its fetches are raced against storage. It was the same node in each run. We suspect
  that it holds the busiest leaf, and that this fills the core which it shares with three others.
- pgbench prepares each statement in a round trip that holds up its whole thread, so thousands of clients need some seconds of warm-up.
