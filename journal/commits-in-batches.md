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
