# Can a worker commit many transactions at once?

**Yes, if the batch never waits and its hottest leaf is latched last. That costs nothing with 14 workers and gains about 45% with 30.
On the standard rig it changes nothing that we can measure.**

## The problem

Each commit wrote the same few cache lines: the log's space, its end, its ring, and the busiest merchant's leaf. With 30 workers the engine alone did
half as much as with 14. [An earlier plan](short-commits.md#the-plan-that-failed-one-commit-for-a-turn) let commits sleep until the end of their
worker's turn. They held their rows meanwhile, and the rate fell by 60%.

## How it was measured

Temporary switches were flipped in one running program, every 12 to 60 ms and in random order. A range is twice the standard error of the pairs.

- *Rig:* a quiet 32-core EPYC (family 25), scale 512, 14 workers, pgbench with 9 threads and 2,560 clients.
- *Engine:* `engine_bench pay-prefetch --without-nodes --data 200MB --local-cache 8GB`, with 96 clients for each worker. It ran on that machine with 14 and 30 workers,
  and with 11 on a busy EPYC (family 26).
- *Small cluster:* 12 cores of the busy machine, scale 2048 in memory-backed files, four saturated workers and the load generator.

## The design

| Option | Outcome |
|---|---|
| One batch for a whole turn | The earlier failure. A turn lasts up to 1 ms, and the hottest row is wanted every 50 us |
| Later transactions read the rows of earlier ones from their write sets | Not built. That is a second version store, and a commit that is refused would have to abort all who had read from it |
| One group for the whole batch | Not built. The change feed takes a group for a transaction, and one full leaf would hold up all |
| **A short batch of groups, which runs as soon as anybody would have to wait for it** | Built |

Tasks whose pages have come together stand next to each other in the worker's queue. Each runs its statements and joins the batch. That runs when it is full, or
when the next task is not of this kind. It also runs when a transaction wants one of its rows: one on the same worker has it placed at once and takes
the row over, and one on another worker sets a flag that the next commit sees. Commits that must check a read set, or change the list of trees, go through the same stages alone.

Two groups of a batch often share a leaf. Their keys differ, since both hold their rows, so both write their redo against the leaf as it was. Only the
record's previous version is unknown until the batch has its place. It is filled in then, and the checksums follow after all latches have been released.

## What each part gained

| Against commits one by one | Engine, 14 workers | Engine, 30 workers | Rig |
|---|---|---|---|
| One by one, a second | 1,728,000 | 886,000 | 264,000 |
| One by one, and the leaves preloaded after the fetch | +2.0% ± 0.8 | -1.6% ± 2.0 | +1.2% ± 2.3 |
| Batches of up to 16, leaves in the order of their ids | -21.3% ± 1.0 | +10.9% ± 1.7 | Not run |
| Up to 16, with the preload, and the hottest leaf last | -7.8% ± 0.9 | +44.3% ± 4.1 | -1.8% ± 1.7 |
| The same, up to 8 | -4.2% ± 0.9 | +44.5% ± 3.7 | +0.2% ± 2.2 |
| **The same, up to 4** | -0.2% ± 0.9 | +42.9% ± 4.1 | +1.1% ± 2.3 |

We had expected the append to be the gain and the rows to be the danger. The leaves mattered more than either. A batch that latches the busiest leaf first holds it while it works
on all its other merchants. So each worker counts which leaves it writes last, and latches the hottest of them last of all.

Even with room for 16, a batch held under four commits on average, because somebody soon wanted a row or the next task was of another kind.

A transaction that meets a row of another worker's batch lets its own worker's next transaction go first, instead of spinning. That gained 2 points with 14 workers, and may have lost 4 with 30.

## Is the engine capped below 1,500,000?

Not with 14 workers, which did 1,724,000 payments a second. But 30 workers did only 1,265,000. There the short way was given up 9 times for 100 commits, against once with 14 workers, most likely for
the busiest leaf's latch. The changes below aim at that, and have not been measured with more than 11 workers.

## The hottest leaf

These rows are for `visit-merchant` with 11 workers, where every transaction updates one merchant. It runs at about 1,900,000 a second.

| Change | Gain | Kept |
|---|---|---|
| Neighbouring pages have their latches in different cache lines. These are medians of five and six separate runs | +8% | Yes |
| A reader looks for a writer before it counts itself in | +5.8% ± 2.4, and +3.2% ± 2.3 | Yes |
| A writer pauses for up to 8 steps between looks, and waits three times as long. Of 1,000 commits, 1 then gives up, not 19 | +3.2% ± 1.5 | Yes |
| The same with up to 32 steps | -3.6% ± 1.7 | No |
| A writer waits seven times as long, without such pauses | -15.1% ± 1.8 | No |
| The same, and it keeps new readers out meanwhile | -14.8% ± 2.0 | No |
| The log's lines are asked for before the last leaf's redo is written | -7.3% ± 1.5 | No |
| Growing pauses in all other spinning waits | -0.2% ± 2.8 | No |

## The rest of the path

These are from the small cluster, unless a row says otherwise.

| Change | Found | Kept |
|---|---|---|
| A flush follows the buffered redo of 32 pages in step | 13% less CPU time than a storage node without it, in the same run | Yes |
| A memory node asks for a line in each 4 KiB of a copy at once, so that the walks through the page tables overlap | 6.74 to 6.46 us | Yes |
| It searches only among the slots that it has just checked | 7.94 to 7.79 us | Yes |
| A short transaction's locks, hints and mutations have no buffers of their own | Preloading them fell from 1.3% of the primary's profile to 0.6%. The rate was not compared | Yes |
| A memory node preloads for later operations between those that it performs, not for 16 at a time | 7.1 to 8.0 us. We had expected waiting and working to overlap | No |
| It preloads for 8, 32 or 64 at a time | Within 2% | No |
| It checks no block at all, which would be unsafe | 7.5 to 6.5 us. So cheaper checksums have little to gain | No |
| The log's batches 1 ms apart, on the rig | Storage took 6.8 us, not 7.2. The rate changed by +0.1% ± 2.3 | No |
| Requests to memory nodes half as far apart, and half as far again, on the rig | +1.9% ± 1.9, and -2.0% ± 2.3. Fewer messages saved the nodes 0.1 us | No |
| No whole page on a second miss, on the rig | +1.0% ± 2.3. Misses stayed at 1.85 a transaction on the small cluster | No |
| The slice of a range is screened without a second descent | -0.5% ± 2.1 | No |
| Resident leaves are preloaded as the descents end, in the engine | +1.8% ± 2.0 | No |
| Huge pages for the primary's heap | 1.51 and 1.61 samples outside the kernel for each inside, and then 1.51 twice | No |
| Memory and storage nodes on six or seven cores, not eight, on the rig | 250,000 to 257,000 a second, against 264,000 | No |

## Where each microsecond goes

This is the rig with 1,280 clients, at 303,000 a second. It was before statements became flat lists and before the changes to the memory nodes, and the compiler's profile was out of date.

| | us for a transaction | Largest parts, from a profile with 2,560 clients |
|---|---|---|
| The primary | 48.6 | The kernel 29%; spinning for want of work 17%; reading the clock, partly for that, 3.5% |
| pgbench | 26.9 | The kernel 62% |
| Memory nodes | 9.3 | Waiting in their preloads 27%; checking blocks and keys 24%; the kernel 20% |
| Storage nodes | 7.1 | The kernel 39%; filing redo 15%; copying 14% |

**The workers wait for pgbench,** whose nine threads used 8.2 cores. More threads than free cores made it worse, at 213,000 to 241,000, and fewer workers are saturated at a lower rate.

With saturated workers and flat lists, on the small cluster, the primary took 33 to 36 us:

| | Share, % |
|---|---|
| The kernel. Waking clients and nodes is over a quarter of it | 46 |
| The protocol and SQL | 13 |
| Transactions | 8 |
| Tasks and sockets | 8 |
| Trees and pages | 8 |
| The pool | 7 |
| Libraries: copying, the clock, the heap, checksums | 7 |
| The links and the log | 3 |

No line of ours has over 1.2%. Most of the larger ones are the first touch of a connection's or a task's state after a wait. The batch of commits cannot help there,
and neither can a shorter commit. A transaction that waits for its pages would have to be a few cache lines in an array of its worker, with no stack or session to load again.
